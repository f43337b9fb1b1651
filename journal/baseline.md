# The baseline

The tag `baseline` is b4c7938faa2b7aee07a6e0dfca2cc12c41e5005b: the first commit with the whole main job, the
demo, the checker and every test passing. An earlier candidate, 0a7ca85, fails one test.

It is already fast, because the single checker and batched facts went in before that test was fixed. The plain
design, with all five checking and signing, is 20675f9, and [signature-duties.md](signature-duties.md) has its
figures.

Timed in turn with 4d68152, three times each, with a new trace each time, on a 32-core AMD EPYC whose host had
other tenants. 40,000 channels. The first pair at 3,000 a second ran for 60 s, and the others for 15 s. Every
update was saved and checked, and opening the channels took 3.2 to 3.8 s.

| ms | `baseline` | 4d68152 |
| --- | --- | --- |
| p50 at 3,000/s | 1.51, 1.40, 1.39 | 1.46, 1.38, 1.40 |
| p99 at 3,000/s | 5.86, 6.95, 5.09 | 5.30, 3.51, 4.47 |
| p99 at 20,000/s | 2,221, 1,401, 1,516 | 1,294, 1,031, 756 |

The later commit is ahead in each pair on p99, but at 3,000 a second the ranges overlap, and the median is
unchanged. Waking the warmest worker and writing to the checker first were expected to take 0.1 ms off it, and
show nothing.
