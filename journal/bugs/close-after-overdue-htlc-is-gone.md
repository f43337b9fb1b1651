# Amid outages, a close that began for an overdue HTLC is finished although the HTLC has since been removed

- State: limit
- Harm: stops
- Found by: a check of [unreleased work](../unreleased-work.md), which shares this code
- Test: `a_freeze_is_dropped_if_its_htlc_is_gone_by_its_turn` in `crates/claims/tests/chain/expiries.rs`

**How it showed.** Nine channels were closed with no order and no HTLC due. In each, the update that removed an expired HTLC had been saved 8 or more blocks after the expiry. None was revoked.

**Cause.** Those nine were not traced, and there are two ways.

**Mended.** The seal need not have come first. The watcher found its reason in one look, and the freezer then waited for its turn and for room among the rounds, which can take seconds. Its own look showed the HTLC gone, and it sealed all the same. It now drops a freeze if that look lists none of the HTLCs that were due.
Dropping it after any update would be simpler, but a peer could then keep a channel open by updating it.

**What is left.** The removal is saved within the round trip from that look to the seal, or by three replicas that an outage kept the seal from.

**Why nothing can work.** A replica that finds one seal cannot know that two absent replicas do not hold it too. If they do, the close may have been certified and published, so the freeze has to be finished.

**Bound.** A channel is sealed for an HTLC only if the merged look of a trusted majority still listed that HTLC in the round before the seal.

**Checked** by a second reader: a seal that each replica refuses once the HTLC is gone only moves the race to that replica's own moment, and a second look does the same. Taking a seal back needs all five, which an outage denies. The test holds the bound both ways, with the HTLC kept and removed.
