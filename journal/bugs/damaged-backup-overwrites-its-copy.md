# A running node uploaded its deleted or damaged backup over the bucket's whole copy

- State: fixed
- Harm: lost data
- Found by: a tester of 0.7.0
- Test: `test_the_copy_outlasts_the_nodes_host_and_then_the_cluster` in `testing/faults/tests/test_backup_bucket.py`, and `a_snapshot_has_only_sound_lines_and_tells_of_lost_ones` in `crates/client/src/backup/file.rs`

**How it showed.** After the folder was deleted, the copy had 21 channels and none of 20 peers' names.

**Cause.** A copy that this process had sent was never merged, and the file's bytes went unread.

**Fix.** An upload is a snapshot of the lines that pass their checksums. If any reading since the last upload has missed a line that was held, the copy is merged first. Merging whenever the file shrinks would have brought every closed channel back. Each upload now reads the file twice, and needs its size in the backup's folder. A tester found that the snapshot at first needed a temporary folder, and blamed the bucket for an unusable one. Damage to a renamed peer's line also put the earlier name into the copy, so a merge now brings back the very name that was lost (`a_merge_brings_back_a_peers_lost_name_unless_it_has_a_newer_one`).
