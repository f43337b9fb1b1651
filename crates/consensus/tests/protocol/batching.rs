use channel::ChannelName;

use crate::bench::prelude::*;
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
fn only_a_writer_with_much_in_flight_pauses_between_packets_and_only_briefly() {
    let mut bench = Bench::new();
    let pauses = (100..1100).map(ChannelName::of_first_node).map(|channel| {
        bench.submit(0, Operation::Update { channel, step: Default::default() });
        bench.writers[0].pause_after_send().as_micros()
    });
    let pauses: Vec<_> = pauses.collect();
    assert_eq!(pauses[..10], [0; 10]);
    assert!((200..=500).contains(&pauses[100]) && pauses[999] == 1000, "{pauses:?}");
}
