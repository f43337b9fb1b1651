# Runs of the mutants

[Testing](../docs/testing.md#mutants) has the method, and [simulator.md](simulator.md#what-it-missed-at-first) what the first survivors changed.

Each table gives the first failing seed and its rule, and how many of the edited crate's tests fail. Seed numbers move with any change to the code,
and each row is from that mutant's latest run.

## As a set, for 0.5.0

A build for each of 600 mutants would have taken a day. Now one build holds every mutant that edits only the bodies of functions, and a variable picks one at run time.
A run with no mutant shows which tests and seeds call each edited function, and only those are tried. The five that edit something else still get a build of their own.

A catch is a check that fails twice with the mutant, and passes without it on the same machine. A hang is none, nor is the mark of an open bug. `mutants/caught.tsv` names each check.

| order of the search | result, on 10 threads of a machine with a load of 100 to 200 |
| --- | --- |
| Each mutant's own crate first, cheapest test first | 403 caught in 10 minutes. It then stalled, since a few mutants ran hundreds of tests while those of `writer` and `quorum`, whose tests are in `consensus`, had met none. |
| An equal share of time for each mutant, over all crates and the first seeds | 124 more in 5 minutes. This is the one kept. |

Of 611 mutants, 609 are caught on the code of 51b69e0d. The two that are marked harmless did not run.

One run caught 603 in 12 minutes, and the five with their own build ran after it. It was stopped when `penalties-need-trust` had passed 2,587 checks: penalties had got a round of their own, so its edit no longer touched them, which `--check` cannot see.
Moved there and applied by hand, it fails its test. The old edit made sweeps and HTLC claims wait for three trusted replicas, and none of those checks noticed that.

Three tests failed in that run with no mutant, at a load of about 80, and were left out: `mass_cheat_five_nodes_with_quick_blocks`, `lost_receipts` and `a_close_with_a_huge_script_is_refused`. They pass in CI.

The messages of the catches by tests with real clocks were read. Most name the harm, and the others waited in vain for what the mutant removes.
`overlook-a-batch` and `forward-past-a-deferred-revocation` are caught only in most runs, since their tests depend on a race. Neither test was seen to fail without its mutant.

Five mutants no longer compiled, which `--check` cannot see. Eleven that changed a constant now change its use, so that they share the build.

### Survivors

Twenty-six passed a hundred or more of the checks that reach them, or all of them, or the test that was written for them. Rather than search on, each got a test that was seen to fail with it and to pass without. None showed a bug in the product.

| mutants | why they survived |
| --- | --- |
| `tombstone-with-no-vote`, `ignore-a-choice-of-no-state` | Their test no longer waited long enough for its opening to reach a replica, and passed with no rival at all. |
| `bad-sector-is-a-torn-end` | The durable witness now exposes a short log too. The test also runs without one. |
| `full-replicas-keep-coins`, `idle-closes-keep-their-rank`, `full-clusters-keep-their-rank`, `siblings-pass-for-the-market` | Their tests judged only the outcome, which is now right without the rule. The new ones judge who pays, the block in which a close confirms, and the rate that is read. |
| `near-htlcs-are-distant`, `distant-htlcs-miss-a-jump`, `distant-htlcs-miss-a-fall`, `spike-strips-distant-htlcs`, `peers-closes-strip-distant-htlcs`, `raises-strip-distant-htlcs` | Balances now repay the wallet, so the HTLC was won anyway. The tests also check what the wallet keeps. |
| `bulky-commitments-count-as-ours` | The penalty confirmed in time anyway. The test also checks the rate that is read. |
| `step-across-a-reorg`, `twins-bid-at-once`, `progress-not-noted`, `doubted-tail-spreads` | The tests that were written for them pass without the rule. |
| `replacement-votes-unannounced`, `polls-ignore-the-vector`, `outranked-tail-is-not-listed`, `read-unchecked-tail`, `skip-the-takeover-read`, `values-listed-before-their-flush`, `two-puts-in-flight` | No test was found that aims at them. A longer search of seeds might have caught some. |

`starved-claims-climb-blind` survived longest. Its rule is met often, but in 120 scenes with different coins, rates and top-ups the fees were the same without it.
`enough_after` also keeps the first bid after a top-up at the opening rate. So the rule shows only if that bid misses too, and the deadline is still ahead: the climb then goes by the blocks waited.
Its test orders a close within 40 blocks, and starves it for 30. After one further miss it pays under 8,000 sat, and 34,198 with the mutant.

### Fuzzing

Each target ran for five minutes on one shared core, with overflow checks and no sanitizer. All but `log`, `message` and `trace` are new.

| target | inputs, millions | edges |
| --- | --- | --- |
| `backup` | 3.3 | 669 |
| `cln` | 34 | 1,702 |
| `config` | 1.6 | 5,551 |
| `log` | 0.96 | 6,315 |
| `message` | 1.1 | 13,294 |
| `record` | 16 | 1,935 |
| `step` | 38 | 913 |
| `trace` | 8.1 | 2,350 |

After acc51ffd, `log`, `message` and `record` ran for two or three minutes more.

There were two failures, both of the target `log` and not of the store. It did not know that a lost store with no birth forgets its peers' rejoins, and its row is from after that was mended.
It also logged two different puts under one stamp, which no writer sends. The store then kept the second and the image the first. The target now leaves those out.

`config` has no certificate among its first inputs, so it hardly gets into that parser.

These have no target: the claims engines' gossip, the handshake but for its greeting, the LDK connector's stored pages, the store's tables and witness files, the pool's records in etcd, and Bitcoin Core's replies.

## The last ones of 0.4.0

Of the 40 that were added or adapted after 9905501, 31 ran, most of them only against the tests of their own rule. `stored-record-hides-a-missed-one` and `outputs-of-tiny-forwards-are-cheap` survived, and each now has a test.
`end-a-doubt-at-any-close` survives the LDK tests `closed_channels` and `recoveries`, including the one that was written for it. Why was not traced. The nine that did not run are older ones in `ldk` whose text was adapted.

## As a set, after 0.3.0

All 301 mutants of 56ad129 ran. Directed tests caught 271, the simulator 26, and four survived. None is marked harmless, and none showed a bug in the product.

The run used the edits of `mutants/run.py` in a quicker order:

1. Each mutant met its own crate's tests, up to the first failure, and then 1,000 seeds. With no mutant, those seeds pass.
2. The 21 that passed met the tests of the likeliest dependent crate, which caught 18: `claims` 12, `quorum` 4 and `model` 2. The other three also passed all tests of `claims` and 5,000 seeds.
3. Doubtful catches ran again, without the expected failures of open bugs.
   - All 16 in `store`. The scratch copy was in memory, where `refuses_a_witness_on_a_disk` fails with no mutant, and that had passed for a catch of ten. Without that test, one survived.
   - Three whose first failure was an expected one. An ordinary test catches each.
   - Three in `ldk`, since the machine was loaded. Each failed a test of its own rule, which passes with no mutant.

The survivors did not meet the tests of the remaining dependent crates, or the runner's 20,000 seeds, and the one in `store` met only that crate's tests.
Each now has a test that was seen to fail with it and to pass without.

| mutant | why it survived | now caught by |
| --- | --- | --- |
| `commitment-stops-announcing` | The test ended 24 blocks after the HTLC's expiry, and the mutant announces until 25. | `a_commitment_at_its_limit_is_announced_again_until_its_forward_is_lost`, which now covers BOLT 2's 34 blocks |
| `return-at-an-earlier-fee` | No test's claim came back at a bid that it had already paid. That takes an eviction after announcements have added over 100 sat. | `a_claim_that_is_evicted_after_an_announcement_does_not_return_as_an_earlier_transaction` |
| `old-backup-is-a-stranger` | In the test, every new store knew one of the backup's lives, and so did not need the origin. | `a_backup_is_kin_to_stores_that_all_joined_while_its_machine_was_down` |
| `one-failed-read-is-damage` | The test of passing errors fails every read of a file, which is never taken for a bad sector. | `a_block_of_the_records_that_fails_for_a_moment_costs_nothing` |

Two more got a test in their own crate. Only the model's test of the acceptor had caught `lowest-choice-wins`, and only a test of another alarm in `claims` had caught `laggard-is-a-setback`.

Fixes up to 3cbb264 added 26 mutants and changed the edits of three. Each ran at f8abb50, 3adbae8, 892e374 or 3cbb264, and a test of its own crate caught it. The rest of the set did not run again on that code.

## As a set, for 0.3.0

The mutants ran in 24 shares at af24317 and 39e76ce, with 5,000 seeds each. Of 242, directed tests caught 208 and the simulator 28. The other six were still among the tests of
dependent crates when the run was stopped, and each was then applied alone. `voucher-for-any-point` fails a test in `quorum`. The rest needed work, as did one from an earlier run of the set.

| mutant | why it survived | now |
| --- | --- | --- |
| `limits-of-each-replica` | Only openings still carry terms, and the test used later steps. | A test of an opening catches it. |
| `prune-on-a-doubted-look` | A peer's close is first vetted by trusted replicas, which hid the rule. | A test with our own close catches it. |
| `outbid-from-own-means-only` | Every test's close needed a coin anyway. | A test in which the commitment pays the going rate by itself catches it. |
| `copy-from-a-later-life` | An empty store no longer answers a fetch. It also passed 20,000 seeds. | The test uses an old disk, and catches it. |
| `revocation-needs-a-receipt` | The new test revoked a commitment that the saved state had too. | The test is mended, and catches it. |
| `preimage-serves-one-channel` | A second way to share a preimage backed up the first. | The mutant removes both, and two tests catch it. No test needs the first way alone. |

`accept-any-saved-seq` was marked harmless, and the model's test of the acceptor now catches it. A mutant that only a dependent crate's test catches took over ten minutes, mostly in builds.

## Up to the first release, c3ff13a

Of 94 mutants the simulator caught 78, and directed tests caught the 15 that it missed. One is harmless, since another rule backs it up.
Directed tests alone caught 65. "Missed" means in 3,000 seeds.

| mutant | fault | simulator | tests that fail |
| --- | --- | --- | --- |
| `broadcast-with-no-look` | A claim goes out though no majority answered. | seed 3: a minority broadcasts nothing | 3 |
| `close-on-own-record` | A replica closes for a deadline on its own record's word. | seed 436: no needless close |  |
| `close-on-a-doubted-look` | Doubted replicas count in the look that decides a close. | seed 5: no needless close |  |
| `penalties-need-trust` | Penalties wait for three trusted replicas. | seed 205: penalties in time | 2 |
| `ignore-history` | A penalty takes only the HTLCs that are still listed. | seed 138: penalties in time | 17 |
| `ignore-second-stage` | The outputs of HTLC transactions are not followed. | seed 2: claims in time | 10 |
| `ignore-reorgs` | Closes and claims are not undone by a reorg. | seed 3: claims in time | 2 |
| `never-raise-a-bid` | A claim that is in the mempool is left there at any fee. | seed 23: claims in time | 5 |
| `ignore-deadlines` | No channel closes for an offered HTLC. | seed 5: claims in time | 2 |
| `tail-lifts-a-deadline` | An update that was never saved takes away the saved state's deadline. | missed | 1 |
| `prune-before-burial` | A channel is forgotten as soon as its claims confirm. | seed 2: only a finished channel is pruned | 3 |
| `prune-on-a-doubted-look` | Doubted replicas count in the look that decides to prune. | missed | 1 |
| `step-across-a-reorg` | A block is taken though a reorg has just replaced its parent. | missed | 1 |
| `trust-any-disk` | A whole store is trusted with no witness. | seed 6: three disks hold a saved update | 3 |
| `witness-of-any-position` | A witness vouches for a store that never reached its position. | seed 16: three disks hold a saved update | 7 |
| `witness-left-behind` | The witness is written once in each run, and not after every flush. | seed 33: three disks hold the epoch | 9 |
| `keep-an-unflushed-frame` | A frame that may be only in the page cache is not flushed at the start. | seed 287: three disks hold a freeze | 2 |
| `doubted-replica-votes` | A doubted replica gives shares, votes and trusted reads. | seed 81: a read is current | 1 |
| `doubted-replica-promises` | A doubted replica promises an epoch. | seed 1430: one writer at a time |  |
| `ignore-the-vector` | Quorums count answers under any vectors. | seed 42: claims in time | 1 |
| `shares-ignore-the-vector` | Shares given under different vectors combine. | seed 44: three disks hold a saved update |  |
| `polls-ignore-the-vector` | Reads, seals, facts and rejoins count answers under an older vector. | seed 94: a majority finishes all work |  |
| `same-incarnation` | A rejoin keeps the old incarnation. | seed 96: three disks hold a saved update | 2 |
| `ignore-own-later-life` | A replica that hears of a higher incarnation of itself goes on. | seed 417: three disks hold a saved update |  |
| `page-before-flush` | A peer answers a rejoin before it has flushed the new vector. | seed 0: a page follows its vector's flush |  |
| `rejoin-from-two` | A rejoin needs only two trusted peers. | seed 15: three disks hold a saved update | 4 |
| `rejoin-from-the-doubted` | A rejoin counts doubted peers as trusted. | seed 326: a rejoin copies everything | 1 |
| `rejoin-skips-the-epoch` | A rejoin does not merge the epochs. | seed 8: three disks hold the epoch | 1 |
| `rejoin-before-the-copies` | A page counts as merged before its records are copied. | seed 0: a rejoin copies everything | 2 |
| `rejoin-ends-after-one-page` | The first page of a rejoin ends it. | seed 35: a rejoin copies everything |  |
| `rejoin-past-a-short-page` | A page is taken to reach as far as the longest answer. | seed 12067: a rejoin copies everything |  |
| `copy-from-a-later-life` | A rejoin takes a copy from a peer that has lost its disk since it listed the record. | seed 1527: three disks hold a saved update | 1 |
| `rejoin-after-three-lost` | Three empty stores rejoin as if nothing were lost. | seed 54: a rejoin copies everything | 1 |
| `accept-after-a-seal` | A sealed channel takes updates. | seed 0: a freeze keeps every saved update | 2 |
| `freeze-at-own-state` | The freezer chooses its own newest state. | seed 57: no revoked state is frozen |  |
| `freeze-at-the-look` | The freezer chooses from what it saw before the seal. | seed 3: no revoked state is frozen | 1 |
| `freeze-ignores-tails` | The freezer prefers the saved state to a tail. | seed 1: no revoked state is frozen | 4 |
| `ignore-accepted-choice` | The freezer ignores a choice that may have a certificate. | seed 136: three disks hold a freeze | 1 |
| `lowest-choice-wins` | Of two choices, the one with the lower ballot is kept. | seed 1132: three disks hold a freeze |  |
| `vote-under-lower-ballot` | A replica votes though it has promised a higher ballot. | seed 3368: three disks hold a freeze | 1 |
| `vote-before-flush` | A replica votes before the flush. | seed 0: three disks hold a freeze |  |
| `seal-before-flush` | A replica answers a seal before the flush. | seed 2: three disks hold a saved update | 1 |
| `copy-lifts-a-seal` | Copying a newer state lifts the seal. | seed 89: three disks hold a freeze |  |
| `certify-any-choice` | A certificate is attached to a choice that it is not for. | missed | 1 |
| `two-are-a-majority` | A writer takes two answers for a majority. | seed 1: three disks hold a saved fact | 36 |
| `freeze-for-a-stale-reason` | A replica freezes for a reason that it found before a long sleep. | missed | 1 |
| `refuse-a-dropped-signature` | A frozen channel's close is reported as refused when its signing job is dropped. | missed | 1 |
| `deadline-from-own-height` | A deadline is counted from a height that no majority has reported. | missed | 1 |
| `confirm-an-unsealed-order` | A close is confirmed before three replicas hold its intent. | seed 403: three disks hold a forced close | 1 |
| `closing-at-one-seal` | A writer is told that a channel is closing before its freeze is over. | seed 1: closing is final | 1 |
| `ignore-a-choice-of-no-state` | The freezer prefers an unsaved opening to an accepted choice of no state. | missed | 1 |
| `tombstone-with-no-vote` | A freeze that finds no state leaves its tombstone with no vote. | seed 293: only a finished channel is pruned | 1 |
| `share-before-flush` | A replica gives its share before the flush. | seed 1: three disks hold a saved update |  |
| `facts-before-flush` | A replica acknowledges facts before the flush. | seed 4: three disks hold a saved fact |  |
| `update-needs-no-flush` | An accepted update waits for some later flush. | seed 0: three disks hold a saved update | 2 |
| `release-with-no-check` | The secret is locked up for an update that nobody checked. | seed 1: no secret for an invalid update | 2 |
| `show-unchecked-tail` | A record leaves a replica with its tail unchecked. | seed 1: no invalid tail is shown | 4 |
| `read-unchecked-tail` | A new writer is shown a tail that is not checked. | seed 1: no invalid tail is shown |  |
| `view-own-unchecked-tail` | A look starts from the replica's own unchecked tail. | seed 1: no revoked state is frozen | 1 |
| `verdict-for-another-tail` | A late verdict is applied to whatever tail is there now. | seed 21: no invalid tail is shown |  |
| `settle-without-receipt` | Any receipt settles any tail. | seed 0: only saved updates settle | 1 |
| `withdraw-on-trust` | A replica drops its tail on the writer's word. | seed 9: three disks hold a saved update |  |
| `accept-any-saved-seq` | An update is acknowledged because another is saved in its place. | harmless |  |
| `accept-lower-stamp` | A tail gives way to one with a lower stamp. | seed 9: three disks hold a saved update |  |
| `copy-lower-stamp` | A copied tail replaces one with a higher stamp. | seed 1248: three disks hold a saved update |  |
| `unchecked-revocation` | A revocation is kept as a fact with no check. | seed 1: no false fact is kept | 2 |
| `refuse-on-doubted-data` | A fact is refused for what a doubted disk lacked. | missed | 1 |
| `merge-drops-facts` | A copy does not bring its facts. | seed 2: a rejoin copies everything | 1 |
| `copy-without-history` | A replica copies a state without the history up to it. | seed 1: history is whole | 3 |
| `state-before-all-history` | A state is taken with the first part of a long history. | missed | 2 |
| `skip-the-epoch` | A replica serves a writer whose epoch is superseded. | seed 5: one writer at a time | 1 |
| `promise-before-flush` | A replica answers a promise before the flush. | seed 1: three disks hold the epoch |  |
| `skip-the-restamp` | A tail that is saved again keeps its old stamp. | seed 3: three disks hold a saved update |  |
| `shares-ignore-the-stamp` | Shares of different attempts combine. | seed 3: three disks hold a saved update |  |
| `skip-the-takeover-read` | A new writer takes the first replica's word for where a channel stands. | seed 64: three disks hold a saved update |  |
| `takeover-ignores-tails` | A new writer does not save again the tail that it finds. | seed 2: three disks hold a saved update | 1 |
| `takeover-takes-any-tail` | A new writer does not prefer the highest stamp. | seed 114: three disks hold a saved update |  |
| `keep-tips-across-epochs` | A writer that takes a new epoch does not read its channels again. | seed 4556: three disks hold a saved update | 1 |
| `never-fenced` | A superseded writer takes a new epoch and goes on. | seed 5: one writer at a time | 1 |
| `refuse-a-sent-update` | An update that went out is reported as refused. | seed 10: refused changes nothing | 3 |
| `refuse-a-sent-close` | A close that a replica may act on is reported as refused. | seed 225: no needless close | 1 |
| `drop-an-unknown-update` | Another update takes the place of one whose caller has given up. | seed 331: a rejoin copies everything | 1 |
| `prune-before-the-freeze` | A buried channel is pruned while its freeze is unfinished. | missed | 1 |
| `prune-before-a-late-revocation` | A superseded close is forgotten while its revocation would still be of use. | seed 2079: only a finished channel is pruned | 1 |
| `one-refusal-for-two-orders` | A repeated refusal is taken to answer a later order too. | missed | 1 |
| `copy-counts-under-any-epoch` | A look counts a tail that was copied under a later writer's promise. | seed 1012: three disks hold a saved update | 1 |
| `copy-counts-after-a-seal` | A look counts a tail that was copied after a seal. | seed 12: no revoked state is frozen | 1 |
| `doubted-tail-counts` | A look counts a doubted replica's tail. | missed | 1 |
| `two-settle-a-tail` | A look settles a tail that two accept. | seed 0: only saved updates settle | 1 |
| `any-tails-settle` | A look adds up the acceptances of different tails. | seed 15: only saved updates settle |  |
| `settle-another-tail` | A look settles the replica's own tail, whichever three accepted. | seed 12: only saved updates settle |  |
| `acceptances-ignore-the-vector` | A look counts acceptances under any vectors. | seed 59: only saved updates settle |  |
| `receipts-stay-lost` | A writer leaves a lost receipt until the channel's next step. | seed 1: a node replaces lost receipts | 3 |
| `preimage-on-a-stale-replica` | A replica that is far behind counts towards saving a preimage. | missed | 3 |

## Births

These ran with the change that [births.md](births.md) describes.

| mutant | fault | simulator | tests that fail |
| --- | --- | --- | --- |
| `born-by-themselves` | Empty stores form a cluster with no bootstrap unless one holds a channel, and all births are one. | seed 20: a rejoin copies everything | 15 |
| `births-merge` | A replica takes messages of any birth. | seed 116: a majority finishes all work | 2 |
| `node-takes-any-birth` | A node follows whichever birth a majority has. | seed 190: three disks hold the epoch | 1 |
| `any-empty-store-is-a-founder` | An empty store that joins a cluster does not count as lost. | seed 20: a rejoin copies everything | 4 |
| `found-on-any-store` | A late request founds a cluster on a store that it did not name. | missed in 600 | 1 |
| `replaced-disk-looks-good` | A disk that returns after its replacement has voted does not count as lost. | seed 26: three disks hold a saved update | 1 |
| `replacement-votes-unannounced` | A rebuilt store votes before a quorum knows that it has taken another's place. | missed in 600 | 1 |
| `keys-of-any-birth` | Every birth has the same keys for a channel. | missed in 600 | 1 |
| `witness-exposes-nothing` | A store that stops short of its own witness does not count as lost. | missed in 600 | 3 |
