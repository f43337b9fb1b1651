# A cheater could hold up the penalty on an HTLC for over 3 blocks, with a pin that cost little to outbid

- State: fixed
- Harm: late penalty
- Found by: the simulator's sieges, once a loosened check was restored
- Test: `a_pin_on_a_revoked_htlc_is_outbid_once_a_block_has_passed_it_over` in `crates/claims/tests/chain/mempool.rs`, and `pins_on_revoked_htlcs_cost_under_a_hundredth_of_the_channel_in_all` in `crates/claims/tests/chain/mempool.rs`

**How it showed.** In 132 of 5,000 sieges, an HTLC of a revoked commitment stayed untaken for three blocks in which outbidding the cheater cost under 30% of it. The cheater's transaction paid too little to confirm.

**Cause.** A penalty paid nothing to outbid a rival for 144 blocks, since we take that rival's output if it is mined. That cost time and no money, but the promise is 3 blocks. The judge was changed to match in e7ab687.

**Fix.** After the first block, a penalty outbids a rival with up to a third of the HTLCs that it holds, and 0.8% of the channel for all of them (`claims/src/resolver/pins.rs`). The sieges fail on such a pin again. [Dearer pins](dear-pin-delays-penalty.md) and [those that only miners hold](unseen-rival-delays-claim.md) remain.

**Cost.** A cheater can make its penalties pay that much more, at no cost to itself.
