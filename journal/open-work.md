# Open work

One page lists [every open bug](../docs/known-issues.md), worst first, and each bug's file says what was tried. This has what that list cannot show. [The runs before 0.7.0](runs-before-0.7.0.md) have their own page.

## Next, worst first

1. **A revoked commitment:** [an old Core Lightning host that starts in an outage](bugs/cln-old-host-starts-in-an-outage.md), on an unguarded channel. Not tried: asking the replicas that do answer for their epoch.
2. **Money, with no fee data:** [a timeout that passes for pinned](bugs/blind-timeout-is-never-mined.md), in 1 of 907 sieges, and [a wallet of few coins](bugs/blind-bids-burn-a-wallet-of-few-coins.md). Each rule so far ended most such losses, and each next search found a rarer one. **With fee data:** [a forward from an unguarded channel](bugs/unasked-htlcs-starve-an-unguarded-forward.md), which [the kept insurance](kept-insurance.md) caused.
3. **Doubts about losses, from reading.** An HTLC that was admitted at 300 sat/vB with coins near 64,000 sat may keep 23% too little while many channels close. After an accepted loss, a replica that has missed the proof might sign a state that its peers froze for the watcher.
4. **Speed and overload are untouched.** [Nearly every target is missed](time-table.md#release-070), [a pool's too](pool-on-machines.md), and the replicas take 11 to 13% more CPU than 0.6.0's. The replay `mass_cheat` is late beside busy programs ([CI](ci.md)). Nothing since 0.7.0 has been timed. The first `backup save`, `close` and `ledger` take seconds with many channels.
5. **Fees.** The wallet now admits 128 large forwards beside 10,000 channels, where it admitted 316. Not done: advice and a scene for 750 forwards a second, the latency of `may_forward`, one set of pricing functions, one planner, and the payers' return to the default rate. About 1,700 sieges ran on today's rules, of 20,000.
6. **Blackouts.** The window is no smaller. Not done: seed 91115084, LDK's images that repeat a forward, a check of the history in blackouts, and 100 blackouts.
7. **Outcomes.** The simulator draws no shared hashes, and nobody else has judged its narrowed rule. Seven recorded loads ran, of ten.
8. **Nodes and pools.** Not done: kills at each write of LDK's openings, batches and closes, a test that compiles the manual's LDK code, and 50 upgrades of a pool under faults. One ran, with none.
9. **Fifteen stops and minor bugs** have just been given their files, and are not mended. Two of their tests are narrower than the bugs: those of a cell out of reach and of an archived backup.
10. **The tree.** Old formats are still read on the live paths. `forks.rs` and dated lives have no model, nor have the pool's change of wire version, revocation and the standby's fencing.

## Gaps known from reading, with no test

- If a replica is moved or emptied during a change of bucket, nobody voids its old mark, and the operator must delete it. A late mark contests nothing if the images' clocks were behind, or the image also had bad blocks.
- Machines that outlive their network by over 10 s lapse, so that blackout needs `attest`. A loop device counts as a second disk. Off mainnet, a folder of marks inside the store passes `--check`.
- Neither connector states its new offers, since both ask before they forward. Core Lightning's receipt is not saved under a small quota, and it never holds a forward between two unguarded channels.
- LDK can repeat `PaymentClaimed` at a start, as stock LDK does. Its `recover` may wait on full disks beside an undecided step. Each blackout uses up to 512 of a node's ids. Its cap on the rate is 25 sat/vB until the guard first looks at the channels.
- A yes to `may_forward` or `may_settle` books its cost until the next measure, so the recommended wallet admits about 100 small ones a second, and 16 large ones.
- A forward's preimage can collect a failed attempt with its hash, with no alarm. A replica of 0.7.0 is still believed about preimages during the upgrade. Three scenes of mixed expiries [lose more](insured-rate.md) in wallets that admission declines.
- Full disks cannot store the roster, so a superseded replica starts again as a lost one. `status --wait` only warns of a pending move. A doubted store forgets an added node at a restart, until that node connects.
- A node that does not use the writer can make any number of records.
- A full ZFS disk blocks an upgrade. Copies can fill a smaller disk whatever the quota, and a long backlog of puts can use the freezes' reserve. A node with over 4,096 adopted channels cannot close them all on disks that are down to their reserve.
- If a value is unreadable on all five replicas, no live one moves until it is put again. Nor can one be drained while its peers cannot give some history.
- Pools: a machine that has never served cannot check its first bundle if it is addressed by name. One with a new address stays the old host. A successor that never gets within 2 s of the load copies for ever.
- A replica that has missed a revocation and reaches no peer still takes `admit` from the thief.
- A store that loses its power, and begins to rejoin while its witness is away, can end as unwitnessed where 0.6.0's was whole. It keeps its answers, but needs `attest` in a blackout.
- Wrong keys in an unchanged file pass a pool's check. A proxy that answers 5xx for the marks' bucket stops the backup's uploads. A damaged line can bring back a peer's old name.
- A fenced writer ends a close that may have acted as `Fenced`. A Core Lightning standby checks some settings only after its takeover.

## Not checked

- **No tester:** the mends of what the testers of the fixes found, which are in the marks, the backup, the certificates, the insurance and both connectors. Nor the start that waits for an index, or the refusal of an order after a proof. The last mend of `collect` has no mutant.
- **Not seen to fail:** about 20 new tests, most of the pool and the certificates. About half of the new mutants were only checked to apply. The rules of the insurance were not modelled.
- **Not run:** a pool's new unit under systemd, Core Lightning's upgrade from 0.6.0 and its scenes with LDK, and the replays beside 32 busy loops. Marks have met only SeaweedFS.
- **Weaker, by second readers:** `silent_peers` has forwards where it had own payments. `an_announcement_does_not_overtake_channel_ready` takes the funding from a queue. The test of a pool's shutdown has one host and no images, though the whole scene passes with the unit's stop acted out. The history's test with a bad last byte never reaches the index.
- **Changed, with no second reader:** the migration's test waits for the preimage after each start, where it looked once at the end. A removed node's test expects `Fenced` again, as in 0.7.0, since a refusal denied a saved step. `so_it_does_under_a_new_cluster…` moves at the HTLC's expiry, since an earlier move is refused. A stranded node's `[newest]` keeps the folder itself, since a copy is now refused in other words.
- **A promise is narrower:** only a stop that exits with 0 leaves no window.
- **Reproductions that still fail, by design:** a refused attempt's refund (an alarm comes instead), a crossed step (a limit with a bound), a removed node's refusal, and three whose set-ups the fixes outdate: a pool's shutdown, its hung bucket, and the manual's check on a new host. The recorder's checker still gives `may_settle` 3 blocks.

## Failed runs

| run | cause |
| --- | --- |
| CI at 1b831ea8 | [Traced](ci.md) |
| CI at 67e002cb, at a load of 100 to 250: a late proof | [A bug of 0.7.0](bugs/replica-that-missed-a-proof-takes-an-order.md), which is fixed |
| The same run, four more tests on real processes, and `export_values` once | Each got `NoMajority`. The disk was shared with builds, but no stall was shown |
| Core Lightning's migration with crashes, three times | Its imitation of 0.6.0 had a later table, and it killed the signer before a save. Both are mended |
| A new test of `attest` from a revoked certificate, once | A bug, which is fixed |
| The late copy's scene, once on crowded cores | Not traced |
| Recorded loads 9112, 9123, 88102, 7107 and 7108 | Not traced. The load seems starved in 9112, and the checker too strict in 9123 |
| Blind sieges 7000054, 7001044, 8001130 and 9120082 | The first three were lost by new rules, and are tests now. The last is item 2 |
| Mass closes beside forwards: 574 late, then 34 and 42 | Premiums spent the insurance, and then it was valued at a risen rate. Both are fixed |
| Penalties in waves, once | The machine was too slow for the scene's set-up |
| The ledger's test, and one of a command's pipes | Faults of new changes, mended before they landed |
| Six new or restaged scenes of LDK, the marks and salvage, at their first runs | Their set-ups |
| Three LDK scenes, 6 of 30 runs at a load of 280 | [Seen](bugs/ldk-scenes-time-out-on-a-crowded-machine.md) |
| The tests of an offline renewal and of a stranded node's newest folder, every time | One quoted a message that had changed, and the other staged a copy |
| The mutant `contested-image-stays-whole` | It survived a vacuous assertion, which is now strict |
