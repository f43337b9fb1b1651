# A review of the core (4bd93d2)

I read the protocol, the store, the signer and the shells around them, looking for lost data, wrong answers and
stalls. Four faults came out. None could release a secret early or freeze a revoked state, and all four lie where the
simulator does not look: events, lists, a disk that hangs for good, and the held rejoin.

| fault | effect | fix, and what else I weighed |
| --- | --- | --- |
| Only a client's first subscription began with the replicas' recent events. | A node whose gateway stream broke never heard of a freeze or a preimage that came before its next stream. | Each subscription starts over. A backlog in the client would spare other streams the repeats, but is a second copy of what the replicas keep. |
| A list left out unchecked tails. | A receipt gets no flush of its own. If all five crashed just after an opening, the channel was in no list until it was next read, and could not be closed by its funding outpoint. | A worker checks the page's tails, as for a read. Flushing receipts would cost a quiet node a second flush for each update. |
| An urgent fetch waited for a peer whose disk hangs. | Such a peer answers pings, and its timeout grows to 8 s. An update that needed a replica that was behind waited that long. | A peer that has been late no longer keeps others from being asked. With two such peers in the test, the first update takes 567 ms, and later ones 21 ms at most instead of 8,041. A short fixed timeout would never let a slow peer finish. |
| A rejoin that began again forgot that it was held. | An old disk showed as trusted before its history was checked. The store still made its first vote wait. | The hold carries over. |

## The urgent fetch, again

The [independent check](audit.md) saw the same fetch cost 425 ms with no hung disk. To repeat it: one replica is paused for
good, a second for 5 s, and a third 0.1 s after the second wakes. Then every update needs a replica that is behind.

| build | longest wait, ms |
| --- | --- |
| 4bd93d2 | 300, 334, 334 |
| no peer keeps another from being asked | 309, 309, 305 |
| and a peer whose queue is growing is passed over | 322, 328, 311 |
| **and the first timeout is 16 ms, not 250** | 28, 18 |

I blamed the paused peer twice. The fetches that were lost went to the healthy ones, on connections that they had closed during
the pause. The first two changes stay, since with them two hung disks cost under 50 ms instead of 567. The timeout still doubles,
so a slow peer can finish, but a replica whose flushes take 200 ms now wastes about a quarter of a second on its first urgent fetch.

## What held

- `lsm-tree` 3.1.10 flushes a table, its folder, the manifest and `current` in that order, deletes merged files only
  afterwards, and passes read errors up through scans and merges.
- A worker's answers can be left waiting only if the jobs behind them are dropped as 2 s old. By then the writer has
  asked again, and that job sends them.

## Two doubts, settled later

Both were real, and each now has a test.

| fault | effect | fix, and what else I weighed |
| --- | --- | --- |
| A replica answered each peer on its newest connection. | A handshake that the peer had given up could end after its next one. Answers were then dropped until the peer dialled again after 2 s of silence. | Answers go where the last request came from. Falling back when the newer connection closes would not help while its close is lost too. |
| A replica followed the first two live peers, though a peer whose disk hangs answers pings. | With two such peers it copied only what requests needed, for good. | A peer whose listings or copies time out twice goes behind the others, and its batch keeps nobody else from being asked. In the test that takes under 1.7 s. After one timeout it may only be busy, and a change of peer costs a listing of every channel. |
