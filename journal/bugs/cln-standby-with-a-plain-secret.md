# A standby with a copy of hsm_secret from before the seal could end its node, or close its channels

- State: fixed
- Harm: stops
- Found by: a tester of the connectors
- Test: `a_standby_takes_no_copy_of_the_secret_from_before_the_seal` in `crates/cln/tests/scripted/standby.rs`

**How it showed.** On a real `lightningd`, a standby got the secret from an early backup. With a bundle of its own, it opened the database and ended the running node. Without the line `wallet=`, it took over on an empty database, and a peer closed its unguarded channel. No release had this.

**Cause.** Both slips are found through the seal, and both checks passed a secret that had none.

**Fix.** `setup --standby` and a marked host's start refuse a secret with no seal.
