# An LDK node never resumes an old manager

## The problem

Release 0.4.0 let a node run on from a backup. It closed the channels that had moved, and kept lists of the HTLCs that the old manager must not refund or forward again.
A channel was in doubt until its peer, a buried close or the operator vouched for it. Dozens of files in `bugs/` are about those lists, and several fixes caused the next bug. Eight were open: five lost money, and three closed sound channels.

They have one cause. The old manager decides the fate of an HTLC whose later history it lacks. No list can be complete, because the backup lacks the channels that came after it.

## Options

| option | outcome |
| --- | --- |
| Mend the eight | Each had been tried on paper. Doubting every closed or unknown channel holds refunds that nothing can ever free. The code is in the parent of the commit "Never resume an old LDK manager". |
| Rebuild the manager from the cluster's states | Not built. The cluster has no onions and no HTLC ids, so nothing could be forwarded or failed back. |
| Close every channel, and start empty | Chosen. The cluster has each newest state and the preimages, and already settles both ends of a forward while the node is off. |

That commit took 2,831 lines out of the crate and put 1,357 in, many of them moved. The tests lost 2,157 and gained 878.
The price is that a node with its own store closes every channel when it loses its disk. One whose store is in the cluster never has to.

## What the rule did not settle

**An operator who leaves the option on.** A recovery that always closes everything would do so again at the next crash. So the store has a standing. A recovery is a plain start on a store that the last recovery made, until a plain start follows or the store falls behind.

**A needless recovery on the cluster's store.** Three of the eight scenes recover a current store with adopted channels. By the bare rule those commitments are never signed again, and a peer that stays away can then win a pending forward.
So that store counts as current once every adopted channel has been resumed with its peer. "A node has run on it" would not do: a backup that was moved in and started once by mistake would pass, and LDK would get a revoked commitment signed.

**Adopted monitors.** Only they can sweep a peer's close.

| where they run | why not |
| --- | --- |
| In a second `ChainMonitor`, behind a broadcaster that drops our commitments | The application has to build it, and only a manager can carry a preimage from one monitor to another. |
| Beside a manager from `ChannelManager::new` | By reading, LDK panics on a claim for a monitor that the manager was not read with. Nodes also drop their monitors when they find no manager. |
| Beside a stored manager with nothing in it | Chosen. It is the old one's first 70 bytes and 73 zeros, and the node's usual start reads it. The signer withholds the commitments, so no broadcaster has to. |

**Payments that were pending.** With no manager loaded, nothing lists them. Their hashes are in the old manager's bytes, so `may_have_been_paid` searches those. That also covers dust, which the cluster never sees.

**A prune that the store has missed.** A tombstone cannot show that a backup is old. Calling that `Behind` would close every channel of a sound node that was off at the moment of a prune. So that start goes on, and `earned.rs` still forbids the refund and the repeat.

## Preimages on chain

An old monitor [misses a claim](bugs/ldk-adopted-backup-misses-a-preimage.md) on a commitment that it does not know. All but the chosen options were judged by reading.

| who finds the preimage | outcome |
| --- | --- |
| The replicas | They would need a new request and record, and the node would still have to hand over its `ChainMonitor`. |
| A listener that the node feeds | It is easy to leave out of the catch-up at a start, and a filtered feed lacks the very transaction. Neither shows. |
| The guard, from a saved position | The position has to be saved with what was found, and a new block source may not know a stale block. |
| The guard, from the backup at each start | Chosen. Nothing is stored, so a crash or a reorg can skip no block. It reads again at each start, until the incoming HTLCs are resolved. |

LDK has no call that gives a monitor a forward's preimage, so the guard encodes the update. The next id would make the manager's own next update panic.
But LDK still takes the id that releases before 0.1 gave to every update of a closed channel, in any order. So `read_monitors` closes each adopted monitor with that id, and the manager then uses it too.

## What went with it

- The mending of a running node's log after a restore, the gate that held its writes back, and the wait for a proof before a close. Restored stores now admit no writer. Whole images that nothing exposes are not covered, and only the peers' secrets stop those.
- The tolerance for a step that had outlived its commit, which only 0.3.0 could leave. Such a store is now `Behind`.

## How it is tested

`lost_forwards.rs` plays five scenes in two ways: a recovery on a sound cluster, and restored stores followed by the real ones. Each is judged by the coins at the sweep address, within 48,000 sat of fees, against a forward of 1,000,000.
The scene of the input `recover_refunds_paid.py` is `a_forward_that_was_paid_since_the_backup_is_collected`.

## Wrong guesses

- The first store never became current. A channel that has had no payment has no secret in its greeting, and the handler left early on that.
- Two scenes seemed to lose money, and were the rig's fault. Its stock peers have no wallet, so they never broadcast what LDK wants to bump.
