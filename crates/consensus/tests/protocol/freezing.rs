use std::time::Duration;

use channel::ChannelName;

use crate::bench::prelude::*;
use crate::bench::*;

fn is_update(message: &Message) -> bool {
    is_request(message, |request| matches!(request, Request::Update(..)))
}

#[test]
fn an_update_racing_a_close_never_revokes_the_frozen_state() {
    // The update reaches each subset of the replicas before the seal, and the rest after.
    for early in 0..32u8 {
        let mut bench = Bench::new();
        bench.pass_only(move |_, to, message| {
            !is_update(message) || matches!(to, Address::Replica(index) if early >> index & 1 == 1)
        });
        let step = bench.next_step(A, 1);
        let update = bench.submit(0, Operation::Update { channel: A, step });
        bench.wait(50);
        let frozen = bench.close(0, A).unwrap();
        bench.heal();
        bench.deliver_held();
        assert!(frozen == 1 || early.count_ones() < 3, "{early:05b}");
        match bench.result(update) {
            Ok(_) => assert_eq!(frozen, 1, "{early:05b}"),
            Err(error) => assert!(error == Error::Closing && frozen == 0, "{early:05b}: {error}"),
        }
        let next = bench.next_step(A, 1);
        assert_eq!(bench.save(0, A, next), Err(Error::Closing));
    }
}

#[test]
fn a_freeze_never_settles_on_a_tail_that_fails_its_check() {
    let mut bench = Bench::new();
    bench.pass_only(|_, _, message| !is_request(message, |request| matches!(request, Request::Withdraw(_))));
    let bad = with_bad_signature(bench.next_step(A, 1));
    bench.save(0, A, bad).unwrap_err();
    assert!(replicas().all(|index| bench.record(index, A).tail.is_some()));
    assert!(bench.record(0, A).valid_states().map(|state| state.seq).eq([0]));
    assert_eq!(bench.close(0, A), Ok(0));
}

#[test]
fn another_replica_finishes_a_freeze_whose_proposer_died() {
    let mut bench = Bench::new();
    bench.advance(0, A, 1);
    let proposer = replicas().find(|index| turn(A, *index) == 0).unwrap();
    bench
        .pass_only(|_, _, message| !is_request(message, |request| matches!(request, Request::Choose { .. })));
    bench.replicas[usize::from(proposer)].as_mut().unwrap().freeze(bench.now, A, Intent::ordered(6));
    bench.deliver();
    bench.kill(proposer);
    assert!(
        replicas()
            .all(|index| bench.record(index, A).is_closing() && bench.record(index, A).frozen().is_none())
    );
    bench.heal();
    bench.wait(1000);
    for index in replicas().filter(|index| *index != proposer) {
        let (state, certificate) = bench.record(index, A).frozen().unwrap();
        assert_eq!(state.holder_number(), Some(1));
        bench.signer().sign_holder_commitment(state, certificate).unwrap();
    }
}

#[test]
fn a_three_way_split_refuses_a_close_and_seals_nothing() {
    let mut bench = Bench::new();
    bench.pass_only(
        |from, to, _| !matches!((from, to), (Address::Replica(a), Address::Replica(b)) if a / 2 != b / 2),
    );
    bench.wait(600);
    assert_eq!(bench.close(0, A), Err(Refusal::NoMajority.into()));
    bench.heal();
    bench.wait(3000);
    assert!(replicas().all(|index| !bench.record(index, A).is_closing()));
}

#[test]
fn the_node_hears_of_a_freeze_once() {
    let mut bench = Bench::new();
    bench.writers[0].subscribe();
    bench.close(0, B).unwrap();
    bench.wait(200);
    assert_eq!(bench.writers[0].take_events(), [Event::Frozen { channel: B, holder_number: Some(0) }]);
}

#[test]
fn a_streams_last_spend_is_the_one_that_stands_after_a_reorg() {
    let spend = |byte| Event::FundingSpent { channel: B, txid: [byte; 32], by: quorum::Spender::Holder };
    for (seen_by_all, restarted) in [(&[1, 2, 1][..], 0..0), (&[1, 2], 0..2)] {
        let mut bench = Bench::new();
        let last = spend(*seen_by_all.last().unwrap());
        for (index, replica) in bench.replicas.iter_mut().flatten().enumerate() {
            let forgotten = if restarted.contains(&index) { seen_by_all.len() - 1 } else { 0 };
            seen_by_all[forgotten..].iter().for_each(|byte| replica.publish(spend(*byte)));
        }
        bench.writers[0].subscribe();
        bench.wait(200);
        assert_eq!(bench.writers[0].take_events().last(), Some(&last));
    }
}

#[test]
fn a_later_subscription_starts_with_the_events_that_came_before_it() {
    let mut bench = Bench::new();
    bench.writers[0].subscribe();
    bench.close(0, B).unwrap();
    bench.wait(200);
    // The first subscriber's stream has broken, so these reach nobody.
    let missed = bench.writers[0].take_events();
    assert_eq!(missed.len(), 1);
    bench.writers[0].subscribe();
    bench.wait(200);
    assert_eq!(bench.writers[0].take_events(), missed);
}

#[test]
fn a_tombstone_spreads_and_the_id_is_never_used_again() {
    let mut bench = Bench::new();
    bench.close(0, A).unwrap();
    bench.replicas[3].as_mut().unwrap().prune(A);
    bench.wait(500);
    let facts = vec![Fact::Ending { holder_count: 1, payment: bench.signer().basepoints(A).payment }];
    let origin = quorum::Origin { was_cooperative: false, forced: Some(quorum::Cause::Node) };
    let tombstone = Channel { facts, story: quorum::PackedStory::of(origin, None), ..Channel::tombstone(A) };
    assert!(replicas().all(|index| *bench.record(index, A) == tombstone));
    let step = bench.peers[&A].state().step(bench.signer().commitment_point(A, 0));
    let new = bench.new_writer();
    assert_eq!(bench.save(new, A, step), Err(Error::Closing));
}

#[test]
fn a_close_is_not_called_refused_while_another_replica_may_act_on_it() {
    let (mut bench, channel) = (Bench::new(), ChannelName::of_first_node(0xc));
    let first = Address::Replica(replicas().find(|index| turn(channel, *index) == 0).unwrap());
    bench.pass_only(move |from, to, _| from != Address::Client(0) || to != first);
    // The second replica finds no such channel, but the order to the first is still on its way.
    assert_eq!(bench.close(0, channel), Err(Error::Unknown));
    bench.open(channel);
    bench.heal();
    bench.deliver_held();
    bench.wait(100);
    assert!(bench.record(0, channel).frozen().is_some());
}

#[test]
fn a_sealed_channel_whose_unsaved_opening_is_lost_ends_as_a_tombstone() {
    let (mut bench, channel) = (Bench::new(), ChannelName::of_first_node(0xc));
    let seal = Seal { ballot: Ballot::default().next(1), intent: Intent::ordered(6), choice: None };
    bench.disks[0].image.apply(Change::Seal { channel, seal });
    bench.start(0, Condition::Witnessed);
    bench.wait(5000);
    assert!(replicas().all(|index| bench.record(index, channel).pruned));
}

#[test]
fn rival_freezes_of_an_unsaved_opening_end_alike() {
    let (mut bench, channel) = (Bench::new(), ChannelName::of_first_node(0xc));
    // The opening reaches replica 4 alone, and a seal from a freeze that died reaches replica 0 alone.
    bench.pass_only(|from, to, message| match (from, to) {
        (Address::Replica(one), Address::Replica(other)) => one == other,
        _ => !is_update(message) || to == Address::Replica(4),
    });
    let step = bench.opening(channel);
    bench.submit(0, Operation::Update { channel, step });
    bench.wait(100);
    bench.writers.clear();
    assert!(bench.record(4, channel).tail.is_some());
    let seal = Seal { ballot: Ballot::default().next(1), intent: Intent::ordered(6), choice: None };
    bench.disks[0].image.apply(Change::Seal { channel, seal });
    bench.start(0, Condition::Witnessed);

    // Replica 0 finds no state under three seals. Nobody hears how its freeze ends.
    let among = |side: [u8; 3]| {
        move |from, to, message: &Message| {
            let is_inside = |address| matches!(address, Address::Replica(index) if side.contains(&index));
            is_inside(from) && is_inside(to) && !is_request(message, |r| matches!(r, Request::Changes(_)))
        }
    };
    bench.pass_only(among([0, 1, 2]));
    bench.wait_until(|bench| bench.record(0, channel).pruned);

    // The rival hears from one of those three, and from the replica with the opening.
    bench.pass_only(among([2, 3, 4]));
    bench.wait(5000);
    assert!([2, 3, 4].iter().all(|index| bench.record(*index, channel).frozen().is_none()));
    bench.heal();
    bench.wait(5000);
    assert!(replicas().all(|index| bench.record(index, channel).pruned));
}

#[test]
fn a_replica_that_slept_before_its_turn_drops_the_watchers_reason() {
    let mut bench = Bench::new();
    let last = replicas().find(|index| turn(A, *index) == 4).unwrap();
    bench.replicas[usize::from(last)].as_mut().unwrap().freeze(bench.now, A, Intent::ordered(6));
    bench.now += Duration::from_secs(30);
    bench.wait(3000);
    assert!(replicas().all(|index| !bench.record(index, A).is_closing()));
}

#[test]
fn a_cooperative_close_is_not_judged_by_a_look_that_began_before_it() {
    let mut bench = Bench::new();
    bench.advance(0, A, 2);
    let first = Address::Replica(replicas().find(|index| turn(A, *index) == 0).unwrap());
    // The others answer the first replica's look while the channel has HTLCs, and their answers are slow.
    bench.pass_only(move |from, to, message| {
        let is_record = matches!(message.body, Body::Answer(Answer::Record { .. }));
        !(is_record && to == first && from != first)
    });
    let forced = bench.submit(0, Operation::Close { channel: A, within_blocks: 6, closing: None });
    bench.deliver();
    bench.advance(0, A, 0);
    let closing = bench.peers[&A].state().closing(bench.signer().sweep_script());
    let cooperative =
        bench.submit(0, Operation::Close { channel: A, within_blocks: 6, closing: Some(closing.into()) });
    bench.deliver();
    bench.heal();
    bench.deliver_held();
    let signed = bench.result(cooperative);
    assert!(matches!(signed, Ok(Reply::Frozen { holder_number: Some(2), signature: Some(_) })), "{signed:?}");
    assert!(matches!(bench.result(forced), Ok(Reply::Frozen { holder_number: Some(2), .. })));
}

#[test]
fn quick_refusals_do_not_lengthen_the_wait_for_a_close_that_is_then_lost() {
    let is_close =
        |message: &Message| is_request(message, |request| matches!(request, Request::Close { .. }));
    let last = replicas().find(|index| turn(A, *index) == 4).unwrap();
    for it_dies in [false, true] {
        let mut bench = Bench::new();
        // No replica hears another, so each refuses at once. One order is lost, and the laps go on.
        let split = move |loses_order: bool| {
            move |from, to, message: &Message| match (from, to) {
                (Address::Replica(one), Address::Replica(other)) => one == other,
                _ => !(loses_order && is_close(message) && to == Address::Replica(last)),
            }
        };
        bench.pass_only(split(true));
        bench.wait(600);
        let close = bench.submit(0, Operation::Close { channel: A, within_blocks: 6, closing: None });
        bench.wait(10);
        bench.pass_only(split(false));
        bench.wait(2000);

        // The last order of a lap is lost too, just as the majority returns.
        bench.held.clear();
        bench.pass_only(split(true));
        bench.wait(100);
        assert!(bench.held.iter().any(|(_, _, message)| is_close(message)));
        if it_dies {
            bench.kill(last);
        }
        bench.heal();
        let healed = bench.now;
        assert!(matches!(bench.result(close), Ok(Reply::Frozen { .. })));
        let limit = Duration::from_millis(if it_dies { 700 } else { 1200 });
        assert!(bench.now - healed < limit, "waited {:?}", bench.now - healed);
    }
}

/// Gives replica 0, which is cut off, a request from replica 1, and returns its answer if it has one.
fn ask_alone(bench: &mut Bench, request: Request) -> Option<Answer> {
    let message = Message { id: 7, head: HEAD, body: Body::Request(request) };
    bench.replicas[0].as_mut().unwrap().receive(bench.now, Address::Replica(1), message);
    bench.deliver();
    bench.held.drain(..).find_map(|(.., message)| match message.body {
        Body::Answer(answer) if message.id == 7 => Some(answer),
        _ => None,
    })
}

#[test]
fn a_replica_takes_no_lower_ballot_and_no_certificate_for_another_state() {
    let mut bench = Bench::new();
    let state = bench.record(0, A).saved.clone();
    bench.connect_only(&[1, 2, 3, 4]);
    bench.advance(0, A, 1);
    bench.close(0, A).unwrap();
    let choose = |counter| Request::Choose {
        channel: A,
        is_saved: true,
        state: state.clone(),
        ballot: Ballot { counter, random: 0 },
        intent: Intent::ordered(6),
    };
    assert!(matches!(ask_alone(&mut bench, choose(2)), Some(Answer::Vote(_))));
    assert!(matches!(ask_alone(&mut bench, choose(1)), Some(Answer::Outbid(_))));

    let certificate = bench.record(1, A).frozen().unwrap().1.clone();
    ask_alone(&mut bench, Request::Certify { channel: A, certificate });
    assert!(bench.record(0, A).frozen().is_none());
}

/// The later choice may have a certificate that this replica's vote is part of.
#[test]
fn a_replica_keeps_the_choice_of_the_higher_ballot() {
    let mut bench = Bench::new();
    let older = bench.record(0, A).saved.clone();
    bench.advance(0, A, 1);
    bench.wait(100);
    let newer = bench.record(0, A).saved.clone();
    bench.connect_only(&[1, 2, 3, 4]);
    for (counter, state) in [(1, older), (2, newer)] {
        let ballot = Ballot { counter, random: 0 };
        let choose =
            Request::Choose { channel: A, state, is_saved: true, ballot, intent: Intent::ordered(6) };
        assert!(matches!(ask_alone(&mut bench, choose), Some(Answer::Vote(_))));
        assert_eq!(bench.record(0, A).choice().unwrap().ballot, ballot);
    }
}

#[test]
fn a_copy_that_pruning_overtakes_becomes_the_tombstone() {
    let mut bench = Bench::new();
    bench.advance(0, A, 2);
    bench.close(0, A).unwrap();
    let (now, signer) = (bench.now, bench.signers[0].clone());
    let replica = bench.replicas[0].as_mut().unwrap();
    let have = Have { summary: Summary::of(&Channel::empty(A)), history_from: Some((0, 0)) };
    let body = Body::Request(Request::Look { have, trusted_only: false });
    replica.receive(now, Address::Replica(1), Message { id: 7, head: HEAD, body });
    let Some(Action::Run(export)) = replica.take_effects().after_flush.pop() else { panic!("no export") };

    replica.prune(A);
    let (sent, outcome) = export.run(&signer, &Disk::default());
    assert!(sent.is_none());
    replica.finished(now, outcome.unwrap());
    let Some(Action::Send(_, answer)) = replica.take_effects().now.pop() else { panic!("no answer") };
    assert!(
        matches!(answer.body, Body::Answer(Answer::Record { copy: Some(copy), .. }) if copy.record.pruned)
    );
}

/// Every replica has just seen a round take 2 s, and so would leave a live proposer alone for 8 s.
#[test]
fn slow_rounds_do_not_make_the_others_wait_long_for_a_proposer_that_is_away() {
    for is_away in [true, false] {
        let mut bench = Bench::new();
        bench.pass_only(|_, _, message| {
            !is_request(message, |request| matches!(request, Request::Look { .. }))
        });
        bench.replicas.iter_mut().flatten().for_each(|replica| replica.look(bench.now, B, true, 0));
        bench.wait(2000);
        let proposer = replicas().find(|index| turn(A, *index) == 0).unwrap();
        bench.pass_only(move |from, _, message| {
            from != Address::Replica(proposer)
                || !is_request(message, |request| matches!(request, Request::Choose { .. }))
        });
        bench.deliver_held();
        bench.replicas[usize::from(proposer)].as_mut().unwrap().freeze(bench.now, A, Intent::ordered(6));
        bench.deliver();
        if is_away {
            bench.kill(proposer);
        }
        bench.wait(3500);
        assert_eq!(bench.record((proposer + 1) % 5, A).frozen().is_some(), is_away);
    }
}

#[test]
fn failed_tries_do_not_make_the_others_wait_long_for_a_proposer_that_is_away() {
    for apart_ms in (8000..16_000).step_by(1000) {
        let mut bench = Bench::new();
        let proposer = replicas().find(|index| turn(A, *index) == 0).unwrap();
        let is_choice = |request: &Request| matches!(request, Request::Choose { .. });
        bench.pass_only(move |_, _, message| !is_request(message, is_choice));
        bench.replicas[usize::from(proposer)].as_mut().unwrap().freeze(bench.now, A, Intent::ordered(6));
        bench.deliver();
        // With no majority each try fails, and doubles the wait for the next.
        bench.connect_only(&[]);
        bench.wait(apart_ms);
        bench.kill(proposer);
        bench.heal();
        bench.wait(1000);
        assert!(bench.record((proposer + 1) % 5, A).frozen().is_some(), "after {apart_ms} ms");
    }
}

/// A replica catches up from only two of its peers, and a look ends with its first three answers.
#[test]
fn a_tombstone_that_only_the_last_replica_holds_ends_the_others_freeze() {
    let (mut bench, id) = (Bench::new(), ChannelName::of_first_node(0xc));
    let seal = Seal { ballot: Ballot::default().next(1), intent: Intent::ordered(6), choice: None };
    for disk in &mut bench.disks[..4] {
        disk.image.apply(Change::Seal { channel: id, seal: seal.clone() });
    }
    bench.disks[4].image.apply(Change::Merge { record: Channel::tombstone(id).into(), history: Vec::new() });
    // Nobody follows it, its copy is too slow for a look, and its refusal comes before the third seal.
    bench.pass_only(|from, to, message| match &message.body {
        Body::Answer(Answer::Record { .. } | Answer::Changes(_)) => from != Address::Replica(4),
        Body::Request(Request::Seal { .. }) => to == from || to == Address::Replica(4),
        _ => true,
    });
    replicas().for_each(|index| bench.start(index, Condition::Witnessed));
    bench.wait_until(|bench| replicas().all(|index| bench.record(index, id).pruned));
}

#[test]
fn a_close_stays_unasked_until_it_is_ordered_forced_and_keeps_the_earliest_deadline() {
    let (cooperative, unasked, order) =
        (Intent::cooperative(100), Intent::unasked(106), Intent::ordered(200));
    let overdue = cooperative.merged(unasked);
    assert!(overdue.is_unasked() && overdue.was_cooperative() && overdue.height() == 100);
    assert!(!unasked.covers(order) && !unasked.covers(Intent::cooperative(200)));
    for [a, b, c] in
        [[cooperative, unasked, order], [order, cooperative, unasked], [unasked, order, cooperative]]
    {
        let all = a.merged(b).merged(c);
        assert!(!all.is_unasked() && !all.is_cooperative() && all.was_cooperative() && all.height() == 100);
    }
}

#[test]
fn the_intents_of_earlier_formats_keep_their_meaning() {
    let read = |old: (bool, u32)| {
        let intent: Intent = borsh::from_slice(&borsh::to_vec(&old).unwrap()).unwrap();
        assert_eq!(borsh::from_slice::<Intent>(&borsh::to_vec(&intent).unwrap()).unwrap(), intent);
        intent
    };
    assert_eq!(read((true, 800)), Intent::cooperative(800));
    assert_eq!(read((false, 800)), Intent::ordered(800));
    assert_eq!(read((false, (1 << 30) + 800)), Intent::unasked(800));
    let undated = read((false, (1 << 31) + 6));
    assert!(!undated.is_dated());
    let dated = undated.dated(800);
    assert!(dated.covers(Intent::ordered(806)) && dated.height() == 806);
    assert_eq!(dated.shortest_order(), Some(quorum::Order { blocks: 6, since: 800 }));
    assert_eq!(borsh::from_slice::<Intent>(&borsh::to_vec(&dated).unwrap()).unwrap(), dated);
}

#[test]
fn a_spend_that_turns_out_a_cheat_is_told_again_and_a_laggard_does_not_undo_that() {
    let spend = |by| Event::FundingSpent { channel: B, txid: [1; 32], by };
    let both = [quorum::Spender::Counterparty, quorum::Spender::Revoked].map(spend);
    let mut bench = Bench::new();
    for (index, replica) in bench.replicas.iter_mut().flatten().enumerate() {
        both.iter().take(if index == 4 { 1 } else { 2 }).for_each(|event| replica.publish(event.clone()));
    }
    bench.writers[0].subscribe();
    bench.wait(200);
    assert_eq!(bench.writers[0].take_events(), both);
}

/// A rival may have found the opening, so a choice of no state needs three votes too.
#[test]
fn a_freeze_that_finds_no_state_leaves_no_tombstone_before_its_vote() {
    let (mut bench, channel) = (Bench::new(), ChannelName::of_first_node(0xc));
    bench.pass_only(|_, _, message| !is_request(message, |r| matches!(r, Request::Choose { .. })));
    let seal = Seal { ballot: Ballot::default().next(1), intent: Intent::ordered(6), choice: None };
    bench.disks[0].image.apply(Change::Seal { channel, seal });
    bench.start(0, Condition::Witnessed);
    bench.wait(5000);
    assert!(replicas().all(|index| !bench.record(index, channel).pruned));
    bench.heal();
    bench.wait_until(|bench| replicas().all(|index| bench.record(index, channel).pruned));
}
