# A plain start of an LDK node can run on despite an adopted channel's kept proof, and a paid payment is then reported as failed

- State: open
- Harm: wrong answer
- Found by: an independent tester of the fixes
- Test: `a_plain_start_loses_no_doubt_of_a_kept_proof` in `crates/ldk/tests/node/recoveries.rs`

**How it showed.** On a restored cluster a peer proved an adopted channel lost and closed it, and the node stopped as `Behind`. Once the close was mined, a start with `Guard::open` ran on. The recovery after it gave `PaymentFailed` for 2,000,000 sat that had been paid, with no `Alarm`, in 2 runs of 2.

**Cause.** A plain start only loads the kept proof, and LDK asks for no signature once the close is mined. LDK then drops the payment as the manager is next read, before `list_doubts`. The doubts of an adopted channel have no hashes, so they rest on that list alone.

**Tried.** No fix has been tried. The likely one: a plain start that reads a kept proof stops as `Behind`, unless a recovery has given that channel up.
