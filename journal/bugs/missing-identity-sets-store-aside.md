# A sound store whose `identity` was missing was set aside, though `log/identity` was whole

- State: fixed
- Harm: stops
- Found by: an independent tester of the operator's tools
- Test: `either_copy_of_the_identity_may_be_missing` in `crates/store/tests/store/files.rs`

**How it showed.** The file was deleted on three replicas, as the docs advise for one that will never read again. Each moved its whole store to `damaged-1/` and began empty, and the cluster stayed stopped.

**Cause.** A start took a folder with no `identity` for a new one, without a look at the copy.

**Fix.** Either file is enough, and the scrub writes the other again. A start that was killed while it made or set aside a store leaves the copy only beside all the other files, so that store is judged as it was before.
