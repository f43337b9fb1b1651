# Incarnations and epochs count on from the date

**The problem.** Whole images and the real disks both count on from the backup. So the earlier history often ranked higher: [its put won](bugs/restored-values-merge-by-stamp.md), and [its disk missed the image](bugs/rebooted-disk-misses-its-image.md).

| option | result |
| --- | --- |
| Tripped stores stamp their writer's values anew | Not built. It needs a proof, rewrites every value, and does nothing for lives. |
| Leap by a fixed amount after each blackout | The real disks may have leapt as often. |
| Raise every promise to the date when a rejoin ends | A rejoin drops an earlier epoch's tails, so real disks would give up more of them. |
| Each writer bids by its own clock | A node could then use the counter up, and replicas would disagree on what is allowed. |
| **The life of a store that may be an image is at least the date, and a new writer bids at least the third highest life** | The vector is agreed and stored already, so no message or format changes. Three images must all begin a life before they serve. |

Any higher number does as well as the next in every rule, so the model is unchanged, and a wrong clock only leaves things as they were. The simulator's clocks are reset and years ahead at random. A second is the unit, which is enough for 68 years in half of the counter.
A node that takes more than one epoch a second on average runs ahead of it, and so does an epoch that tripped stores have lifted, for 12 days.

With dates in every protocol test, 492 of 500 passed. Seven of the others name absolute numbers, and one is the scene with no date.

The first build fenced the only writer in 22 of 678 restores. A real disk stored a lifted epoch only if that was far above its own, and after a second loss the dates had put it just above. A doubted store now keeps any later writer that it hears of.

## Since 0.7.0

[Marks](marks.md) keep images from serving, so epochs no longer count on from the date: that only chose whose put won a merge. Lives still do. Without the date, a real disk whose machine had rebooted does not notice that its image has served, gives up its last share, and [a revoked state is signed](bugs/rebooted-disk-misses-its-image.md). A false `attest` still leads there.
