# The log's fuzzer failed on its own seed, and so fuzzed nothing

- State: fixed
- Harm: minor
- Found by: an independent checker of the release
- Test: the target `log` in `testing/fuzz/`

**How it showed.** It panicked at once, on the seed that `testing/fuzz/README.md` has made.

**Cause.** The judge, not the product. Since 5df9420 a damaged store keeps what it could read and is marked as lost, but the target still asked for an earlier image with no such mark. CI only compiles the fuzzers.

**Fix.** The mark is allowed only where damage is reported, and the store must then count as empty. 447,344 runs found nothing.
