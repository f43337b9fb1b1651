# Finds that have no test yet

Independent testers of the latest fixes showed each of these on real processes. No fix has been tried, and each still needs its expected failure and its file in [bugs/](bugs).

| harm | how it showed | cause | new |
| --- | --- | --- | --- |
| money | An LDK recovery paid a waiting HTLC a second time. The adopted channel that had paid it was closed since the backup, so no proof came. | `Losses::contest` forbids a repeat only for proven losses. | no |
| money | A second LDK recovery refunded a waiting HTLC that had been forwarded over an adopted channel which was in doubt at the backup. | `doubt_unvouched` skips a channel that has a record, which so never gets this start's waiting HTLCs. | no |
| money | With nodes that give no block rates, a close whose only coin was too small paid 38% of its HTLC after a top-up. | `block_passed` excuses a starved claim only if it knows what the block asked. | no |
| late penalty | After a start, nodes that were slow or hung on `getblock` held a penalty up for 30 to 76 s, where it had taken 1.3 s. | Long queues of look-ups [wait for the last three blocks](bugs/first-look-ups-delay-cheat.md), with no bound but each call's. | yes |
| stops | `open_to_recover` hangs silently while the replicas' disks are full. | `save_recovery` waits for its mark, even with no adopted channel. | yes |
| stops | An LDK recovery closed a sound adopted channel that was offering the same hash as a lost one. | An adopted channel's baseline has only received HTLCs, so each offer counts as a repeat. | yes |
| stops | After a late verdict, a plainly started LDK node closed a sound adopted channel for an HTLC that it had collected. | `check_contested` keeps no baseline while nothing is contested. | yes |

Those that are new came with fixes for worse bugs, which were kept.
