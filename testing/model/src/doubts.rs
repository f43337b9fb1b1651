//! One channel on whole images, whose node has a proof that the replicas cannot check, and tells them its doubt.
//!
//! A commitment is sent on a look at three trusted replicas. None may be, once three have confirmed the doubt.

use std::fmt::Arguments;

use crate::{
    Outcome, Property,
    search::{Model, visit_all},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DoubtRule {
    /// The node goes on telling until three have confirmed.
    TellThree,
    StoreDoubt,
    CopyInRejoin,
    /// The sender goes by its look, and not by its own record.
    HeedLook,
    /// Also if the channel was frozen before the doubt came.
    HoldFrozen,
    OwnChannelsOnly,
    /// The node tells no doubt only while three lives are left from a time when it had no channel.
    ThreeLivesLast,
}

pub fn explore_doubts(without: Option<DoubtRule>) -> Outcome {
    visit_all(&Doubts { without })
}

struct Doubts {
    without: Option<DoubtRule>,
}

/// Each set has a bit for each replica.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct State {
    holders: u8,
    confirmed: u8,
    emptied: u8,
    is_saved: bool,
    is_frozen: bool,
    is_sent_since: bool,
    holds_another_node: bool,
    /// Those that have begun a new life since then, and those of them that went back to an image for it.
    reborn: u8,
    images: u8,
}

fn majorities(without: u8) -> impl Iterator<Item = u8> {
    (0..32u8).filter(move |set| set.count_ones() == 3 && set & without == 0)
}

impl Model for Doubts {
    type State = State;

    fn first(&self) -> State {
        State::default()
    }

    fn successors(&self, &state: &State, visit: &mut dyn FnMut(State, Arguments)) {
        let has = |rule| self.without != Some(rule);
        let State { holders, confirmed, emptied, .. } = state;
        if confirmed.count_ones() >= if has(DoubtRule::TellThree) { 3 } else { 2 } {
            visit(State { is_saved: true, ..state }, format_args!("the node takes its doubt for saved"));
        }
        let lives_left = 5 - state.reborn.count_ones();
        if lives_left >= if has(DoubtRule::ThreeLivesLast) { 3 } else { 2 } && state.images.count_ones() >= 3
        {
            visit(State { is_saved: true, ..state }, format_args!("the node takes old stores for sound"));
        }
        if holders | confirmed | emptied == 0 && state.reborn < 0b11111 {
            let (bit, reborn) = (state.reborn + 1, state.reborn << 1 | 1);
            visit(State { reborn, ..state }, format_args!("another machine reboots"));
            visit(
                State { reborn, images: state.images | bit, ..state },
                format_args!("another boots an image"),
            );
        }
        let holds_another_node = !has(DoubtRule::OwnChannelsOnly);
        visit(State { holds_another_node, ..state }, format_args!("the node names another's channel"));
        for (replica, bit) in (0..5).map(|replica| (replica, 1u8 << replica)) {
            if emptied & bit != 0 {
                for peers in majorities(emptied) {
                    let copied = if peers & holders != 0 && has(DoubtRule::CopyInRejoin) { bit } else { 0 };
                    let next =
                        State { holders: holders | copied, emptied: emptied & !bit, confirmed: 0, ..state };
                    visit(
                        next,
                        format_args!("{replica} rejoins from {peers:05b}, which voids earlier answers"),
                    );
                }
                continue;
            }
            let told = State { holders: holders | bit, confirmed: confirmed | bit, ..state };
            visit(told, format_args!("{replica} confirms the doubt"));
            let forgotten = State { holders: holders & !bit, ..state };
            if !has(DoubtRule::StoreDoubt) {
                visit(forgotten, format_args!("{replica} restarts"));
            }
            visit(State { emptied: emptied | bit, ..forgotten }, format_args!("{replica} loses its disk"));
            for look in majorities(emptied) {
                let is_clear = holders & if has(DoubtRule::HeedLook) { look | bit } else { bit } == 0;
                if is_clear {
                    visit(
                        State { is_frozen: true, ..state },
                        format_args!("{replica} freezes with {look:05b}"),
                    );
                }
                if state.is_frozen && (is_clear || !has(DoubtRule::HoldFrozen)) {
                    let sent = State { is_sent_since: state.is_saved, ..state };
                    visit(sent, format_args!("{replica} looks at {look:05b}, and sends"));
                }
            }
        }
    }

    fn broken_property(&self, state: &State) -> Option<Property> {
        let held_up = state.holds_another_node.then_some(Property::SoundChannelCloses);
        state.is_sent_since.then_some(Property::NeverRevoked).or(held_up)
    }

    fn is_complete(&self, state: &State) -> bool {
        state.is_saved && state.is_frozen
    }
}
