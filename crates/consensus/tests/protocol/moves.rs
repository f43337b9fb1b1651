//! When peers give a slot to a successor. The successor is mostly only its claims here, and the simulator runs real ones.

use std::time::Duration;

use crate::{
    bench::{A, Bench, HEAD, prelude::*},
    bucket::Bucket,
    disks::{lose_rows, set_disk},
    values::{copies_values_between_replicas, damage, held, is_put, put},
};

struct Scene {
    bench: Bench,
    successors: Vec<(u8, Claim)>,
    fitness: [Fitness; 5],
}

fn placement(generation: u64, address: &str) -> Placement {
    Placement { generation, address: address.to_owned() }
}

impl Scene {
    fn new() -> Self {
        let fitness = [Fitness { is_ready: true, ..Fitness::default() }; 5];
        let mut scene = Self { bench: Bench::new(), successors: Vec::new(), fitness };
        scene.pass(3000);
        scene
    }

    fn replica(&mut self, index: u8) -> &mut Replica {
        self.bench.replicas[usize::from(index)].as_mut().unwrap()
    }

    fn claim(&mut self, slot: u8, generation: u64) {
        let placement = placement(generation, "new:1");
        self.successors.push((slot, Claim { placement, seeks_votes: true, ..Claim::default() }));
    }

    fn hang(&mut self, slot: usize) {
        set_disk(&mut self.bench, slot, &DiskStatus { is_hung: true, ..DiskStatus::default() });
        self.fitness[slot].is_ready = false;
    }

    /// Its store is emptied, and never rebuilt.
    fn lose(&mut self, slot: u8) {
        self.bench.pass_only(|_, _, message| !matches!(message.body, Body::Request(Request::Fetch(_))));
        self.bench.restore(slot, Default::default());
        self.fitness[usize::from(slot)].is_ready = false;
    }

    /// Whether replica 1 answers a successor of replica 0. It may never change its store for one.
    fn heeds(&mut self, request: Request) -> bool {
        let (now, from) = (self.bench.now, Address::Client(77));
        let head = Head { vector: Vector([Incarnation { counter: 9, random: 9 }; 5]), ..HEAD };
        self.replica(1).lend(now, 0, from, Message { id: 0, head, body: Body::Request(request) });
        let Effects { writes, now, after_flush } = self.replica(1).take_effects();
        assert!(writes.is_empty());
        !now.is_empty() || !after_flush.is_empty()
    }

    /// Returns the generations that any replica has then accepted.
    fn pass(&mut self, milliseconds: u64) -> [u64; 5] {
        let (end, mut roster) = (self.bench.now + Duration::from_millis(milliseconds), Roster::default());
        while self.bench.now < end {
            let now = self.bench.now;
            for (replica, fitness) in self.bench.replicas.iter_mut().zip(self.fitness) {
                let Some(replica) = replica else { continue };
                self.successors
                    .iter()
                    .for_each(|(slot, claim)| replica.hear_claim(now, *slot, claim.clone()));
                replica.review_moves(now, fitness);
            }
            self.bench.idle(REVIEW_MOVES_EVERY);
        }
        self.bench.replicas.iter().flatten().for_each(|replica| _ = roster.merge(replica.roster()));
        std::array::from_fn(|slot| roster.placement(slot as u8).generation)
    }

    fn hold_votes_back(&mut self) {
        self.bench.pass_only(|_, _, message| vote_in(message).is_none());
    }
}

fn vote_in(message: &Message) -> Option<&Successor> {
    let Body::Answer(Answer::Stance(stance)) = &message.body else { return None };
    stance.vote.as_ref().map(|(_, successor)| successor)
}

#[test]
fn a_replica_keeps_its_slot_while_any_peer_hears_it_and_through_a_restart() {
    let mut scene = Scene::new();
    scene.claim(0, 1);
    assert_eq!(scene.pass(5000), [0; 5]);
    let is_apart = |one, other| one == Address::Replica(0) && matches!(other, Address::Replica(1..4));
    scene.bench.pass_only(move |from, to, _| !is_apart(from, to) && !is_apart(to, from));
    assert_eq!(scene.pass(5000), [0; 5]);
    scene.bench.heal();
    scene.pass(500);
    scene.bench.kill(0);
    assert_eq!(scene.pass(1500), [0; 5]);
    assert_eq!(scene.pass(1000), [1, 0, 0, 0, 0]);
}

#[test]
fn two_votes_accept_nobody() {
    let mut scene = Scene::new();
    scene.bench.kill(0);
    scene.claim(0, 1);
    let is_of_first_pair = |address| matches!(address, Address::Replica(1 | 2));
    scene.bench.pass_only(move |from, to, message| {
        vote_in(message).is_none() || is_of_first_pair(from) == is_of_first_pair(to)
    });
    assert_eq!(scene.pass(8000), [0; 5]);
    scene.bench.heal();
    assert_eq!(scene.pass(8000), [1, 0, 0, 0, 0]);
}

#[test]
fn two_trusted_peers_accept_nobody_even_beside_a_doubted_one() {
    let mut scene = Scene::new();
    scene.bench.kill(0);
    scene.bench.kill(1);
    scene.bench.start(2, Condition::Unproven);
    scene.claim(0, 1);
    assert_eq!(scene.pass(8000), [0; 5]);
}

#[test]
fn no_slot_moves_while_another_is_being_rebuilt() {
    let mut scene = Scene::new();
    scene.bench.pass_only(|_, _, message| !matches!(message.body, Body::Request(Request::Fetch(_))));
    scene.bench.restore(1, Default::default());
    scene.bench.kill(0);
    scene.claim(0, 1);
    assert_eq!(scene.pass(5000), [0; 5]);
    scene.bench.heal();
    assert_eq!(scene.pass(5000), [1, 0, 0, 0, 0]);
}

#[test]
fn a_drain_waits_for_the_other_four_and_drains_come_one_at_a_time() {
    let mut scene = Scene::new();
    scene.fitness[4].is_ready = false;
    for slot in 0..3 {
        scene.fitness[usize::from(slot)].is_draining = true;
        scene.claim(slot, 1);
    }
    assert_eq!(scene.pass(5000), [0; 5]);
    scene.fitness[4].is_ready = true;
    assert_eq!(scene.pass(10_000), [1, 0, 0, 0, 0]);
    assert_eq!(scene.replica(0).tenancy(), Tenancy::Superseded);
    assert_eq!(scene.replica(4).roster().placement(0).generation, 1);
    assert_eq!(scene.bench.status(4).live_peers, [1, 2, 3]);
}

#[test]
fn only_the_incumbent_ends_its_drain() {
    let mut scene = Scene::new();
    scene.fitness[0].is_draining = true;
    scene.claim(0, 1);
    scene.bench.pass_only(|_, to, message| to != Address::Replica(0) || vote_in(message).is_none());
    assert_eq!(scene.pass(5000), [0; 5]);
}

#[test]
fn a_vote_is_not_counted_late_and_binds_for_longer_than_it_counts() {
    let mut scene = Scene::new();
    scene.hold_votes_back();
    scene.bench.kill(0);
    scene.claim(0, 2);
    scene.pass(3000);
    scene.claim(0, 1);
    scene.pass(1500);
    let votes = Vec::from_iter(scene.bench.held.iter().filter_map(|(.., message)| vote_in(message)));
    assert!(!votes.is_empty() && votes.iter().all(|vote| vote.placement.generation == 2));
    scene.bench.heal();
    scene.bench.deliver_held();
    assert_eq!(scene.pass(1000), [1, 0, 0, 0, 0]);
}

#[test]
fn a_slot_cannot_run_out_of_generations() {
    let mut scene = Scene::new();
    scene.bench.kill(0);
    scene.claim(0, u64::MAX);
    scene.claim(0, MAX_GENERATION_STEP + 1);
    assert_eq!(scene.pass(5000), [0; 5]);
    scene.claim(0, MAX_GENERATION_STEP);
    assert_eq!(scene.pass(1000)[0], MAX_GENERATION_STEP);
}

#[test]
fn an_old_store_seeks_no_votes_and_the_operator_admits_only_what_was_named() {
    let mut scene = Scene::new();
    let (now, own) = (scene.bench.now, placement(1, "new:1"));
    scene.replica(0).take_place(own.clone(), Roster::default());
    let Greeting { roster, claim } = scene.replica(0).greeting(now);
    scene.replica(1).hear_roster(now, roster);
    assert!(claim.as_ref().is_some_and(|claim| !claim.seeks_votes));
    scene.successors.push((0, claim.unwrap()));
    scene.replica(0).admit(now, placement(1, "other:1"));
    assert_eq!(scene.pass(5000), [0; 5]);
    let now = scene.bench.now;
    scene.replica(0).admit(now, own);
    assert_eq!(scene.pass(1000), [1, 0, 0, 0, 0]);
    let roster = scene.replica(1).roster();
    let rivals = [placement(1, "a:1"), placement(1, "z:1"), Placement::default()];
    assert_eq!(rivals.map(|rival| roster.tenancy(0, &rival)), [Tenancy::Superseded; 3]);
}

#[test]
fn a_client_can_pass_a_generation_on_and_cannot_make_one_up() {
    let mut scene = Scene::new();
    let successor = Successor { slot: 1, placement: placement(1, "new:1") };
    let (mut roster, now) = (Roster::default().with(successor, scene.bench.signer()), scene.bench.now);
    roster.0[0] = roster.0[1].clone();
    scene.replica(0).hear_roster(now, roster);
    assert_eq!(scene.pass(100), [0, 1, 0, 0, 0]);
}

#[test]
fn a_replica_whose_disk_has_long_hung_gives_up_its_slot() {
    let mut scene = Scene::new();
    scene.claim(0, 1);
    for _ in 0..2 {
        set_disk(&mut scene.bench, 0, &DiskStatus::default());
        scene.pass(200);
        scene.hang(0);
        assert_eq!(scene.pass(9000), [0; 5]);
    }
    assert_eq!(scene.pass(3000), [1, 0, 0, 0, 0]);
}

#[test]
fn a_store_that_is_never_rebuilt_gives_way_beside_a_dead_replica() {
    let mut scene = Scene::new();
    scene.lose(0);
    scene.fitness[0].is_draining = true;
    scene.bench.kill(2);
    scene.pass(3000);
    scene.claim(0, 1);
    scene.claim(2, 1);
    assert_eq!(scene.pass(1000), [1, 0, 0, 0, 0]);
}

#[test]
fn two_replicas_that_run_and_cannot_vote_are_drained() {
    for ail in [|scene, slot| Scene::hang(scene, slot), |scene, slot| Scene::lose(scene, slot as u8)]
        as [fn(&mut Scene, usize); 2]
    {
        let mut scene = Scene::new();
        for slot in [0, 2] {
            ail(&mut scene, slot);
            scene.fitness[slot].is_draining = true;
        }
        scene.pass(3000);
        scene.claim(0, 1);
        assert_eq!(scene.pass(3000), [1, 0, 0, 0, 0]);
    }
}

#[test]
fn no_replica_is_drained_beside_one_that_serves_worse() {
    let beside: [fn(&mut Scene); 3] = [
        |scene| scene.bench.kill(2),
        |scene| scene.hang(2),
        |scene| {
            scene.hang(0);
            scene.lose(2);
        },
    ];
    for ail in beside {
        let mut scene = Scene::new();
        scene.fitness[0] = Fitness { is_draining: true, ..Fitness::default() };
        ail(&mut scene);
        scene.pass(3000);
        scene.claim(0, 1);
        assert_eq!(scene.pass(20_000), [0; 5]);
    }
}

#[test]
fn a_successor_that_is_still_copying_replaces_only_a_silent_replica() {
    let mut scene = Scene::new();
    scene.fitness[0].is_draining = true;
    scene.claim(0, 1);
    scene.successors[0].1.is_copying = true;
    assert_eq!(scene.pass(5000), [0; 5]);
    scene.bench.kill(0);
    assert_eq!(scene.pass(3000), [1, 0, 0, 0, 0]);
}

#[test]
fn a_successor_that_awaits_a_drain_replaces_no_silent_replica() {
    let mut scene = Scene::new();
    scene.claim(0, 1);
    scene.successors[0].1.awaits_drain = true;
    scene.bench.kill(0);
    assert_eq!(scene.pass(8000), [0; 5]);
    scene.fitness[0].is_draining = true;
    scene.bench.start(0, Condition::Witnessed);
    assert_eq!(scene.pass(5000), [1, 0, 0, 0, 0]);
}

#[test]
fn a_successor_may_only_read_and_only_while_its_incumbent_drains() {
    let mut scene = Scene::new();
    scene.claim(0, 1);
    scene.successors[0].1.is_copying = true;
    scene.pass(1000);
    assert!(!scene.heeds(Request::Changes(Cursor::default())));
    scene.fitness[0].is_draining = true;
    scene.pass(1000);
    assert!(scene.heeds(Request::Changes(Cursor::default())) && scene.heeds(Request::Ping));
    assert!(!scene.heeds(Request::Promise(Epoch::default().next(0))));
}

#[test]
fn a_successor_with_a_full_disk_seeks_no_votes() {
    let mut scene = Scene::new();
    scene.bench.restore(0, Default::default());
    scene.replica(0).take_place(placement(1, "new:1"), Roster::default());
    for is_full in [false, true] {
        set_disk(&mut scene.bench, 0, &DiskStatus { is_full, ..DiskStatus::default() });
        let now = scene.bench.now;
        assert_eq!(scene.replica(0).greeting(now).claim.unwrap().seeks_votes, !is_full);
    }
}

#[test]
fn a_successor_is_lent_every_nodes_values_under_their_own_names() {
    let mut scene = Scene::new();
    let node = channel::NodeId(0x9a);
    let writer = scene.bench.writer_of(node).unwrap();
    put(&mut scene.bench, writer, 1, b"theirs").unwrap();
    put(&mut scene.bench, 0, 1, b"the first node's").unwrap();
    scene.fitness[0].is_draining = true;
    scene.claim(0, 1);
    scene.successors[0].1.is_copying = true;
    scene.pass(1000);
    let (now, from) = (scene.bench.now, Address::Client(77));
    let body = Body::Request(Request::FetchValues(vec![ValueName::from(ValueId(1)).within(node)]));
    scene.bench.pass_only(move |_, to, _| to != from);
    scene.replica(1).lend(now, 0, from, Message { id: 0, head: HEAD, body });
    scene.bench.deliver();
    let Body::Answer(Answer::Copies { values, .. }) = &scene.bench.held[0].2.body else { panic!("no copy") };
    assert_eq!(&*values[0].bytes, b"theirs");
}

const LINK: Address = Address::Client(77);

/// Drains replica 0, and returns its successor's machine once that says that it has copied, within 20 s.
fn drain_for_a_real_successor(scene: &mut Scene, half_way: impl Fn(&mut Bench)) -> Option<Bench> {
    scene.fitness[0].is_draining = true;
    scene.claim(0, 1);
    scene.successors[0].1.is_copying = true;

    let mut host = Bench::empty();
    (1..5).for_each(|replica| host.kill(replica));
    host.pass_only(|_, _, _| false);
    host.replicas[0].as_mut().unwrap().take_place(placement(1, "new:1"), Roster::default());
    for turn in 0..200 {
        if turn == 100 {
            half_way(&mut scene.bench);
        }
        scene.pass(100);
        host.idle(REVIEW_MOVES_EVERY);
        host.replicas[0].as_mut().unwrap().review_moves(host.now, Fitness::default());
        let now = scene.bench.now;
        for (_, to, message) in host.held.drain(..) {
            let Address::Replica(peer) = to else { continue };
            scene.replica(peer).lend(now, 0, LINK, message);
        }
        scene.bench.deliver();
        for (from, _, message) in scene.bench.held.drain(..).filter(|(_, to, _)| *to == LINK) {
            host.hand_over(from, Address::Replica(0), message);
        }
        host.deliver();
        if !host.replicas[0].as_ref().unwrap().greeting(host.now).claim.unwrap().is_copying {
            return Some(host);
        }
    }
    None
}

/// Drains replica 0 while 1 and 2 lack a value, and returns what the successor holds of it once it says that it has copied.
fn copied_beside_two_that_lack_a_value(damaged: &[usize]) -> Option<Vec<u8>> {
    let mut scene = Scene::new();
    scene.bench.pass_only(|from, to, message| {
        !copies_values_between_replicas(from, message)
            && (!is_put(message) || !matches!(to, Address::Replica(1 | 2)))
    });
    put(&mut scene.bench, 0, 1, b"saved").unwrap();
    scene.bench.silence_writers();
    let is_copy = |request: &Request| matches!(request, Request::FetchValues(_) | Request::InspectValues(_));
    let asks_for_copy = move |message: &Message| matches!(&message.body, Body::Request(it) if is_copy(it));
    scene.bench.pass_only(move |_, to, message| to != LINK && !asks_for_copy(message));
    damage(&mut scene.bench, damaged, 1);
    // Only half way may the damaged ones mend from the incumbent.
    let host = drain_for_a_real_successor(&mut scene, |bench| {
        bench.pass_only(move |from, to, message| {
            to != LINK && !(asks_for_copy(message) && matches!(from, Address::Replica(1 | 2)))
        })
    });
    held(&host.expect("it never copied"), 0, 1).map(<[u8]>::to_vec)
}

#[test]
fn a_successor_has_not_copied_while_it_is_level_with_only_two_peers() {
    assert_eq!(copied_beside_two_that_lack_a_value(&[]), Some(b"saved".to_vec()));
}

#[test]
fn a_successor_has_not_copied_while_no_peer_can_read_a_value() {
    assert_eq!(copied_beside_two_that_lack_a_value(&[3, 4]), Some(b"saved".to_vec()));
}

#[test]
fn a_successor_has_not_copied_while_only_the_incumbent_has_some_history() {
    for (damaged, has_copied) in [(1..3, true), (1..5, false)] {
        let mut scene = Scene::new();
        (0..5).for_each(|_| scene.bench.advance(0, A, 2));
        scene.bench.wait(200);
        scene.bench.silence_writers();
        damaged.for_each(|index| lose_rows(&mut scene.bench, index, 2..4));
        // Full disks mend nothing from the incumbent.
        let mends = |message: &Message| matches!(message.body, Body::Answer(Answer::Rows(_)));
        scene.bench.pass_only(move |_, to, message| to != LINK && !mends(message));
        assert_eq!(drain_for_a_real_successor(&mut scene, |_| {}).is_some(), has_copied);
    }
}

#[test]
fn two_machines_that_reboot_once_a_successor_is_accepted_need_no_word() {
    for is_accepted in [false, true] {
        let mut scene = Scene::new();
        scene.bench.kill(0);
        is_accepted.then(|| scene.claim(0, 1));
        assert_eq!(scene.pass(4000)[0], u64::from(is_accepted));
        [2, 3].into_iter().for_each(|index| scene.bench.start(index, Condition::Unproven));
        scene.bench.restore(0, Default::default());
        let roster = scene.replica(1).roster().clone();
        scene.replica(0).take_place(roster.placement(0).clone(), roster);
        scene.bench.wait(3000);
        assert_eq!(scene.bench.trusted().len(), if is_accepted { 5 } else { 2 });
    }
}

#[test]
fn two_machines_that_reboot_once_a_drains_successor_is_accepted_need_no_word() {
    let mut scene = Scene::new();
    scene.fitness[0].is_draining = true;
    scene.claim(0, 1);
    assert_eq!(scene.pass(10_000)[0], 1);
    assert!((1..5).all(|peer| scene.replica(peer).roster().placement(0).generation == 1));
    [2, 3].into_iter().for_each(|index| scene.bench.start(index, Condition::Unproven));
    scene.bench.restore(0, Default::default());
    let roster = scene.replica(1).roster().clone();
    scene.replica(0).take_place(roster.placement(0).clone(), roster);
    scene.bench.wait(3000);
    let trusted = scene.bench.trusted().len();
    open_bug::expect_failure!("drain-and-two-reboots-need-replace", trusted, right: 5, today: 2);
}

/// The peers' shells still talk to it for a moment, and the vector reaches it before the roster does.
#[test]
fn an_incumbent_that_wakes_just_after_the_acceptance_takes_no_life_that_would_need_the_word() {
    let mut scene = Scene::new();
    let paused = scene.bench.replicas[0].take();
    scene.claim(0, 1);
    assert_eq!(scene.pass(4000)[0], 1);
    scene.bench.replicas[0] = paused;
    scene.bench.wait(100);
    assert_eq!(scene.replica(0).tenancy(), Tenancy::Superseded);
    scene.bench.wait(1000);
    [2, 3].into_iter().for_each(|index| scene.bench.start(index, Condition::Unproven));
    scene.bench.restore(0, Default::default());
    let roster = scene.replica(1).roster().clone();
    scene.replica(0).take_place(roster.placement(0).clone(), roster);
    scene.bench.wait(3000);
    assert_eq!(scene.bench.trusted().len(), 5);
}

#[test]
fn a_replica_whose_life_is_vacated_for_no_successor_rejoins() {
    let mut scene = Scene::new();
    let mut vector = scene.bench.disks[1].image.meta.vector;
    vector.0[0] = vector.of(0).vacated();
    let head = Head { vector, birth: scene.bench.disks[1].image.meta.birth, ..HEAD };
    let ping = Message { id: 0, head, body: Body::Request(Request::Ping) };
    scene.bench.hand_over(Address::Replica(1), Address::Replica(0), ping);
    scene.bench.wait(100);
    assert_eq!(scene.bench.trusted(), [1, 2, 3, 4]);
    scene.bench.wait(500);
    assert_eq!(scene.bench.trusted().len(), 5);
}

#[test]
fn no_replica_is_drained_that_the_node_needs_for_its_majority() {
    let mut scene = Scene::new();
    let is_walled = |one, other| matches!((one, other), (Address::Client(_), Address::Replica(3 | 4)));
    scene.bench.pass_only(move |from, to, _| !is_walled(from, to) && !is_walled(to, from));
    scene.pass(60_000);
    scene.bench.advance(0, A, 1);
    scene.fitness[0].is_draining = true;
    scene.claim(0, 1);
    let generation = scene.pass(10_000)[0];
    open_bug::expect_failure!("pool-moves-a-cell-out-of-reach", generation, right: 0, today: 1);
}

/// Replaces replica 0 beside a bucket. Also returns its old machine, which is stopped and reaches no peer.
fn replace_one_that_marks() -> (Bench, Bench) {
    let mut scene = Scene::new();
    scene.bench.bucket = Some(Bucket::default());
    replicas().for_each(|index| scene.bench.start(index, Condition::Witnessed));
    scene.pass(3000);
    scene.bench.kill(0);
    let mut old = Bench::empty();
    replicas().for_each(|index| old.kill(index));
    old.disks[0] = scene.bench.disks[0].clone();

    scene.claim(0, 1);
    assert_eq!(scene.pass(4000)[0], 1);
    scene.bench.restore(0, Default::default());
    let roster = scene.replica(1).roster().clone();
    scene.replica(0).take_place(roster.placement(0).clone(), roster);
    scene.bench.wait(5000);
    assert_eq!(scene.bench.trusted().len(), 5);
    old.now = scene.bench.now;
    (scene.bench, old)
}

fn marks_in(bench: &Bench) -> Vec<Vec<u8>> {
    bench.bucket.as_ref().unwrap().objects.values().cloned().collect()
}

#[test]
fn a_replaced_replica_that_starts_again_leaves_its_successors_mark() {
    let (cluster, mut old) = replace_one_that_marks();
    old.bucket = cluster.bucket.clone();
    old.start(0, Condition::Witnessed);
    old.wait(2000);
    let is_kept = marks_in(&old) == marks_in(&cluster);
    open_bug::expect_failure!("replaced-replica-overwrites-a-mark", u8::from(is_kept), right: 1, today: 0);
}

#[test]
fn a_successor_marks_beside_a_replaced_replica_that_is_cut_off() {
    let is_shut_out = |phase_ms, has_rival| {
        let (mut cluster, mut old) = replace_one_that_marks();
        cluster.wait(phase_ms);
        old.bucket = cluster.bucket.clone();
        if has_rival {
            old.start(0, Condition::Witnessed);
        }
        let mut has_marked = false;
        for turn in 0..1500 {
            old.bucket = cluster.bucket.take();
            old.wait(10);
            cluster.bucket = old.bucket.clone();
            cluster.wait(10);
            has_marked |= turn >= 500 && marks_in(&cluster)[0] != marks_in(&old)[0];
        }
        !has_marked
    };
    assert!(!is_shut_out(100, false));
    let is_ever_shut_out = [100, 350, 600, 850].into_iter().any(|phase_ms| is_shut_out(phase_ms, true));
    open_bug::expect_failure!("cut-off-replica-keeps-the-mark", u8::from(is_ever_shut_out), right: 0, today: 1);
}
