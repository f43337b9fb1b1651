# Journal

One file for each design decision: the problem, the options tried, their numbers and the wrong guesses. A file's figures belong to the commit and the
machine that it names. [docs/](../README.md#documentation) describes the product as it is, and [Performance](../docs/performance.md) has the current figures.

[bugs/](bugs) has a file for each bug, whether open, fixed or a stated limit: who found it, how it showed, its cause, its fix or what was tried, and its test.
[open-work](open-work.md) says what is left to do, [checks-of-0.7.0](checks-of-0.7.0.md) and [checks-of-0.6.0](checks-of-0.6.0.md) how the last two releases were checked, [finds-on-0.7.0](finds-on-0.7.0.md) what the earlier finds show now, and [unreleased-work](unreleased-work.md) what the history holds beside the releases.
[disagreeing-pages](disagreeing-pages.md) says how the contradictions in the manual of 0.5.0 were settled.
[leads](leads.md) has the suspicions about 0.3.0 that have no such file, and what became of each.

## The protocol

| file | decision | what settled it |
| --- | --- | --- |
| [protocol](protocol.md) | A Paxos instance for each channel, with no leader | By argument: one round trip and not two, and no election |
| [shares](shares.md) | Replicas share a key, and the answers are locked under it | Sharing the secret itself has all five spend 280 µs on a check before they answer |
| [births](births.md) | A cluster is bootstrapped once, and its keys derive from that birth | The old rule signs a revoked state in 8 steps |
| [replace](replace.md) | Without three trusted peers, a lost store counts only on the operator's word | Two unmounted disks and one zeroed block signed a revoked state |
| [proofs](proofs.md) | A later receipt or secret stops all our commitments | The replicas held the evidence, and published a revoked state |
| [exclusion](exclusion.md) | Survivors exclude a replica that is away for 10 minutes, or on the operator's word | Stalled time in repairs of hours falls from 36.1% to 18.5%. With 25 s it is 16.6%, but a moving partition stalls 34.7% and not 0 |
| [fencing](fencing.md) | Every message carries the newest epoch, and no node's word raises a vector | One ping could stop the cluster for good |
| [closing](closing.md) | "No state" is voted on like any other choice | Without the vote, two freezes differ in 10 steps |
| [lost-receipts](lost-receipts.md) | The writer asks for tails, and a look can find one saved | Needless closes in 6,000 removals fell from 9 to 0 |
| [admission](admission.md) | A proposal carries the limits that it is judged by | By argument: one refusal then proves that no tail exists |
| [forwards](forwards.md) | The writer declines our own HTLC, and saves what the peer has signed | Of a flood of 2,898 HTLCs, over 500 were lost, and now none |
| [settings](settings.md) | Claims pay the address that three name, or else the fee wallet | One dissenter had taken 10 to 24% of the penalties |
| [values](values.md) | The node's state goes in numbered registers, where the highest stamp wins | By argument. A read moves 1.5 GB, and not a majority's 4.5 |
| [formats](formats.md) | Stored bytes are fixed, and grow through unused values | By argument: one new field would have voided every frozen channel |
| [tickets](tickets.md) | Each read and each step voids the channel's earlier tickets | Under late and repeated requests a checker had 326 findings, and now has none |
| [outcomes](outcomes.md) | A failure is stored, and outranks a later preimage | Nothing else says which came first after a restart |
| [lone-tails](lone-tails.md) | A rejoin drops a tail only if three trusted peers lack it | Both wider rules freeze a revoked state in the model |
| [takeovers](takeovers.md) | A gateway replaces another only at the operator's word, which names the epoch | A backup has the same bytes as a standby |
| [fee-share](fee-share.md) | The node declares its share of a fee, and a channel's limits are fixed at its opening | Histories that need opposite verdicts have the same commitments |
| [named-votes](named-votes.md) | A full replica's vote names a saved state by its digest | Naming a tail too leaves a channel with no close in the model |
| [salvage](salvage.md) | A proven loss makes the stores lost, and no command overrides that | Setbacks and `accept-loss` had nine open bugs |
| [dated-lives](dated-lives.md) | Incarnations count on from the date | Nothing else ranks whole images above the real disks |
| [kept-shares](kept-shares.md) | A tail that gives way leaves its shares behind, and three of one attempt prove the update | Without the count, 65 of 200 restores sign a revoked state |
| [marks](marks.md) | After a blackout, three stores must be vouched for by a mark outside the machines | Three rounds of merging histories had left seven bugs that publish a revoked state or lose data |
| [contests](contests.md) | A real disk stops the cluster that resumed on its image | Only its count of votes tells it from an old disk, and one image among sound disks looks the same |
| [heights](heights.md) | A height grows old, and is never unknown | Three guesses at whose payment an offer is had each left a loss |
| [statements](statements.md) | The node states its new offers and its peer's dust limit | The commitments alone cannot show either |
| [rations](rations.md) | On half-full disks the writer is slow to sign for HTLCs that nothing has paid for | A flood on 48 channels stops with a third of the disk free |
| [crates](crates.md) | The protocol's types, its two sides and its policy are four crates | The simulator's runs are the same, event for event |

## Disks

| file | decision | what settled it |
| --- | --- | --- |
| [store](store.md) | A pre-written log, with checkpoints in `lsm-tree` | 1,288 bytes written for an update, against 2,618 and 7,652 |
| [sound-data](sound-data.md) | A failed read is no damage, a damaged store keeps what it can read, and a freeze logs no state | With one `EIO` on each replica, 10 of 10 cheats are fully punished, against 0. On full disks 600 of 600 large channels freeze, against 324 and 528 |
| [disk-faults](disk-faults.md) | Damage is mended in place, and a full or hung disk stops no penalty | With 20 flipped bits on each of five replicas, all were whole 1.1 s after finding them |
| [age](age.md) | Old history goes to a file for each channel, which is never merged and is deleted whole | 156 bytes written for an HTLC at any age, against 493 and rising. 30 bytes kept for an HTLC was missed |
| [store-speed](store-speed.md) | Files are freed in steps, and flushes spaced out under load | The longest wait at 30,000/s fell from 18.4 to 5.0 ms. A million channels in 1 GiB was missed |
| [slow-start](slow-start.md) | After a reboot a replica listened before it had checked its history, which [sound-data](sound-data.md) undoes | With one slow disk, service resumes in 1.17 to 1.27 s, against 2.7 to 5.7 |
| [recovery](recovery.md) | A rejoin gets a head start on the backlog | The third replica was trusted after 0.8 and 2.0 s, against 1.3 and 14.6 |
| [durable-witness](durable-witness.md) | A file on a second disk exposes a restored store, even after a reboot | Trusting it after a reboot cuts stalls from 10 to 30% to 0.1%, but one whole image could then publish a revoked state |
| [bucket](bucket.md) | Marks go to an S3-compatible bucket by conditional puts, or to a folder | 100 blackouts resumed by themselves, and 100 restores signed nothing |
| [static-backup](static-backup.md) | Each node keeps a file of its channels, and payment keys come from 1,000 fixed ones | The earlier backup recovered nothing once five stores were lost |
| [recover](recover.md) | The claims engine runs with no cluster, and a signer that accepts no certificate | The balances of 1,000 channels came back to the satoshi, less fees |
| [reserve-room](reserve-room.md) | A full replica logs no more of a channel's states than it has reserved for | 60 closes of grown channels log 0.2 MB, against 8 |
| [lost-by-record](lost-by-record.md) | A damaged store is lost only for the records that the damage reached | Three different bad blocks had stopped the cluster for good |

## On chain

| file | decision | what settled it |
| --- | --- | --- |
| [fee-bumping](fee-bumping.md) | A small premium that rises with the deadline and our backlog | 10,000 closes in time at 1.28 times the going rate, against 7.85 for a climb to the budget |
| [budgets](budgets.md) | Budgets follow what we would lose, and bids the last block | On stale estimates, 1.42 times the least fee, against 2.55 for a blind climb |
| [overpaying](overpaying.md) | No claim pays more than it can save, and a channel's HTLCs share one budget | A cheater's bluff costs 1,517 sat, against 8,001,011 |
| [fee-coins](fee-coins.md) | One address, with coins shared out among the replicas that are up | With a zone down no close was late, against 6,426 with fixed shares |
| [mempool](mempool.md) | Watch the mempool, regroup around rivals, and share what was sent | A contested penalty takes 1 block, against 8 |
| [doubting-the-node](doubting-the-node.md) | Doubt in a Bitcoin node stops only what cannot be undone | With slow look-ups 10 of 10 cheats are punished, against none |
| [slowness](slowness.md) | Work ends for want of a majority or an answer, and never at a fixed time | 250 large channels froze in 1 s and 30 MB, against 54 in 60 s and 3.5 GB |
| [alarms](alarms.md) | An alarm waits for its evidence, not for a timer | No false alarm in 20,000 seeds, against 3 in 5,000 |
| [fee-wallet-ledger](fee-wallet-ledger.md) | Each HTLC has a reservation in the fee wallet, and everything else has only the surplus | A short wallet keeps 96.5% of the optimum on average, against 81% for whole reservations |
| [price](price.md) | A bid follows the last block, and climbs by the blocks since its first only if that block shows a reason | A timeout pays under 20,000 sat after a long outage, against 4,275,000 |
| [siblings](siblings.md) | Clusters recognise each other's closes, and each assumes that the others have its backlog | 10,000 closes in two clusters at 1.39 times the least fee, as in one |
| [held-change](held-change.md) | A transaction that a peer can pin holds only its reservation and the surplus | Of 3,000 sieges of a short wallet none loses a reserved HTLC, against 12 |
| [mass-cheat-work](mass-cheat-work.md) | Preimages are saved together, and a block ends no turn for a penalty just sent | Signing was only 4% of the CPU. The watchers' own fell by half |
| [late-closes](late-closes.md) | Far HTLCs yield to a promised close | With CPU to spare, 3,530 of 10,000 closes are late, and none without reservations |
| [room-in-blocks](room-in-blocks.md) | Claims with days left wait while closes need the blocks | Without that, 549 of 10,000 closes were late |
| [closes-before-updates](closes-before-updates.md) | Peers have a thread of their own, and updates give way to closes | In overload 50 of 50 cheats are punished in two blocks, where most were late |
| [insured-rate](insured-rate.md) | An HTLC is admitted only if the wallet can win it at one insured rate | What runs out is coins, and a spike after admission cannot be declined |
| [kept-insurance](kept-insurance.md) | The ledger keeps what insures the admitted HTLCs | A cushion in the surplus was spent by own payments and blind claims |
| [own-payments](own-payments.md) | The writer tells its own payments from forwards by itself | A short wallet had cost each offer a round trip |
| [one-valuation](one-valuation.md) | Admission and the ledger keep the same books | Three admitted forwards were lost under flat fees |
| [holding-caps](holding-caps.md) | No transaction holds more of the fee wallet than it could pay | 964 of 1,000 HTLCs expired beside 3 BTC |
| [last-blocks](last-blocks.md) | How coins are dealt in an HTLC's last blocks | Four mends had each added a case, and testers found three more losses |
| [own-blocks](own-blocks.md) | How the market is read in blocks that our channels fill | A block that was half ours hid a rise and a fall in fees |
| [channel-stories](channel-stories.md) | A transaction is ours by its witness, and the tombstone keeps the story | A new sweep address had zeroed a channel's total |

## Many nodes and pools

| file | decision | what settled it |
| --- | --- | --- |
| [nodes](nodes.md) | A channel is named by its node, and each node has its own epochs and secret | By argument: ownership needs no stored state |
| [sharing-time](sharing-time.md) | Nodes take turns, a flood keeps no queue, and busy nodes share packets | Forty nodes cost 1.07 times one node's CPU |
| [sharing-the-wallet](sharing-the-wallet.md) | Preimages are shared, and each node has its part of the fee wallet | A node that uses up its part stops only its own forwards |
| [values-on-disk](values-on-disk.md) | Values go in files that a checkpoint writes once | With 6 GB, a replica restarts in a second and takes about 100 MiB |
| [shipping](shipping.md) | History is copied from file to file | A rebuild runs at hundreds of MB a second, against 37 |
| [coin-hint](coin-hint.md) | A replica pays fees from a checked list while its node scans | Bitcoin Core runs one scan at a time, for minutes |
| [moves](moves.md) | Three peers vote a successor in, one move at a time, and a draining replica serves until then | The model broke four simpler designs |
| [pool](pool.md) | The map follows what each cell has accepted, and can only add replicas | A wrong map stops and deletes nothing |
| [pool-progress](pool-progress.md) | The unknown satisfies nothing, and work that does not begin gives way | One bad standby had stopped a cell's repairs for good |
| [pool-wire-change](pool-wire-change.md) | The placer decides a change of wire version once | Three places decided it, and split a cell |
| [playing-pools](playing-pools.md) | The player makes faults under the real agents | Nothing that was killed may start before its time |
| [pool-at-scale](pool-at-scale.md) | A pool of 15 hosts was tried on separate machines | It saved about 53,000 a second, and only in overload |
| [pool-on-machines](pool-on-machines.md) | The pool's capacity is measured on five hosts | They do not hold their share: signatures, packets and flushes fill their cores |

## Speed

| file | decision | what settled it |
| --- | --- | --- |
| [time-table](time-table.md) | Where an update's wait goes, beside the hardware's limit | The replicas mostly wait for flushes in series, and none is a straggler |
| [roofline](roofline.md) | One replica checks and signs, and replicas report their load | With a zone down the p99 at 15,000/s fell from 97 to 50 ms in one experiment, and from 44 to 40 in another. 40,000/s was missed |
| [signature-duties](signature-duties.md) | The five do not all check and sign | 94 to 100 s of CPU, against 290 to 299 with all five |
| [signature-cost](signature-cost.md) | Our own builder, which uses the secrets that we know | 12% off a check and 18% off signing, beside LDK's |
| [curve-work](curve-work.md) | Vouchers, and large commitments on all cores. Keys were derived ahead too, and no longer are | 966 HTLCs take 18 ms, against 52. An ordinary update's CPU hardly fell |
| [transport](transport.md) | Borsh frames on a raw TLS stream | A frame fails alone. A gRPC stream is only 30 to 40 µs slower |
| [throughput](throughput.md) | The writer sends fewer packets, and gets no more threads for it | p99 at 30,000/s of 8.4 to 13 ms, against 38 to 64 |
| [writer-pacing](writer-pacing.md) | Each size of update has its own line in the writer, and each replica three streams | Beside 1,500 heavy channels the others' p99 is 10 to 25 ms, against 29 s. 60,000/s was missed |
| [crowd-queue](crowd-queue.md) | Writers go by the queue that each answer reports | Limits for each writer let a thousand of them triple the work |
| [packets](packets.md) | A busy cell's writers ask three replicas at once, and two later | 19 packets for an update, against 27 |
| [side-by-side](side-by-side.md) | Log and witness are flushed side by side | With flushes of 1 ms the median fell by a third |
| [flush-spacing](flush-spacing.md) | Flushes are spaced by the machine's load | A flush costs 200 to 300 µs of CPU, whatever it holds |
| [own-cores](own-cores.md) | The I/O thread and the flushes can have cores of their own | A fifth off the wait, where no other way of writing gained anything |
| [writer-hand-overs](writer-hand-overs.md) | The client runs on one event loop, with a second thread under load | It won at both 3,000 and 15,000 a second. [Its threads](writer-threads.md) and [its lock](writer-lock.md) have the earlier trials |
| [idle](idle.md) | A replica with nothing to do rests | 2.1 to 2.6% of a core, against 3.6 to 4.0. The aim of 0.5 was missed |
| [replica-load](replica-load.md) | Closes go out 512 at a time, and to a second replica after 50 ms | 100,000 closes hold up an update for 22 ms, against 3.4 s. The aim for CPU was missed |
| [lock-holds](lock-holds.md) | Pages and copies go in short turns, and a replica that is catching up gets no duties | The longest wait in a zone's faults fell from 55 to 113 ms to 27 to 47, on one machine |
| [backlog](backlog.md) | A duty leaves a replica that has fallen behind | The longest gap in saves fell from 1,383 to 186 ms |
| [wake-ups](wake-ups.md) | No spinning, no pinning, and no lock for callers | Spinning doubled the p99, and the best design gained 6% |
| [capacity](capacity.md) | A million channels stay in memory | 1,779 MiB after 50 million updates |
| [earlier-figures](earlier-figures.md) | The manual keeps only the newest release's figures | Separate machines, the long run and the LDK fleet were last timed on earlier releases |
| [baseline](baseline.md) | The first whole version is kept to measure against | The wait for a replica that is behind is 23 to 37 ms, against 429 to 513 |
| [comparison](comparison.md) | Every doubt goes to PostgreSQL and etcd | Tuning cut etcd's failover from 1,239 to 223 ms |

## Nodes and operators

| file | decision | what settled it |
| --- | --- | --- |
| [ldk](ldk.md) | The signer keeps an outbox, and refuses a revocation that skipped it | Without the outbox, payments stuck after 66 of 200 |
| [ldk-store](ldk-store.md) | The cluster is the node's store, and takes only the manager's changed bytes | 6,900 bytes a commit, against 3,240,000. Twice LDK's speed was missed |
| [ldk-one-store](ldk-one-store.md) | An LDK node keeps its store in the cluster | With its own store a claimed payment could be lost, with no possible fix |
| [ldk-claims](ldk-claims.md) | A claim is saved before LDK makes it | Each other order of the two effects had its bug |
| [ldk-declines](ldk-declines.md) | LDK declines one HTLC as it arrives | Raised deltas let one payer stop all forwards |
| [fleet](fleet.md) | Forty LDK routers, each with its own cluster, on five shared machines | 750 payments a second, at 24 KB of log each against 220. The hop's and the cluster's waits were missed |
| [ldk-faults](ldk-faults.md) | Only the persister vouches for a monitor, a move is marked and locks the old store, and LDK's races are kept out of the store | A storm of kills, lies and openings found four more faults |
| [cln-standby](cln-standby.md) | Core Lightning's journal is in the node's database, and a standby takes over before it opens that | 100 kills closed no channel |
| [cln-releases](cln-releases.md) | A release runs if its daemons pass a replay | One point release changed an order that no table shows |
| [cln-without-cluster](cln-without-cluster.md) | Beside a cluster that is behind, a node signs nothing and asks its peers to close | An old folder looks like the newest |
| [cln-trial](cln-trial.md) | An operator's week with Core Lightning, repeated | It found four faults in the manual, and none in the product |
| [close-scripts](close-scripts.md) | A listed node may fix a channel's closing script at its opening | Two ends with one address forced the close |
| [gateway](gateway.md) | Other languages get the Rust writer behind gRPC | The hop adds 0.5 ms at the median. Batches carry 29,900 updates a second, against 22,800 |
| [python-client](python-client.md) | An asyncio writer batches by itself, and the gateway groups its results | At 3,000 updates a second the p99 fell from 414 to 27 ms, over 4,000 channels |
| [late-requests](late-requests.md) | A step names what it follows. The gateway judged the rest by their connection, which [a later fix](bugs/late-step-replaces-saved-one.md) undoes | A request held across a restart lost 3,000,000 sat, and now loses none |
| [gateway-restarts](gateway-restarts.md) | A restart takes over only from the gateway's own last run | A note that it was fenced misses the gateway that was down at the time |
| [closing-answers](closing-answers.md) | A certificate opens the frozen state's answers, and failed HTLCs are found again from the chain | The node heard of a timeout 244 blocks late, and now at a depth of 6 |
| [guards](guards.md) | The idle are pushed out, and each kind of caller has its own share | Under floods the gateway peaked at 241 MiB, against over 6 GiB |
| [operations](operations.md) | The witness is in `/run`, and the runbook is drilled under load | A rolling restart's longest wait was 20.4 ms |
| [revoking-certificates](revoking-certificates.md) | One certificate can be revoked, and its node's channels go on | A rotation needed three steps on every host |
| [monitoring](monitoring.md) | Alerts name the cause | Each fired within two minutes on a real Prometheus |
| [backup-bucket](backup-bucket.md) | The static backup goes to a bucket, under keys that cannot write marks | It has to leave the node's host by itself |
| [ldk-recovery](ldk-recovery.md) | A node never resumes an old manager, and a recovery closes every channel | Eight open bugs end, with 1,470 lines fewer |
| [ldk-images](ldk-images.md) | What an LDK node does on whole images | A revoked freeze, a lost write and a store on which no node could start |
| [cln](cln.md) | Core Lightning is guarded by a signer, taps and a plugin | The cluster needed no addition, and a tenth way to lose money turned up |

## The checks

| file | decision | what settled it |
| --- | --- | --- |
| [model](model.md) | A search of our own, with no messages in its states | About a million states a second on eight cores |
| [simulator](simulator.md) | The oracle sees every share and flush, and not only what clients are told | An answer before the flush fails at seed 0 |
| [sieges](sieges.md) | A hostile peer gets runs of its own, judged block by block | The first release fails 279 of 1,000 |
| [mutants](mutants.md) | Each safety rule is weakened, to see that a check notices | Of 818, three survive |
| [checker](checker.md) | A run is judged from its record alone | 50 million updates take 71 s of one core |
| [audit](audit.md) | A second checker, which shares no code with the first | 179 random storms found two faults, and no broken safety promise |
| [player](player.md) | Signing runs ahead of the clock, and checking behind it | At 30,000/s they would take 14 cores from the timed machine |
| [simulated-chain](simulated-chain.md) | A cheat enters the mempool with an imaginary fee | By argument: reorgs and replacement then need no special case |
| [conformance](conformance.md) | The code is read against the BOLTs and the sources that it relies on | One mismatch lost an HTLC, and another hid a theft |
| [seams](seams.md) | The defaults are read for ways to lose money | Six faults, none of which could release a secret early or sign a revoked state |
| [review](review.md) | The core is read for what the simulator does not look at | Four faults, none of which could release a secret early |
| [ci](ci.md) | Work for the CPU and tests against the clock take separate stages, and a mark excuses one result | The tests against the clock mostly wait: 4,000 s on seven cores |
