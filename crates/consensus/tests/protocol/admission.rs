//! Limits refuse new updates, and touch nothing that may be saved.

use std::sync::Arc;

use channel::{ChannelName, Commitment, Direction, Side, Step};
use counterparty::{Peer, Routed};
use policy::{Limits, Node, OverLimit, Undefended};

use crate::bench::prelude::*;
use crate::bench::{A, B, Bench, is_request};

const NEW: ChannelName = ChannelName::of_first_node(0xc);

/// Every commitment of the scripted peer pays more than this allows.
fn strict() -> Limits {
    Limits { max_feerate_sat_vb: 1, max_dust_sat: 0, ..Limits::default() }
}

fn lax() -> Limits {
    Limits { max_dust_sat: u64::MAX, max_fee_percent: 100, ..Limits::default() }
}

impl Bench {
    pub fn tell(&mut self, replicas: &[usize], tell: impl Fn(&mut Replica)) {
        replicas.iter().for_each(|index| tell(self.replicas[*index].as_mut().unwrap()));
        self.wait(100);
    }

    fn limit_all(&mut self, limits: Limits) {
        self.tell(&[0, 1, 2, 3, 4], |replica| replica.set_limits(limits));
    }

    /// A step to `A`'s next state with the holder's money going to the miner. The peer does not move on.
    fn with_fee(&self, fee_sat: u64, htlcs: usize) -> Step {
        let state = self.peers[&A].state().next(htlcs, 1000);
        let (point, usual) = (self.signer().commitment_point(A, state.number()), state.commitment());
        let to_holder_sat = usual.to_holder_sat + usual.fee_sat - fee_sat;
        let commitment = Commitment { fee_sat, to_holder_sat, ..usual };
        let mut step = state.step(point);
        step.holder = Some(state.sign(point, commitment.clone()));
        Arc::make_mut(step.counterparty.as_mut().unwrap()).commitment = commitment;
        step
    }

    #[track_caller]
    fn refusal(&mut self, writer: usize, id: ChannelName, step: Step) -> OverLimit {
        let stored = |bench: &Self| bench.disks.each_ref().map(|disk| disk.image.channels.get(&id).cloned());
        self.wait(20);
        let before = stored(self);
        let result = self.save(writer, id, step);
        self.wait(20);
        assert_eq!(stored(self), before, "a refusal changes nothing");
        let Err(Error::Refused(Refusal::OverLimit(why))) = result else { panic!("{result:?}") };
        why
    }
}

#[test]
fn a_fee_that_no_penalty_could_bring_back_is_refused_on_either_side() {
    let mut bench = Bench::new();
    let ruinous = bench.with_fee(240_501, 0);
    for step in [Step { holder: None, ..ruinous.clone() }, Step { counterparty: None, ..ruinous }] {
        assert_eq!(bench.refusal(0, A, step), OverLimit::Fee { fee_sat: 240_501, limit_sat: 240_500 });
    }
    // Padding raises the limit only up to a tenth of the funding.
    let padded = Step { holder: None, ..bench.with_fee(10_000_001, 966) };
    assert_eq!(bench.refusal(0, A, padded), OverLimit::Fee { fee_sat: 10_000_001, limit_sat: 10_000_000 });
    bench.save(0, A, bench.with_fee(240_500, 0)).unwrap();
}

#[test]
fn the_default_limits_let_an_honest_fee_spike_pass() {
    for (funding_sat, htlcs, sat_vb, dust_sat) in [
        (100_000, 0, 100, 1_000),
        (1_000_000, 5, 300, 50_000),
        (10_000_000, 30, 500, 100_000),
        (100_000_000, 966, 200, 0),
    ] {
        let fee_sat = channel::commitment_weight(htlcs).to_vbytes_ceil() * sat_vb + dust_sat;
        assert!(
            fee_sat <= Limits::default().fee_limit_sat(funding_sat, htlcs, Side::Holder, Node::TakesBack),
            "{funding_sat}"
        );
    }
    assert_eq!(Limits::default().fee_limit_sat(90_000, 966, Side::Holder, Node::TakesBack), 30_000);
}

#[test]
fn an_opening_needs_time_to_punish_in() {
    let mut bench = Bench::new();
    let opening = bench.opening(NEW);
    let with_delays = |theirs, ours| {
        let mut step = Step { holder: None, ..opening.clone() };
        let params = Arc::make_mut(step.open.as_mut().unwrap());
        (params.counterparty.to_self_delay, params.holder.to_self_delay) = (theirs, ours);
        step
    };
    assert_eq!(
        bench.refusal(0, NEW, with_delays(71, 144)),
        OverLimit::DelayTooShort { blocks: 71, least: 72 }
    );
    assert_eq!(
        bench.refusal(0, NEW, with_delays(72, 2017)),
        OverLimit::DelayTooLong { blocks: 2017, most: 2016 }
    );
    bench.save(0, NEW, with_delays(72, 2016)).unwrap();
}

#[test]
fn a_minority_neither_loosens_nor_tightens_a_limit_and_stores_nothing_that_is_refused() {
    let mut bench = Bench::new();
    bench.tell(&[0, 1], |replica| replica.set_limits(lax()));
    bench.tell(&[3, 4], |replica| replica.set_limits(strict()));
    bench.refusal(0, A, bench.with_fee(5_000_000, 0));
    bench.advance(0, A, 3);

    bench.connect_only(&[0, 1, 2]);
    bench.refusal(0, A, bench.with_fee(5_000_000, 0));
    assert_eq!(bench.close(0, A), Ok(1));
}

#[test]
fn a_minority_neither_loosens_nor_tightens_the_limits_of_an_opening() {
    let mut bench = Bench::new();
    let least = |min_counterparty_delay| Limits { min_counterparty_delay, ..Limits::default() };
    bench.tell(&[0, 1], |replica| replica.set_limits(least(1)));
    bench.tell(&[3, 4], |replica| replica.set_limits(least(1000)));
    let opening = bench.opening(NEW);
    let mut hasty = Step { holder: None, ..opening.clone() };
    Arc::make_mut(hasty.open.as_mut().unwrap()).counterparty.to_self_delay = 71;
    assert_eq!(bench.refusal(0, NEW, hasty), OverLimit::DelayTooShort { blocks: 71, least: 72 });

    bench.save(0, NEW, opening).unwrap();
    bench.wait(100);
    assert!(replicas().all(|index| bench.record(index, NEW).newest().is_some()));
}

#[test]
fn openings_over_a_limit_leave_at_most_1024_records_while_a_replica_is_away() {
    let mut bench = Bench::new();
    bench.connect_only(&[0, 1, 2, 3]);
    let before = bench.disks[0].image.channels.len();
    let refuse_all = |bench: &mut Bench, ids: std::ops::Range<u64>, refusal: Refusal| {
        for id in ids.map(ChannelName::of_first_node) {
            let mut hasty = Step { holder: None, ..bench.opening(id) };
            Arc::make_mut(hasty.open.as_mut().unwrap()).counterparty.to_self_delay = 71;
            assert_eq!(bench.save(0, id, hasty), Err(refusal.clone().into()), "{id}");
        }
    };
    let for_good = Refusal::OverLimit(OverLimit::DelayTooShort { blocks: 71, least: 72 });
    refuse_all(&mut bench, 1000..2024, for_good.clone());
    refuse_all(&mut bench, 2024..2040, Refusal::Overloaded);
    bench.open(NEW);
    bench.heal();
    bench.wait(5000);
    refuse_all(&mut bench, 2024..2040, for_good);
    bench.wait(1000);
    assert!(bench.disks.iter().all(|disk| disk.image.channels.len() == before + 1024 + 1));
}

#[test]
fn a_later_writer_saves_a_tail_again_under_any_limits() {
    let mut bench = Bench::new();
    bench.limit_all(lax());
    let costly = bench.with_fee(5_000_000, 0);
    bench.pass_only(|_, to, message| {
        let is_update = is_request(message, |request| matches!(request, Request::Update(..)));
        !is_request(message, |request| matches!(request, Request::Settle(_)))
            && (!is_update || matches!(to, Address::Replica(0..3)))
    });
    let saved = bench.save(0, A, costly.clone()).unwrap();
    assert!(saved.secret.is_some() && bench.record(2, A).tail.is_some() && bench.record(3, A).tail.is_none());

    // Only replica 2 is left to show that commitment 0 is revoked.
    bench.pass_only(|from, to, message| {
        from != Address::Client(0)
            && !matches!(to, Address::Replica(0..2))
            && !is_request(message, |request| matches!(request, Request::Changes(_)))
    });
    bench.limit_all(strict());
    let writer = bench.new_writer();
    bench.wait(100);
    assert_eq!(bench.record(2, A).saved_count(), 1, "it is still only a tail");
    assert_eq!(bench.save(writer, A, costly).unwrap().secret, saved.secret);
    assert_eq!(bench.close(writer, A), Ok(1));
}

#[test]
fn the_newest_step_gets_its_answer_again_from_a_replica_that_missed_it() {
    let mut bench = Bench::new();
    bench.limit_all(lax());
    let costly = bench.with_fee(5_000_000, 0);
    bench.pass_only(|_, to, message| {
        to != Address::Replica(0) && !is_request(message, |request| matches!(request, Request::Changes(_)))
            || is_request(message, |request| matches!(request, Request::Ping))
    });
    let saved = bench.save(0, A, costly.clone()).unwrap();
    bench.limit_all(strict());
    assert!(bench.record(0, A).tail.is_none());
    bench.heal();
    assert_eq!(bench.save(0, A, costly).unwrap().secret, saved.secret);
}

#[test]
fn a_channel_over_the_fee_limit_shrinks_and_closes() {
    let mut bench = Bench::new();
    bench.advance(0, A, 10);
    bench.limit_all(strict());
    let grown = bench.peers[&A].state().next(11, 1000).step(bench.signer().commitment_point(A, 2));
    assert!(matches!(bench.refusal(0, A, grown), OverLimit::Fee { .. }));
    [10, 4, 0].into_iter().for_each(|htlcs| bench.advance(0, A, htlcs));
    let closing = Some(Arc::new(bench.peers[&A].state().closing(bench.signer().sweep_script())));
    let closed = bench.run(0, Operation::Close { channel: A, within_blocks: 6, closing });
    assert!(matches!(closed, Ok(Reply::Frozen { signature: Some(_), .. })), "{closed:?}");
}

#[test]
fn a_full_history_takes_no_htlc_of_ours_and_few_of_theirs_even_after_every_restart() {
    let mut bench = Bench::new();
    let limits = Limits { max_past_htlcs: 20, ..Limits::default() };
    bench.limit_all(limits);
    let mut state = bench.peers[&A].state();
    let mut send = |bench: &mut Bench, writer, direction, count: u32| {
        let first = state.number() as u32 * 1000;
        let htlc = |payment| Routed { payment, direction, amount_sat: 1_000, expiry: 1_000 };
        let next = state.next_with(&Vec::from_iter((first..first + count).map(htlc)));
        let whole = next.step(bench.signer().commitment_point(A, next.number()));
        // A peer's HTLC reaches our commitment first, and ours theirs.
        if direction == Direction::Received {
            bench.save(writer, A, Step { holder: whole.holder.clone(), ..Step::default() })?;
        }
        bench.save(writer, A, whole).map(|_| state = next)
    };
    let full = Err(Refusal::Forward(Undefended::ChannelFull).into());
    [10, 0, 10].into_iter().for_each(|count| send(&mut bench, 0, Direction::Offered, count).unwrap());
    assert_eq!(send(&mut bench, 0, Direction::Offered, 1), full);

    bench.wait(100);
    let stored = borsh::to_vec(bench.record(0, A)).unwrap();
    assert_eq!(borsh::from_slice::<Channel>(&stored).unwrap().past_htlcs, 20);
    replicas().for_each(|index| bench.start(index, Condition::Witnessed));
    bench.limit_all(limits);
    let writer = bench.new_writer();
    assert_eq!(send(&mut bench, writer, Direction::Offered, 1), full);
    bench.advance(writer, B, 10);

    (0..4).for_each(|_| send(&mut bench, writer, Direction::Received, 483).unwrap());
    let over = Err(Refusal::from(OverLimit::PastHtlcs { most: 20 }).into());
    assert_eq!(send(&mut bench, writer, Direction::Received, 1), over);
    send(&mut bench, writer, Direction::Received, 0).unwrap();

    replicas().for_each(|index| bench.start(index, Condition::Witnessed));
    bench.wait(100);
    send(&mut bench, writer, Direction::Offered, 10).unwrap();
}

#[test]
fn the_default_history_limit_follows_the_free_disk_and_is_warned_of_at_half() {
    let mut bench = Bench::new();
    bench.disks.iter_mut().for_each(|disk| {
        let aged = Channel { past_htlcs: 20_000_000, ..Channel::clone(&disk.image.channels[&A]) };
        let saved =
            disk.image.channels.values().filter(|record| record.id != A).cloned().chain([aged.into()]);
        disk.image.channels = saved.map(|record| (record.id, record)).collect();
    });
    replicas().for_each(|index| bench.start(index, Condition::Witnessed));
    let writer = bench.new_writer();
    let offer = |bench: &mut Bench, room_mib: u64| {
        let disk =
            DiskStatus { available_bytes: room_mib << 20, total_bytes: 1 << 42, ..DiskStatus::default() };
        bench.tell(&[0, 1, 2, 3, 4], |replica| replica.set_disk(disk.clone(), &Gaps::default()));
        let htlc = Routed { payment: 1, direction: Direction::Offered, amount_sat: 1_000, expiry: 1_000 };
        let step = bench.peers[&A].state().next_with(&[htlc]).step(bench.signer().commitment_point(A, 1));
        (bench.status(0).history.fullest, bench.save(writer, A, step).map(drop))
    };
    let warned = Some((A.to_string(), 20_000_000));
    assert_eq!(
        offer(&mut bench, 640),
        (warned.clone(), Err(Refusal::Forward(Undefended::ChannelFull).into()))
    );
    assert_eq!(offer(&mut bench, 1_280), (warned, Ok(())));
    assert_eq!(offer(&mut bench, 64_000), (None, Ok(())));
}

#[test]
fn unfunded_channels_stop_only_more_of_the_counterpartys_and_only_on_a_majoritys_word() {
    let mut bench = Bench::new();
    let signer = bench.signers[0].clone();
    let inbound =
        |id| Peer::named(1, id, signer.basepoints(id), false).state().step(signer.commitment_point(id, 0));
    bench.tell(&[0, 1], |replica| replica.set_unfunded([(A.node, 10_000)].into()));
    bench.save(0, ChannelName::of_first_node(1), inbound(ChannelName::of_first_node(1))).unwrap();
    bench.tell(&[2], |replica| replica.set_unfunded([(A.node, 10_000)].into()));
    assert_eq!(bench.refusal(0, NEW, inbound(NEW)), OverLimit::UnfundedChannels { most: 10_000 });
    bench.open(ChannelName::of_first_node(2));
    bench.advance(0, A, 1);
}

#[test]
fn a_misfunded_channel_stops_on_a_majoritys_word() {
    let mut bench = Bench::new();
    bench.tell(&[0, 1], |replica| replica.flag_misfunded(A));
    bench.advance(0, A, 0);
    bench.tell(&[4], |replica| replica.flag_misfunded(A));
    let step = bench.next_step(A, 0);
    assert_eq!(bench.refusal(0, A, step), OverLimit::Misfunded);
    bench.advance(0, B, 0);
    assert_eq!(bench.close(0, A), Ok(1));
}

#[test]
fn nor_does_one_replica_stop_a_channel_where_a_new_writer_hears_only_three() {
    let mut bench = Bench::new();
    bench.tell(&[4], |replica| replica.flag_misfunded(A));
    (0..2).for_each(|replica| bench.kill(replica));
    let writer = bench.new_writer();
    bench.wait(200);
    bench.advance(writer, A, 0);
}
