# The node declares its share of a fee, and a channel's limits are fixed at its opening

## Problem

[The fee limit](admission.md) first bounded a commitment's whole fee. Any payer could reach that with small HTLCs at the peer's cost, and a refused
commitment closes its channel. So the writer began to infer the holder's part from how the two commitments moved, and to save its estimate as a *fee mark*.

That took 736 lines in `channel`, a trial round for steps that raised a mark, and eleven fixes. Six bugs stayed open, and three of their files give the same cause:
two histories, of which one must be refused and the other saved, have the same commitments byte for byte. Four more came from limits that LDK could not see.

## Options

| option | result |
| --- | --- |
| Limit the whole fee | A payer ends a channel of 1,000,000 sat with 483 HTLCs of 400 sat, at 12 sat/vB. |
| Infer our part | Each fix for [hidden money](bugs/settled-dust-hides-outputs.md) brought [a needless close](bugs/old-rate-prices-new-outputs.md). Its code is in the history before "Have the node declare its share of a commitment's fee". |
| **The node declares it** | Chosen. The cluster signs away a whole balance when the node asks, so it loses nothing by believing it here. |

By itself, the declaration fixed the six bugs of the inference: their scenes pass on channels that have no limits of their own. The slots fixed
[the fee of small HTLCs](bugs/ldk-htlc-fees-close-channel.md) and [padding by our own forwards](bugs/asking-node-pads-onward.md), and the capped estimator [our own `update_fee`](bugs/ldk-own-fee-update-closes.md).

## Where the dearest fee is kept

A peer keeps its revoked commitments, so one figure has to be stored. As a fact it must be saved before its step, and stays if the step is then refused.
That is what the trial round was for. It is now part of the state, which follows from the updates alone, so it is saved with its step or not at all.
A step that declares nothing changes none of the new fields, and a field that is not set is not encoded, so old updates replay to the same digests.

The figure has its commitment's count of HTLCs with it. Without limits of its own a channel's limit depends on that count. Taking none would let a payer cause an excess,
and taking 966 would raise the loss on 1 BTC from 240,500 sat to 10,000,000.

An old mark cannot move into the state, since a certificate may cover that state and a minority may lack the mark. Its excess is still read, and its estimate is dropped.

A step that is sent again must have the same digest, also after an upgrade or from a `Read`. So a commitment that is already held keeps the declaration that it had.

## What was planned otherwise

- **Deleting the check for padding.** Slots bound padding, but only on channels that have them, and no channel of 0.4.0 has. Without the check,
  [a forward of 1,000,000 sat](bugs/padding-prices-out-htlc.md) is lost again. It stays for commitments with over 50 HTLCs one way, at half its length.
  Declining every 51st small forward was simpler still, and refused 483 forwards that a balance of 0.5 BTC could well confirm.
- **A dust cap in LDK on every channel.** LDK closes a channel whose peer's `update_fee` passes that cap. And it accepts no dust limit over 546 sat, which is less than the 1,075 of an output at 25 sat/vB.
  So the slots bound the dust already, and the node's own setting is left alone. A test fails if LDK ever accepts a higher dust limit.
- **Lowering the rate for a small channel.** LDK has one estimator for all channels, so the slots are lowered instead: 11 each way for 100,000 sat.
- **A bound of 240,000 sat for padding at 50 sat/vB.** A commitment may take only 90% of an HTLC, so one of 260,000 was not claimed. The bound is 275,000.

The LDK guard works out a channel's limits for the handshake and again for the opening. If the cluster's settings are lowered between the two, a small channel
can have more slots than it states, and a payer can close it.

## The scenes that relied on the inference

They now declare what an honest node would, and are judged as before.

| scene | its test |
| --- | --- |
| `fee_limit_payer` | `test_a_payers_small_htlcs_at_the_peers_cost_end_no_channel` |
| `settled_dust_adds_up` | `test_dust_that_is_long_settled_does_not_count_as_fee` |
| `restart_counts_peers_fee` | `test_a_restart_of_the_gateway_does_not_count_the_peers_fee_as_ours` |
| `refused_step_leaves_fee_mark` | `test_a_refused_fee_rise_bounds_no_later_payment` |
| `fee_mark_blinds_old_replica` | Releases no longer run side by side. `the_excess_that_an_old_store_has_marked_stays_the_peers` covers the marks that they left |

## What the slots cost a busy channel

`ldk_failover` timed 256 payments in flight over four channels each way, which is 64 on each. With 50 slots some failed, so it now spreads the same window over 64 channels, and still allows no failure.

## A rate that follows a spike

The fixed cap of 25 sat/vB was a mistake: peers refuse or close a channel whose rate is under their mempools' floor. The fee limit is what a cheater can burn, so it stays, and slots pay for a higher rate.

| slots each way | highest rate within 164,525 sat | on Core Lightning, whose limit falls with its slots |
| --- | --- | --- |
| 50 | 35 | 35 |
| 30 | 56 | 42 |
| **15** for LDK | 103 | 56 |
| **10** for Core Lightning | 142 | 68 |
| 5, the least that lnd takes | 228 | 95 |

Core Lightning's channels first kept the limit of 30 slots, which gave 105 with ten. That [raised it](bugs/cln-few-slots-raise-the-fee-limit.md) for operators who had chosen fewer, so it misses the aim.

The aim is 100 sat/vB. That is over the traces' spike of 80, and half of a planned mass close's 200, which is what Core Lightning asks of an opening. A floor beyond it still makes peers refuse.

- **The estimate stands for the floor.** A node cannot see its peers' floors, and an LDK node need not report its own.
- **Slots by the opening rate** were rejected. LDK has one rate, so a channel from a calm day would hold all others down.
- **The allowance for dust counts as room**, since a trimmed HTLC takes a slot and costs less than an output. With a dust limit over 1,075 sat it does not.
- **Core Lightning's slots are one setting**, and no tap sees an opening. So the connector lowers only the slots for the node's own offers, in `channeld`'s first message.

The payers of `ldk_routing` and `ldk_failover` wait for a free slot, and still allow no failure.
