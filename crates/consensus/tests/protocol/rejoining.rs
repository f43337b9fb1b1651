use channel::ChannelName;

use crate::bench::prelude::*;
use crate::bench::*;

#[test]
fn an_old_disk_with_two_stale_peers_freezes_nothing() {
    let mut bench = Bench::new();
    let old = bench.disks[2].clone();
    bench.connect_only(&[0, 1, 2]);
    bench.advance(0, A, 1);
    bench.connect_only(&[2, 3, 4]);
    bench.restore(2, old);
    bench.wait(1000);
    assert_eq!(bench.close(0, A), Err(Refusal::NoMajority.into()));
    assert!(matches!(bench.status(2).trust, Trust::Doubted { awaiting, .. } if awaiting == [0, 1]));
    bench.heal();
    bench.wait(200);
    assert_eq!(bench.close(0, A), Ok(1));
}

#[test]
fn a_share_given_just_before_a_disk_was_lost_does_not_count() {
    let mut bench = Bench::new();
    // Replica 0 accepts and loses its disk. It rejoins before 1 and 2 hear of the update.
    let reaches = |side: &'static [u8]| {
        move |_, to, message: &Message| {
            !is_request(message, |request| matches!(request, Request::Update(..) | Request::Changes(_)))
                || (matches!(to, Address::Replica(index) if side.contains(&index))
                    && is_request(message, |request| matches!(request, Request::Update(..))))
        }
    };
    bench.pass_only(reaches(&[0]));
    let step = bench.next_step(A, 1);
    let update = bench.submit(0, Operation::Update { channel: A, step });
    bench.wait(20);
    bench.pass_only(reaches(&[]));
    bench.restore(0, Disk::default());
    bench.wait(20);
    assert_eq!((bench.status(0).trust, bench.record(0, A).tail.is_some()), (Trust::Trusted, false));
    bench.pass_only(reaches(&[1, 2]));
    bench.deliver_held();
    assert!(matches!(bench.result(update), Err(Error::Unknown)));
}

#[test]
fn a_wiped_and_a_rolled_back_replica_rejoin_with_everything() {
    let mut bench = Bench::new();
    let old = bench.disks[1].clone();
    (100..8400).for_each(|id| bench.open(ChannelName::of_first_node(id)));
    (1..4).for_each(|htlcs| bench.advance(0, A, htlcs));
    bench.close(0, B).unwrap();
    bench.restore(0, Disk::default());
    bench.restore(1, old);
    bench.advance(0, A, 2);
    bench.wait(300);
    for index in [0, 1] {
        assert_eq!(bench.status(index).trust, Trust::Trusted);
        let (mine, theirs) = (&bench.disks[usize::from(index)], &bench.disks[2]);
        assert_eq!(mine.history, theirs.history);
        assert_eq!(mine.image.meta.rejoined.of(index), mine.image.meta.vector.of(index));
        // Peers hear of the end of a rejoin only with a later one.
        let Meta { rejoined, admitted, origin, last_vote, .. } = theirs.image.meta;
        assert_eq!(Meta { rejoined, admitted, origin, last_vote, ..mine.image.meta }, theirs.image.meta);
        assert_eq!(bench.status(index).open, 8301);
        assert!(bench.record(index, B).frozen().is_some());
    }
    bench.connect_only(&[0, 1, 2]);
    bench.advance(0, A, 1);
}

#[test]
fn after_a_blackout_updates_wait_for_all_five() {
    let mut bench = Bench::new();
    bench.advance(0, A, 1);
    replicas().for_each(|index| bench.kill(index));
    (0..4).for_each(|index| bench.start(index, Condition::Unproven));
    bench.wait(3000);
    let step = bench.next_step(A, 2);
    assert_eq!(bench.save(0, A, step.clone()), Err(Refusal::NoMajority.into()));
    bench.start(4, Condition::Unproven);
    bench.wait(200);
    let saved = bench.save(0, A, step).unwrap();
    bench.check(A, &saved);
}

#[test]
fn a_witnessed_restart_serves_while_two_others_are_down() {
    let mut bench = Bench::new();
    [3, 4].into_iter().for_each(|index| bench.kill(index));
    bench.advance(0, A, 1);
    bench.start(0, Condition::Witnessed);
    bench.advance(0, A, 2);
}

#[test]
fn three_lost_stores_raise_an_alarm_and_stay_doubted() {
    let mut bench = Bench::new();
    (0..3).for_each(|index| bench.restore(index, Disk::default()));
    bench.wait(5000);
    for index in 0..3 {
        assert!(matches!(bench.status(index).trust, Trust::Doubted { too_many_lost: true, .. }));
    }
}

#[test]
fn a_true_fact_is_not_refused_for_what_a_doubted_disk_lacked() {
    let mut bench = Bench::new();
    bench.advance(0, A, 0);
    bench.wait(50);
    let old = bench.disks[0].clone();
    bench.advance(0, A, 1);
    bench.connect_only(&[1, 2, 3, 4]);
    bench.restore(0, old);
    bench.deliver();
    let state = bench.peers[&A].state();
    let facts =
        vec![Fact::Revocation(state.revocation_of(1)), Fact::Preimage(state.preimages().next().unwrap())];
    let body = Body::Request(Request::Facts(FactSet {
        voucher: None,
        channel: A,
        receipt: None,
        facts,
        least_saved: 0,
    }));
    let replica = bench.replicas[0].as_mut().unwrap();
    replica.receive(bench.now, Address::Client(0), Message { id: 7, head: HEAD, body });
    let Some(Action::Run(check)) = replica.take_effects().now.pop() else { panic!("no check was begun") };

    // The rejoin ends before the check does.
    bench.pass_only(|_, to, message| to != Address::Client(0) || message.id != 7);
    bench.wait(500);
    assert_eq!(bench.status(0).trust, Trust::Trusted);
    let (_, outcome) = check.run(bench.signer(), &bench.disks[0]);
    bench.replicas[0].as_mut().unwrap().finished(bench.now, outcome.unwrap());
    bench.wait(50);
    let (.., answer) = bench.held.last().unwrap();
    assert!(matches!(answer.body, Body::Answer(Answer::Doubted)), "{answer:?}");
}

#[test]
fn a_state_is_not_held_before_all_of_a_long_history() {
    let mut bench = Bench::new();
    bench.connect_only(&[1, 2, 3, 4]);
    // More HTLCs than one answer carries.
    (0..36).for_each(|update| bench.advance(0, A, if update % 2 == 0 { 966 } else { 0 }));
    bench.advance(0, A, 1);
    bench.wait(50);
    let is_last_part = |message: &Message| match &message.body {
        Body::Answer(Answer::Copies { copies, .. }) => copies.iter().any(|copy| copy.more_from.is_none()),
        _ => false,
    };
    bench.pass_only(move |_, _, message| !is_last_part(message));
    bench.wait(2000);
    assert!(!bench.disks[0].history.is_empty() && bench.record(0, A).saved_count() == 1);
    bench.heal();
    bench.wait(10_000);
    assert_eq!(bench.disks[0].history, bench.disks[1].history);
    assert_eq!(bench.record(0, A).saved, bench.record(1, A).saved);
}

#[test]
fn a_rejoin_takes_no_copy_from_a_peer_that_has_lost_its_disk_since_its_page() {
    let mut bench = Bench::new();
    bench.wait(100);
    let backups = bench.disks.clone();
    bench.connect_only(&[0, 1, 2]);
    bench.advance(0, A, 1);
    // Of those that answer replica 0, only 1 holds the update. Nobody catches up, and 0's fetch is held.
    let is_copying =
        |message: &Message| is_request(message, |r| matches!(r, Request::Changes(_) | Request::Fetch(_)));
    let is_cut_off = |address| matches!(address, Address::Replica(2) | Address::Client(_));
    bench.pass_only(move |from, to, message| !is_cut_off(from) && !is_cut_off(to) && !is_copying(message));
    bench.restore(0, backups[0].clone());
    bench.wait(20);
    bench.held.retain(|(from, to, message)| {
        (*from, *to) == (Address::Replica(0), Address::Replica(1))
            && is_request(message, |r| matches!(r, Request::Fetch(_)))
    });
    assert_eq!(bench.held.len(), 1);
    let (from, _, fetch) = bench.held.remove(0);

    // The first that 0 hears of 1's new life is the empty answer to that fetch.
    bench.pass_only(move |from, to, message| {
        let is_answer = matches!(message.body, Body::Answer(Answer::Copies { .. }));
        !is_cut_off(from) && !is_cut_off(to) && (from != Address::Replica(1) || is_answer)
    });
    let mut old = backups[1].clone();
    old.image.meta.vector = fetch.head.vector;
    bench.restore(1, old);
    bench.wait(1);
    bench.replicas[1].as_mut().unwrap().receive(bench.now, from, fetch);
    bench.deliver();
    bench.wait(200);
    assert_ne!(bench.status(0).trust, Trust::Trusted);
}

#[test]
fn a_blackout_takes_one_page_of_many_channels() {
    let mut bench = Bench::new();
    replicas().for_each(|index| bench.kill(index));
    for (disk, id) in (0..5).flat_map(|disk| (100..100 + 2 * SCAN_CHANNELS as u64).map(move |id| (disk, id)))
    {
        *bench.disks[disk].image.channels.slot(ChannelName::of_first_node(id)) =
            Channel::tombstone(ChannelName::of_first_node(id)).into();
    }
    let is_later_page = |request: &Request| matches!(request, Request::Page { scope: Scope::From(id), .. } if *id > RecordId::default());
    bench.pass_only(move |_, _, message| !is_request(message, is_later_page));
    replicas().for_each(|index| bench.start(index, Condition::Unproven));
    bench.wait(200);
    bench.advance(0, A, 1);
}

#[test]
fn a_rejoin_that_has_stalled_after_its_first_page_counts_as_an_outage() {
    let mut bench = Bench::new();
    for replica in bench.replicas.iter_mut().flatten() {
        (1000..).take(SCAN_CHANNELS).for_each(|id| replica.prune(ChannelName::of_first_node(id)));
    }
    bench.wait(500);
    let is_later_page = |request: &Request| matches!(request, Request::Page { scope: Scope::From(id), .. } if *id > RecordId::default());
    bench.pass_only(move |_, _, message| !is_request(message, is_later_page));
    bench.start(2, Condition::Unproven);
    bench.wait(500);
    (3..5).for_each(|index| bench.kill(index));
    bench.wait(4000);
    bench.advance(0, A, 1);
    assert_eq!(bench.is_saving[..3], [false; 3]);

    bench.heal();
    bench.start(3, Condition::Witnessed);
    bench.wait(4000);
    assert_eq!(bench.is_saving[..4], [true; 4]);
}

#[test]
fn a_peer_that_sends_no_copies_does_not_hold_up_a_rejoin() {
    let mut bench = Bench::new();
    bench.pass_only(|_, to, message| {
        to != Address::Replica(1) || !is_request(message, |request| matches!(request, Request::Fetch(_)))
    });
    bench.restore(0, Disk::default());
    bench.wait(400);
    assert_eq!((bench.status(0).trust, bench.held.len()), (Trust::Trusted, 1));
}

/// An empty replica 4 rejoins, while each answer with records or summaries takes `delay_ms` to reach it. Returns how many
/// there were.
fn rejoin_over_a_slow_line(delay_ms: u64, shows_progress: bool) -> usize {
    let mut bench = Bench::new();
    (100..700).for_each(|id| bench.open(ChannelName::of_first_node(id)));
    bench.wait(200);
    bench.pass_only(|_, to, message| {
        let is_long = matches!(message.body, Body::Answer(Answer::Page(_) | Answer::Copies { .. }));
        to != Address::Replica(4) || !is_long
    });
    bench.restore(4, Disk::default());
    let (mut line, mut carried) = (std::collections::VecDeque::new(), 0);
    for tick in 0..12 * delay_ms / 10 {
        bench.step(std::time::Duration::from_millis(10));
        line.extend(bench.held.drain(..).map(|(from, _, message)| (tick + delay_ms / 10, from, message)));
        let (replica, now) = (bench.replicas[4].as_mut().unwrap(), bench.now);
        while let Some((_, from, message)) = line.pop_front_if(|(due, ..)| *due <= tick) {
            carried += usize::from(!matches!(
                message.body,
                Body::Answer(Answer::Page(Page { is_heading: true, .. }))
            ));
            replica.receive(now, from, message);
        }
        for (_, from, _) in line.iter().filter(|_| shows_progress) {
            let Address::Replica(from) = from else { unreachable!() };
            replica.hear_part_of_answer(now, *from);
        }
        if bench.status(4).trust == Trust::Trusted {
            return carried;
        }
    }
    panic!("the rejoin never ended");
}

#[test]
fn an_answer_that_is_arriving_is_not_asked_for_again() {
    assert!(rejoin_over_a_slow_line(3000, true) <= 12);
}

#[test]
fn copies_that_come_after_the_longest_timeout_still_count() {
    rejoin_over_a_slow_line(9000, false);
}

#[test]
fn a_rejoin_does_not_wait_for_a_peer_whose_disk_hangs_after_its_page() {
    let mut bench = Bench::new();
    let (rejoining, hanging) = (Address::Replica(0), Address::Replica(1));
    // Only the replica that is about to hang holds this update, so no other's copy makes its own needless.
    bench.pass_only(move |from, to, message| match &message.body {
        Body::Request(Request::Update(..)) => to == hanging,
        Body::Request(Request::Changes(_) | Request::Fetch(_)) => to != hanging || from == to,
        _ => true,
    });
    let step = bench.next_step(A, 1);
    bench.submit(0, Operation::Update { channel: A, step });
    bench.wait(200);
    bench.silence_writers();
    bench.restore(0, Disk::default());
    bench.wait_until(|bench| {
        bench.held.iter().any(|(from, _, message)| {
            *from == rejoining && is_request(message, |r| matches!(r, Request::Fetch(_)))
        })
    });
    let hung = DiskStatus { is_hung: true, ..DiskStatus::default() };
    bench.replicas[1].as_mut().unwrap().set_disk(hung, &Gaps::default());
    bench.heal();
    bench.wait(10_000);
    assert_eq!(bench.status(0).trust, Trust::Trusted);
}

#[test]
fn a_rejoin_asks_for_no_page_twice_while_another_is_on_its_way() {
    let mut bench = Bench::new();
    let pages = std::rc::Rc::new(std::cell::Cell::new(0));
    let counted = pages.clone();
    bench.pass_only(move |from, to, message| {
        let is_page = matches!(message.body, Body::Answer(Answer::Page(_)));
        counted.set(
            counted.get() + usize::from(is_page && (from, to) == (Address::Replica(1), Address::Replica(0))),
        );
        !is_page || from != Address::Replica(4) && to != Address::Replica(4)
    });
    replicas().for_each(|index| bench.start(index, Condition::Unproven));
    bench.wait(1000);
    pages.set(0);
    bench.wait(10_000);
    assert_eq!(pages.get(), 0);
}

#[test]
fn a_label_that_two_replicas_missed_outlasts_rebuilds_of_the_others() {
    let mut bench = Bench::new();
    let label = Label { revision: 1, short_id: "9x9x0".parse().ok(), peer: channel::Point([2; 33]) };
    bench.wait(1000);
    [1, 2].into_iter().for_each(|index| bench.kill(index));
    bench.run(0, Operation::Facts { channel: A, facts: vec![label.into()] }).unwrap();
    bench.silence_writers();
    [1, 2].into_iter().for_each(|index| bench.start(index, Condition::Witnessed));
    bench.wait(5000);
    for index in [0, 3, 4] {
        bench.restore(index, Disk::default());
        bench.wait(5000);
        assert_eq!(bench.trusted().len(), 5);
    }
    let holders = replicas().filter(|index| bench.record(*index, A).label() == Some(label)).count();
    open_bug::expect_failure!("rebuilds-lose-a-short-id", holders, right: 3..=5, today: 0..=2);
}
