# Suspicions about 0.3.0 that have no file of their own

Most came from reading the code. Each was checked against the code of d23ed0c, again by reading: nothing here was run.

## Ended, or no fault

| suspicion | why it is wrong, or what ended it |
| --- | --- |
| The replicas that recovered from one setback count for another with the same number. | Only setbacks of one name [share an ending](bugs/old-acceptance-ends-new-setback.md). |
| A replica that hears no peer takes all five to have restarted, and skips an HTLC's grace. | It [now needs two peers](bugs/restored-stores-close-before-any-proof.md). |
| Facts that are sent a second time can take 20 s, where the limit is 10. | Since 6e8959b the second round keeps the first one's start. |
| So can a close. | It may wait 10 s in line before its own 10 s, which is [a stated limit](../docs/protocol.md#limits). |
| A checkpoint that finds no room sleeps until there is some. | It is [tried again every 10 s](bugs/pruned-room-on-full-disks.md). |
| A failed emptying keeps the rows that it rewrote, and a table's count of runs overflows its byte. | Both ended with [the fix to mending](bugs/many-bad-files-never-mended.md). |
| A write error in a merge passes for a read error. | It does, since the engine does not say which it met. The old files stay in use, and the merge is logged and tried again. No answer rests on a merge. |
| Two channels on one funding output are never tested. | `a_channel_that_names_the_funding_of_another_does_not_hinder_its_penalty` and `a_close_whose_funding_is_anothers_output_is_neither_pending_nor_an_alarm` do that. |
| The LDK guard does not stop a wrong refund on an adopted channel. | It [contests those HTLCs too](bugs/ldk-standby-refunds-paid.md). A recovery still has [known issues](../README.md#known-issues). |
| `close` does not retry its look-up of a `txid:vout`. | It does since 798142b, with no test of its own. |
| `ProtectHome=tmpfs` hides a `cookie_file` under `/home`. | It does. The replica then says that it is not watching the chain, and [the manual](../docs/chain.md#using-a-real-node) says to move the cookie. |
| The folder from `init` is called the whole backup, but no command gets funds back from it. | That takes the loss of all five stores, which is past the covered faults. There is still no such command, and [the manual](../docs/operations.md#backups) now says so. |
| The documents contradict each other in 14 places. | a60fbb5 and the fixes settled them. Where the code gave less than one of the two said, the text now follows the code. |

## Not settled

| suspicion | why |
| --- | --- |
| The replay's checker counted a fourth block for 4 cheats of [an audit's run](audit.md#the-runs-before-030) at 3,000 updates a second. | That checker knew of no outside fault, and the audit's, which did, found them in time. Nobody traced the four. |
| In simulated runs of a build that was never released, 9 penalties passed their budget, and five seeds missed a deadline, among them 100681389 and 100844659. | Every change shifts what a seed does, so they say nothing of another build. The seeds that failed on 0.3.0 [were traced](bugs/rare-seeds-miss-deadlines.md). |
| The store's handling of btrfs and a pool's systemd units may not work. | The first has no test, and the second have never run under systemd. |
