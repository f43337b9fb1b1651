# A real disk stops the cluster that resumed on its image

**The problem.** Images from [the window](marks.md) serve. A real disk that was then started beside them passed for an old one, and rejoined. [Its values won by their stamps](bugs/restored-values-merge-by-stamp.md), and [a distant fork went unnoticed](bugs/distant-fork-goes-unmarked.md).

| option | verdict |
| --- | --- |
| Compare each channel's ancestry | History rows keep no digests, values have no ancestry, and a fork would be found in the middle of a merge. |
| Keep the sum of saved updates at each resumption | It never stops a sound cluster, but a real disk that lags on one channel hides its lead on another. |
| Keep the real disk out, and go on | The images would close at states that the disk shows to be revoked, which 0.6.0 prevented. |
| Trip for good | One image among four sound disks looks the same, and that is within the faults covered. |
| **Keep each slot's count of votes, and stop until the operator speaks** | Chosen. It is the only one that was built. |

The model (`testing/model/src/resumptions.rs`) shows that a disk contests just if it cast a vote that its slot's line lacks.

**Wrong guesses.**

- *The last resumption is enough.* A plain blackout on the images would then hide the real disks again. Each slot keeps 16. They are a record of their own, since `Meta` is part of every change's size.
- *Votes are enough.* A replica that the writer does not reach holds the same updates as copies. A trusted store now counts those too, once a flush. Counting them as the log is replayed failed the store's tests, since a store also writes merges of its own.
- *Every whole store should be counted.* While the bucket is away, three real disks resume beside two images that nothing vouches for, and the fourth real disk then stopped them (seeds 157 and 158 of the restores). Passing over every store that nothing vouched for was wrong too, since marks alone can let in three images beside it. [So was one `attest`](bugs/one-attest-lets-values-merge.md). It now takes three stores that need no mark.
- *A count can follow from any log.* [Not from one of 0.6.0](bugs/backup-of-0-6-0-contests.md).
- *Every resumption begins a life.* With `trust_after_reboot` none does, so the count leaps by 2^40.

**What stays.** The marks of forks, the kept shares and the date in a life could not go. Two histories still meet after a false word of the operator, with a real disk whose slot was [replaced](bugs/wrong-replace-publishes-a-revoked-state.md) or passed over by a false `attest`, with one that last voted under 0.6.0, with images that resumed under that release or over 16 blackouts ago, and if a clock gives the images a lower life than the real disk's. There they keep a revoked state unsigned, as in 0.6.0.

**The cost.** The real disk of a lone image stops a cluster that has lost nothing, until `attest --not-rolled-back`.
