# One unreadable backup in the bucket stops `recover` for every node

- State: open
- Harm: minor
- Found by: a tester
- Test: `test_the_other_nodes_copies_are_fetched` in `testing/faults/tests/test_backup_archived.py`

**How it shows.** Two nodes keep their backups in one bucket. It lists both, but answers the read of one with 403 `InvalidObjectState`, as it does for an archived object. `recover --backup URL` ends with "cannot read the bucket", names no file, and sweeps nothing of the other node. `backup fetch` stops there too. The sound copies can still be fetched with another S3 tool.

**Cause.** The first failed download ends them all (`crates/quorumwatch/src/backups.rs`). [The tolerance for bad files](one-empty-backup-stops-recover.md) begins after the downloads.

**Next.** Name the file, use the others, and fail at the end.
