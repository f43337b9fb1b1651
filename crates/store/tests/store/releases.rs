//! A release with other rules, or with a bug, loses nothing that an earlier one stored.

use std::{fs, sync::Arc};

use channel::{ChannelName, ChannelState, Digest, Update};
use quorum::{Ballot, Breach, Change, Channel, Choice, Condition, Image, Intent, Seal, Write};
use quorumwatch_store::{Error, open};

use crate::{files::Folders, traffic};

const ID: ChannelName = ChannelName::of_first_node(1);

fn changed_update(image: &Image, change: impl FnOnce(&mut Update)) -> Change {
    let Change::Accept { update, stamp } = traffic::accept(image, ID) else { unreachable!() };
    let mut update = Update::clone(&update);
    change(&mut update);
    Change::Accept { update: update.into(), stamp }
}

#[test]
fn an_update_that_todays_rules_would_refuse_is_replayed_all_the_same() {
    let (folders, mut store, mut model) = Folders::filled(0);
    let accept = changed_update(&model.image, |update| {
        Arc::make_mut(update.step.holder.as_mut().unwrap()).commitment.fee_sat += 1;
        assert!(ChannelState::apply(None, update, update.digest()).is_err());
    });
    store.append([model.apply(accept), model.apply(Change::Settle(ID))]).unwrap();
    store.flush().unwrap();
    drop(store);
    let opened = open(&folders.config).unwrap();
    assert_eq!((opened.condition, opened.image.channels[&ID].saved_count()), (Condition::Witnessed, 1));
}

#[test]
fn a_change_that_cannot_be_replayed_stops_the_start_and_sets_nothing_aside() {
    let (folders, mut store, model) = Folders::filled(0);
    let change = changed_update(&model.image, |update| update.previous = Digest([1; 32]));
    store.append([Write { change, channel: None, history: Vec::new(), value: None }]).unwrap();
    store.flush().unwrap();
    drop(store);
    let entries = || fs::read_dir(&folders.config.data).unwrap().count();
    let before = entries();
    for _ in 0..2 {
        assert!(matches!(open(&folders.config), Err(Error::Unreadable(_))));
    }
    assert_eq!(entries(), before);
}

#[test]
fn no_change_may_freeze_a_channel_at_a_second_state() {
    let mut image = Image::default();
    let freeze_at_next = |image: &mut Image, counter| {
        image.apply(traffic::accept(image, ID));
        let state = image.apply(Change::Settle(ID)).channel.unwrap().saved.clone();
        let certificate = borsh::BorshDeserialize::deserialize(&mut &[1; 256][..]).ok();
        let (ballot, intent) = (Ballot { counter, random: 0 }, Intent::ordered(6));
        let seal = Seal { ballot, intent, choice: Some(Choice { ballot, state: state.into(), certificate }) };
        Change::Merge {
            record: Arc::new(Channel { seal: Some(seal.into()), ..Channel::empty(ID) }),
            history: Vec::new(),
        }
    };
    let first = freeze_at_next(&mut image, 1);
    image.apply(first);
    let (second, before) = (freeze_at_next(&mut image, 2), image.clone());
    assert_eq!(image.replay(second).unwrap_err().what, Breach::CertifiedStateChanges);
    assert!(image == before);
}
