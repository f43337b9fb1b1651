# A running pool ignored `close_script_nodes` under `[settings]`

- State: fixed
- Harm: minor
- Found by: a tester
- Test: `each_new_setting_reaches_the_bundles_that_are_named_or_is_named_itself` in `crates/pool/tests/pool/folder.rs`

**How it showed.** The operator followed the page on Core Lightning. `pool renew` and `pool upgrade` succeeded, and a close to the channel's script was refused.

**Cause.** Only the marks' keys and `backup` went to existing cells, and nothing was said of the others.

**Fix.** That key is handed out too. Any other in which a cell differs is named, and not overwritten, since an adopted cell has its own sweep address and limits.
