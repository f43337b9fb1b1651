//! A siege for each call of a Bitcoin node, and each way in which it can fail.

use quorumwatch_sim::besiege_failing_node;

#[test]
fn one_failing_node_costs_nothing() {
    let seeds = 0..claims::CallFault::all().len() as u64;
    let failed = seeds.filter_map(|seed| Some((seed, besiege_failing_node(seed, false).violation?)));
    assert_eq!(Vec::from_iter(failed), []);
}
