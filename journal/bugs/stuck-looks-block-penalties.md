# Beside a half-rejoined replica, looks that could never end filled the window, and no cheat was punished

- State: fixed
- Harm: late penalty
- Found by: a tester of the stores
- Test: `looks_that_wait_for_trust_hold_up_no_penalty` in `crates/claims/tests/chain/little_trust.rs`, and `crates/consensus/tests/protocol/stuck_looks.rs`

**How it showed.** A replica rebooted on a full disk, a zone failed, and HTLCs fell due on 80 channels. No penalty was mined in 3 blocks.

**Cause.** A replica that is trusted for any channel counts as serving, so a trusted look at another channel waited for it for ever. A penalty's look queued behind those.

**Fix.** Looks that need no trust have a window of their own, and the watcher's trusted look ends once the doubted leave it no majority (`consensus/src/close/rounds.rs`).

**Cost.** Twice as many looks may be out at once.
