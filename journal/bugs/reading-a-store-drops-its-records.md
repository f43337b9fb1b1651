# `export-values` and `recover` dropped a file of the last store's records if one block failed to read for 3 s

- State: fixed
- Harm: lost data
- Found by: a tester
- Test: `no_reader_changes_records_whose_index_it_cannot_read` in `crates/store/tests/store/survivors.rs`

**How it showed.** With one store left, a passing read error hit a file's index during `export-values` or `recover --dry-run`. The manifest was rewritten without that file. With the disk well again, `recover` found no channel, and a cheat of 9,000,000 sat went unpunished.

**Cause.** A replica drops such a file, since its peers have the records. The readers shared that code. `recover` opened the real folder, and the export edited the manifest before it turned to its stand-in.

**Fix.** Every reader opens the records through a stand-in of links, and the file is dropped from the stand-in's manifest alone. `recover` still opens the real history, which keeps a file that it could not read.
