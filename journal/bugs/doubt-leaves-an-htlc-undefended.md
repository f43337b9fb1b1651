# If three machines have been down at once since an old backup was moved in, an adopted peer's proof stops a sound cluster from closing that LDK node's channels for an HTLC until the operator acts

- State: limit
- Harm: money
- Found by: a tester of the fixes
- Test: `so_it_does_once_three_machines_have_rebooted_in_turn` in `crates/ldk/tests/node/adopted_backups.rs`, and for the limit `a_doubt_holds_even_the_close_that_an_htlc_needs` in `crates/claims/tests/chain/lost_bids.rs`

**How it showed.** An HTLC of 1,000,000 sat on a guarded channel expired although its preimage was saved. Release 0.5.0 claims it. There is [an alarm](ldk-doubt-raises-no-alarm.md), and [the case without reboots](ldk-backups-proof-doubts-a-sound-cluster.md) is fixed. A move that 0.5.0 made counts as one with reboots.

**Cause.** The node's [doubt](../ldk-images.md#doubts) holds every close, since on whole images that would publish a revoked commitment. That is the worse loss, so the doubt stays.

**No fix covers a blackout.** In one run an old backup is moved in, and the machines later lose power. In the other that same store is current, both channels move on, and the machines go back to images of the same moment.
The adopted peer shows the same secret in both. The guarded peer stays away, or greets as of the images. Node and cluster get the same bytes. The first run needs the close, and in the second it loses the channel.
So lifting the doubt on a peer's greeting would serve only a peer that lies. One that wants the HTLC stays away.

**Fix for reboots in turn.** The replicas keep a number that changes with each start that images could make, and a move notes it. While it stands, no doubt is raised. Having the node note each new life instead would have failed whenever it was off during the reboots. A move that 0.6.0 made has no such note.

**A second reader** accepts the argument for a blackout, by reading. Opening no guarded channel until every adopted peer has greeted the node would not escape it, since a peer can greet as of the backup and show its proof later.

**With marks** the second run needs images from [the window](../../docs/promises.md#the-window), in whose second both channels moved. Those images claim their marks like sound disks, so a claim is no evidence that lifts the doubt.
