# Core Lightning hung for good once the stock `hsmd` had died

- State: fixed
- Harm: stops
- Found by: a tester
- Test: `the_signer_ends_with_the_stock_one` in `crates/cln/tests/scripted/health.rs`

**How it showed.** After a kill of that one process, `lightningd` answered nothing and sat in `waitpid`, so its supervisor never restarted it.

**Cause.** It waited for the signer, which had dropped its child and noticed the death only at the next request.

**Fix.** The watch owns the child, and ends the signer with it.
