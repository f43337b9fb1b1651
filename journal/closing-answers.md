# What a node is told about a closing channel

## The last step, again

BOLT 2 has a node repeat its last `revoke_and_ack` after a reconnect. If it had signed a cooperative close meanwhile, the channel was frozen, and the step got `Closing` and no secret.

| option | result |
| --- | --- |
| The writer remembers its last answers | Lost when it restarts, which is when the node asks |
| Sealed replicas give shares for their saved state | Two that never got the receipt hold the step only as a tail, and a sealed tail must get no share |
| **A certificate opens the answers of the steps that its state includes** | Needs no shares: only that state can ever be signed, and the secret is for the one before |

This adds a second way for a secret to exist, so the model has it as a step. Every property holds with it. Without the rule that the state be certified
(`RecallNeedsCertificate`), a replica answers from a choice that a later ballot passes over, and the frozen state is revoked.

One replica could answer. The writer waits for three, because only a majority knows that it has not been replaced.
A freeze can choose a tail that never had three shares. Its step now counts as saved, since three votes have flushed it, and the simulator's oracle had to learn that.

## Failed HTLCs

No event said that an HTLC had timed out, and `read` listed it until the channel was pruned. The node could tell 244 blocks after the timeout, with 80 blocks of room upstream.

| option | result |
| --- | --- |
| Drop the HTLC from the commitment that `read` shows | Old programs would gain, but the commitment would match neither its signatures nor the funding |
| Store the outcome as a fact | Facts merge by union and cannot be taken back, so one wrong Bitcoin node would settle it for ever. 0.2.0 could not read the record |
| **Work it out from the chain, at each start too, and only on a chain that a majority is on** | Nothing new is stored. A read can lag just after a restart, which errs towards waiting |

A close that is 6 blocks deep gets no event of its own, although trimmed HTLCs need that moment. It comes before our HTLC-timeout is 6 deep, and a node could take it for leave to refund. It is in the read.

## Puts to one id

A put used to replace the one in flight and inherit its callers, so at 250 puts a second and 20 ms a flush, none ever ended. Holding the next put back would let an update
overtake it. Puts now go out side by side. The first version sent all of them again under a new epoch, and seed 97 showed an older put stamped above a newer one that had gone out.
Only an id's newest put is sent again.
