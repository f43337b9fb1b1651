//! When peers give a slot to a successor. The successor is only its claims here, and the simulator runs real ones.

use std::time::Duration;

use crate::{
    bench::{Bench, prelude::*},
    disks::set_disk,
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
        let fitness = [Fitness { is_ready: true, is_draining: false }; 5];
        let mut scene = Self { bench: Bench::new(), successors: Vec::new(), fitness };
        scene.pass(3000);
        scene
    }

    fn replica(&mut self, index: u8) -> &mut Replica {
        self.bench.replicas[usize::from(index)].as_mut().unwrap()
    }

    fn claim(&mut self, slot: u8, generation: u64) {
        self.successors.push((slot, Claim { placement: placement(generation, "new:1"), seeks_votes: true }));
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
    set_disk(&mut scene.bench, 0, &DiskStatus { is_hung: true, ..DiskStatus::default() });
    scene.fitness[0].is_ready = false;
    scene.claim(0, 1);
    open_bug::expect_failure!("hung-host-is-never-replaced", scene.pass(120_000)[0], right: 1, today: 0);
}

#[test]
fn a_store_that_is_never_rebuilt_holds_up_neither_its_own_drain_nor_a_repair() {
    let mut scene = Scene::new();
    scene.bench.pass_only(|_, _, message| !matches!(message.body, Body::Request(Request::Fetch(_))));
    scene.bench.restore(0, Default::default());
    scene.fitness[0] = Fitness { is_ready: false, is_draining: true };
    scene.bench.kill(2);
    scene.pass(3000);
    scene.claim(0, 1);
    scene.claim(2, 1);
    let moves: u64 = scene.pass(60_000).iter().sum();
    open_bug::expect_failure!("move-to-a-full-disk", moves, right: 1.., today: 0);
}

#[test]
fn two_replicas_that_run_and_cannot_vote_are_drained() {
    let mut scene = Scene::new();
    for slot in [0, 2] {
        set_disk(&mut scene.bench, slot, &DiskStatus { is_hung: true, ..DiskStatus::default() });
        scene.fitness[slot] = Fitness { is_ready: false, is_draining: true };
    }
    scene.pass(3000);
    scene.claim(0, 1);
    open_bug::expect_failure!("two-failed-replicas-stay", scene.pass(60_000)[0], right: 1, today: 0);
}
