use channel::ChannelId;
use quorumwatch_quorum::*;

use crate::bench::*;

/// Saves a revocation of channel `A`, and says whether that took a tick of the clock.
fn a_revocation_waits(bench: &mut Bench) -> bool {
    let state = bench.peers[&A].state();
    let (facts, before) = (vec![Fact::Revocation(state.revocation_of(state.number() - 1))], bench.now);
    bench.run(0, Operation::Facts { channel: A, facts }).unwrap();
    bench.now > before
}

#[test]
fn a_fact_waits_for_company_only_amid_many_updates() {
    let mut bench = Bench::new();
    bench.advance(0, A, 1);
    assert!(!a_revocation_waits(&mut bench));
    (0..100).for_each(|_| bench.advance(0, A, 1));
    assert!(a_revocation_waits(&mut bench));
    bench.advance(0, A, 1);
    bench.wait(10);
    assert!(!a_revocation_waits(&mut bench));
}

#[test]
fn only_a_writer_with_much_in_flight_holds_its_messages_and_only_a_few() {
    let mut bench = Bench::new();
    let ids = (100..200).map(ChannelId);
    ids.clone().for_each(|id| bench.open(id));
    let mut updates_in_packets = vec![0];
    for channel in ids {
        let step = bench.next_step(channel, 1);
        bench.submit(0, Operation::Update { channel, step });
        *updates_in_packets.last_mut().unwrap() += 1;
        if !bench.writers[0].sends_can_wait() {
            bench.writers[0].take_sends();
            updates_in_packets.push(0);
        }
    }
    assert_eq!(updates_in_packets[..10], [1; 10]);
    assert!((8..=12).contains(updates_in_packets.iter().max().unwrap()), "{updates_in_packets:?}");
}
