# If three replicas have rebooted since an old backup was moved in, an adopted peer's proof stops a sound cluster from closing that LDK node's channels for an HTLC until the operator acts

- State: open
- Harm: money
- Found by: a tester of the fixes
- Test: `a_sound_cluster_claims_an_htlc_although_its_node_has_doubted_it` in `crates/claims/tests/chain/lost_bids.rs`

**How it showed.** An HTLC of 1,000,000 sat on a guarded channel expired although its preimage was saved. Release 0.5.0 claims it. There is [an alarm](ldk-doubt-raises-no-alarm.md), and [the case without reboots](ldk-backups-proof-doubts-a-sound-cluster.md) is fixed. A move that 0.5.0 made counts as one with reboots.

**Cause.** The node's [doubt](../ldk-images.md#doubts) holds every close, since on whole images that would publish a revoked commitment. That is the worse loss, so the doubt stays.

**No fix covers a blackout.** In one run an old backup is moved in, and the machines later lose power. In the other that same store is current, both channels move on, and the machines go back to images of the same moment.
The adopted peer shows the same secret in both. The guarded peer stays away, or greets as of the images. Node and cluster get the same bytes. The first run needs the close, and in the second it loses the channel.
So lifting the doubt on a peer's greeting would serve only a peer that lies. One that wants the HTLC stays away.

**Left to try.** Reboots one at a time lose nothing, but nothing records yet that they were not at once.

**A second reader** accepts the argument for a blackout, by reading. Opening no guarded channel until every adopted peer has greeted the node would not escape it, since a peer can greet as of the backup and show its proof later.
Reboots one at a time can be mended in the node alone: while three of the noted lives last, it notes today's lives in their place. It must note none that has yet to rejoin, or two images and a later third would pass.

**With marks** the second run needs images from [the window](../../docs/promises.md#the-window), in whose second both channels moved. Those images claim their marks like sound disks, so a claim is no evidence that lifts the doubt.
