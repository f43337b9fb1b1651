//! Nodes that share a cluster have their own writers, and cannot reach each other's channels.

use channel::{ChannelId, ChannelName, NodeId};

use crate::bench::{prelude::*, *};

const PARIS: NodeId = NodeId(0x9a);
/// It has the same id as `A`.
const P: ChannelName = PARIS.channel(ChannelId(0xa));

/// Writer 1 is that of `PARIS`, and has opened `P`.
fn two_nodes() -> Bench {
    let mut bench = Bench::new();
    assert_eq!(bench.writer_of(PARIS), Ok(1));
    let step = bench.opening(P);
    bench.save(1, P, step).unwrap();
    bench
}

#[test]
fn one_id_is_two_channels_with_their_own_keys() {
    let mut bench = two_nodes();
    assert_ne!(bench.signer().basepoints(A), bench.signer().basepoints(P));
    bench.advance(1, P, 3);
    bench.close(0, A).unwrap();
    bench.advance(1, P, 1);
}

#[test]
fn a_takeover_fences_only_its_own_node() {
    let mut bench = two_nodes();
    let new = bench.writer_of(PARIS).unwrap();
    bench.wait(500);
    assert_eq!([0, 1, new].map(|writer| bench.writers[writer].is_fenced()), [false, true, false]);
    bench.advance(0, A, 1);
    let first = bench.writer_of(NodeId::FIRST).unwrap();
    bench.wait(500);
    assert_eq!([0, new, first].map(|writer| bench.writers[writer].is_fenced()), [true, false, false]);
    bench.advance(new, P, 1);
}

#[test]
fn a_node_may_name_only_its_own_channels() {
    let mut bench = two_nodes();
    let receipt = bench.signer().receipt(bench.record(0, A).newest().unwrap());
    for (channel, stranger) in [(P, A), (A, P)] {
        let (step, epoch) = (bench.opening(channel), Epoch::default());
        let update = channel::Update::after(channel, None, step.clone()).into();
        let proposal =
            Proposal { update, expiry_delta: 36, stamp: Stamp::default(), receipt: None, is_trial: false };
        let revocation = channel::Revocation { number: 0, secret: channel::Secret([1; 32]) };
        for request in [
            Request::Look { have: Have::of(&Channel::empty(channel)), trusted_only: true },
            Request::List { from: channel, limit: 1 },
            Request::OnChain(channel),
            Request::Close { channel, within_blocks: 6, kind: CloseKind::Ordered },
            Request::Close { channel, within_blocks: 6, kind: CloseKind::Unasked },
            Request::Keys { channel, first: 0, count: 1 },
            Request::SignAnnouncement { channel, announcement: channel::Announcement([1; 174]).into() },
            Request::Read { channel, epoch },
            Request::Veto { channel, epoch, tip: None },
            Request::Recall { channel, step: step.into() },
            Request::Withdraw(channel),
            Request::Update(proposal, Duties::default()),
            Request::Facts(FactSet {
                channel,
                receipt: None,
                facts: Vec::new(),
                least_saved: 0,
                voucher: None,
            }),
            Request::Settle(vec![(channel, receipt)]),
            Request::Prove(vec![Proof::Secret { channel, revocation }]),
        ] {
            let verdicts = [channel, stranger].map(|asker| request.allowed_for(Role::Node(asker.node)));
            assert_eq!(verdicts, [true, false], "{request:?}");
        }
        let mixed = Request::Settle(vec![(stranger, receipt), (channel, receipt)]);
        assert!(!mixed.allowed_for(Role::Node(stranger.node)));
    }
    let Ok(Reply::List(page)) = bench.run(0, Operation::List { from: A, limit: 9 }) else { panic!() };
    assert_eq!(Vec::from_iter(page.iter().map(|brief| brief.id)), [A, B]);
}

#[test]
fn a_replica_that_missed_the_takeover_closes_nothing_for_the_old_writer() {
    for unaware in replicas().map(Address::Replica) {
        let mut bench = two_nodes();
        bench.pass_only(move |from, to, message| match (from, &message.body) {
            (Address::Client(1), _) => to == unaware,
            (_, Body::Answer(Answer::Record { .. } | Answer::Vote(_))) => true,
            _ => to != unaware || from == unaware,
        });
        let new = bench.writer_of(PARIS).unwrap();
        assert_eq!(bench.close(1, P), Err(Error::Fenced));
        bench.heal();
        bench.wait(500);
        bench.advance(new, P, 1);
    }
}

#[test]
fn a_rejoin_brings_back_every_nodes_promises() {
    let mut bench = two_nodes();
    bench.writer_of(NodeId(0x9b)).unwrap();
    let promises = bench.disks[0].image.added_nodes.clone();
    bench.silence_writers();
    let mut old = bench.disks[4].clone();
    old.image.added_nodes.values_mut().for_each(|held| *held = Promises::default());
    bench.restore(4, old);
    bench.wait_until(|bench| bench.trusted().len() == 5);
    assert_eq!((&bench.disks[4].image.added_nodes, promises.len()), (&promises, 2));
}

#[test]
fn a_removed_node_stays_out_and_a_replica_that_was_away_learns_of_it() {
    let mut bench = two_nodes();
    bench.connect_only(&[0, 1, 2]);
    (0..3).for_each(|index| bench.decide(index, Decision::RemoveNode(PARIS)));
    bench.heal();
    bench.wait(1000);
    assert!(bench.disks.iter().all(|disk| disk.image.promises(PARIS) == Promises::REMOVED));
    assert!(bench.writers[1].is_fenced());
    assert_eq!(bench.writer_of(PARIS).err(), Some(Refusal::NodeRemoved.into()));
    bench.advance(0, A, 1);
}

/// Removes `PARIS` at three replicas, which then reboot. While they are doubted they refuse its writer, and cannot fence it.
fn remove_in_silence(bench: &mut Bench, reaches: fn(u8, &Message) -> bool) {
    bench.pass_only(move |from, to, message| match (from, to) {
        (Address::Client(1), Address::Replica(index)) => {
            reaches(index, message) && !is_request(message, |asked| matches!(asked, Request::Ping))
        }
        (Address::Replica(_), Address::Replica(_)) => false,
        _ => true,
    });
    for index in 0..3 {
        bench.decide(index, Decision::RemoveNode(PARIS));
        bench.kill(index);
        bench.start(index, Condition::Unproven);
    }
}

#[test]
fn a_step_that_two_replicas_took_as_its_node_was_removed_is_not_called_refused() {
    let mut bench = two_nodes();
    bench.advance(1, P, 1);
    bench.run(1, Operation::Read { channel: P }).unwrap();
    remove_in_silence(&mut bench, |_, _| true);
    let step = bench.next_step(P, 2);
    let told = bench.save(1, P, step);
    // A close that meets either of them freezes the channel with that step.
    assert!([3, 4].iter().all(|index| bench.record(*index, P).tail.is_some()));
    assert_eq!(told, Err(Error::Unknown));
}

#[test]
fn a_step_that_a_close_has_frozen_is_not_called_refused_once_its_node_is_removed() {
    let mut bench = two_nodes();
    let step = bench.next_step(P, 1);
    bench.pass_only(|_, _, message| !matches!(message.body, Body::Answer(Answer::Accepted(_))));
    let ticket = bench.submit(1, Operation::Update { channel: P, step });
    bench.wait(20);
    let is_recall = |message: &Message| is_request(message, |asked| matches!(asked, Request::Recall { .. }));
    bench.pass_only(move |_, _, message| {
        !is_recall(message) && !matches!(message.body, Body::Answer(Answer::Accepted(_)))
    });
    assert_eq!(bench.close(1, P), Ok(1));
    bench.wait_until(|bench| bench.held.iter().any(|(.., message)| is_recall(message)));
    remove_in_silence(&mut bench, |index, _| index < 3);
    assert_eq!(bench.result(ticket).err(), Some(Error::Unknown));
}

#[test]
fn a_replica_that_missed_the_removal_closes_nothing_for_an_order_with_no_epoch() {
    let mut bench = two_nodes();
    bench.wait(100);
    bench.silence_writers();
    bench.pass_only(|_, to, message| {
        to != Address::Replica(4)
            || message.head.node != Some(PARIS)
            || matches!(message.body, Body::Answer(Answer::Record { .. }))
    });
    (0..3).for_each(|index| bench.decide(index, Decision::RemoveNode(PARIS)));
    let body = Body::Request(Request::Close { channel: P, within_blocks: 6, kind: CloseKind::Ordered });
    let (now, order) = (bench.now, Message { id: 0, head: Head { node: Some(PARIS), ..HEAD }, body });
    bench.replicas[4].as_mut().unwrap().receive(now, Address::Client(1), order);
    bench.wait(300);
    assert!(replicas().all(|index| !bench.record(index, P).is_closing()));
}

#[test]
fn a_removal_is_confirmed_only_by_three_trusted_replicas_with_one_vector() {
    let report = |bench: &Bench, index: usize| {
        let mut reports = bench.replicas[index].as_ref().unwrap().nodes(bench.now).into_iter();
        reports.find(|report| report.node == PARIS).unwrap()
    };
    let are_proof = |reports: &[NodeReport]| NodeReport::prove_removal(reports.iter());
    let mut bench = two_nodes();
    (0..3).for_each(|index| bench.decide(index, Decision::RemoveNode(PARIS)));
    let before = [0, 1, 2].map(|index| report(&bench, index));
    assert!(are_proof(&before) && !are_proof(&before[1..]));

    bench.connect_only(&[0, 1, 2]);
    bench.start(0, Condition::Unproven);
    bench.wait(1000);
    assert!(!are_proof(&[0, 1, 2].map(|index| report(&bench, index))));
    bench.heal();
    bench.wait_until(|bench| bench.trusted().len() == 5);
    assert!(!are_proof(&[before[0].clone(), report(&bench, 1), report(&bench, 2)]));
    assert!(are_proof(&[0, 1, 2].map(|index| report(&bench, index))));
}

/// Replica 0's answer to a node's request.
fn answer_to(bench: &mut Bench, node: NodeId, request: Request) -> Option<Answer> {
    let message = Message { id: 77, head: Head { node: Some(node), ..HEAD }, body: Body::Request(request) };
    bench.pass_only(|_, _, _| false);
    bench.held.clear();
    bench.replicas[0].as_mut().unwrap().receive(bench.now, Address::Client(9), message);
    bench.deliver();
    bench.held.drain(..).find_map(|(_, to, message)| match message.body {
        Body::Answer(answer) if to == Address::Client(9) => Some(answer),
        _ => None,
    })
}

#[test]
fn no_answer_shows_or_counts_the_channels_of_another() {
    for (writer, troubled, other) in [(0, A, PARIS), (1, P, NodeId::FIRST)] {
        let mut bench = two_nodes();
        bench.advance(writer, troubled, 1);
        bench
            .pass_only(|_, _, message| !is_request(message, |request| matches!(request, Request::Settle(_))));
        bench.advance(writer, troubled, 1);
        let replica = bench.replicas[0].as_mut().unwrap();
        replica.flag_misfunded(troubled);
        replica.set_unfunded([(troubled.node, 7)].into());
        replica.set_limits(policy::Limits { max_past_htlcs: 2, ..Default::default() });
        replica.publish(Event::Resolved { channel: troubled });
        replica.set_chain(ChainStatus { alarms: vec![troubled.to_string()], ..Default::default() });

        for request in
            [Request::Ping, Request::Status, Request::Unsettled, Request::Events { after: Cursor::default() }]
        {
            let shows = [troubled.node, other].map(|node| {
                format!("{:?}", answer_to(&mut bench, node, request.clone())).contains(&troubled.to_string())
            });
            assert_eq!(shows, [true, false], "{request:?}");
        }
        let Some(Answer::Pong { advice, events, .. }) = answer_to(&mut bench, other, Request::Ping) else {
            panic!()
        };
        assert_eq!((advice.unwrap().unfunded_channels, events.index), (0, 0));
        let Some(Answer::Nodes(nodes)) = answer_to(&mut bench, other, Request::Nodes) else { panic!() };
        assert_eq!(Vec::from_iter(nodes.iter().map(|report| report.node)), [other]);
        let Some(Answer::Status(status)) = answer_to(&mut bench, PARIS, Request::Status) else { panic!() };
        assert_eq!((status.open, bench.status(0).open), (1, 3));
    }
}

#[test]
fn a_look_at_a_tail_promises_its_epoch_to_its_own_node() {
    let mut bench = two_nodes();
    let newest = (0..5).map(|_| bench.writer_of(PARIS).unwrap()).max().unwrap();
    bench.pass_only(|_, _, message| !is_request(message, |request| matches!(request, Request::Settle(_))));
    bench.advance(newest, P, 0);
    let before = bench.disks[0].image.promises(NodeId::FIRST);
    assert!(bench.record(0, P).tail.as_ref().unwrap().stamp.epoch > before.promised);
    bench.request(0, Request::Look { have: Have::of(&Channel::empty(P)), trusted_only: true });
    assert_eq!(bench.disks[0].image.promises(NodeId::FIRST), before);
}

#[test]
fn a_rejoin_drops_a_lone_tail_only_after_a_takeover_of_its_own_node() {
    for (node, is_kept) in [(NodeId::FIRST, true), (PARIS, false)] {
        let mut bench = two_nodes();
        bench.wait(100);
        bench.pass_only(|_, to, message| {
            to == Address::Replica(4)
                || !is_request(message, |request| matches!(request, Request::Update(..)))
        });
        let step = bench.next_step(P, 1);
        bench.submit(1, Operation::Update { channel: P, step });
        bench.wait_until(|bench| bench.record(4, P).tail.is_some());
        bench.kill(4);
        bench.silence_writers();
        bench.heal();
        (0..3).for_each(|_| _ = bench.writer_of(node).unwrap());
        bench.start(4, Condition::Unproven);
        bench.wait_until(|bench| bench.trusted().len() == 5);
        assert_eq!(bench.record(4, P).tail.is_some(), is_kept);
    }
}

/// Replica 0 misses an update of `P`, is shown its secret, and gets no answer to its look. Returns whether it votes on
/// a freeze of `A`, and of `P`.
fn votes_under_suspicion(bench: &mut Bench) -> [bool; 2] {
    bench.connect_only(&[1, 2, 3, 4]);
    let step = bench.next_step(P, 0);
    let (number, secret) = bench.save(1, P, step).unwrap().secret.unwrap();
    let proof = Proof::Secret { channel: P, revocation: channel::Revocation { number, secret } };
    assert!(matches!(answer_to(bench, PARIS, Request::Prove(vec![proof])), Some(Answer::Behind)));
    let votes = [A, P].map(|channel| {
        let (have, intent) = (Have::of(&Channel::empty(channel)), CloseKind::Ordered.within(6));
        let seal = Request::Seal { have, ballot: Ballot::default().next(1), intent };
        !matches!(answer_to(bench, channel.node, seal), Some(Answer::Behind))
    });
    bench.heal();
    bench.wait(1000);
    votes
}

#[test]
fn a_node_whose_suspicion_came_to_nothing_holds_only_its_own_closes_for_a_while() {
    let mut bench = two_nodes();
    assert_eq!(votes_under_suspicion(&mut bench), [false, false]);
    assert_eq!(votes_under_suspicion(&mut bench), [true, false]);
    bench.idle(std::time::Duration::from_secs(10));
    assert_eq!(votes_under_suspicion(&mut bench), [false, false]);
}

#[test]
fn after_images_of_different_ages_a_true_proof_holds_every_nodes_closes() {
    let revoke = |bench: &mut Bench| {
        let step = bench.next_step(P, 0);
        let (number, secret) = bench.save(1, P, step).unwrap().secret.unwrap();
        bench.wait(500);
        Request::Prove(vec![Proof::Secret { channel: P, revocation: channel::Revocation { number, secret } }])
    };
    let show = |bench: &mut Bench, proof: Request| {
        let message = Message { id: 0, head: Head { node: Some(PARIS), ..HEAD }, body: Body::Request(proof) };
        for replica in bench.replicas.iter_mut().flatten() {
            replica.receive(bench.now, Address::Client(1), message.clone());
        }
    };
    let mut bench = two_nodes();
    bench.wait(500);
    let mut images = bench.disks.clone();
    let in_newer_images = revoke(&mut bench);
    images[3..].clone_from_slice(&bench.disks[3..]);
    let lost = revoke(&mut bench);
    bench.advance(0, A, 0);
    bench.silence_writers();
    replicas().zip(images).for_each(|(index, image)| bench.restore(index, image));
    show(&mut bench, in_newer_images);
    bench.wait_until(|bench| bench.trusted().len() == 5);
    let unaware = bench.writer_of(NodeId::FIRST).unwrap();
    bench.wait(500);

    bench.pass_only(|_, _, message| {
        !is_request(message, |request| matches!(request, Request::Look { have, .. } if have.summary.id == P))
    });
    show(&mut bench, lost);
    assert_eq!(bench.close(unaware, A).ok(), None, "it froze at a revoked commitment");
}

#[test]
fn one_nodes_proof_of_a_loss_stops_every_node_and_shows_the_others_no_channel() {
    let mut bench = two_nodes();
    bench.wait(500);
    let images = bench.disks.clone();
    (0..3).for_each(|_| bench.advance(1, P, 0));
    replicas().zip(images).for_each(|(index, image)| bench.restore(index, image));
    bench.wait_until(|bench| {
        replicas().all(|index| bench.status(index).recovery.behind == Some(P.to_string()))
    });
    bench.wait(300);
    assert_eq!(bench.close(0, A), Err(Refusal::ClusterBehind.into()));
    for request in [Request::Ping, Request::Status] {
        assert!(!format!("{:?}", answer_to(&mut bench, A.node, request).unwrap()).contains(&P.to_string()));
    }
}
