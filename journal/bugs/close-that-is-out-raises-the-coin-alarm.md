# A claim that was out with its coin raised the alarm for too few fee coins

- State: fixed
- Harm: minor
- Found by: the simulator, seed 12771 at commit e0c5f572
- Test: `a_close_that_is_out_with_its_coin_raises_no_alarm_on_the_replicas_that_did_not_send_it` in `crates/claims/tests/chain/alarms.rs`

**How it showed.** With 100 free coins, a replica asked the operator to add to the fee wallet.

**Cause.** A plan deals the coins without regard to who holds them. It counted a claim's coin for a more urgent one, and every other coin was larger than that claim might hold. A claim that pays the going rate raises no alarm, but only its sender's own reading of the mempool counted for that.

**Fix.** The sender's word counts too, while the claim holds its coins.
