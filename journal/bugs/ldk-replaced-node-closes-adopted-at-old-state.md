# A replaced LDK node signed a cooperative close of an adopted channel at an old state

- State: fixed
- Harm: money
- Found by: an independent tester of the LDK connector
- Test: `an_adopted_channels_close_is_signed_only_once_its_shutdown_is_saved` in `crates/ldk/tests/node/cooperation.rs`

**How it showed.** A peer paid 8,000,000 sat through the standby, asked the old node to close, and got its whole 10,000,000 sat back. The same happened if the close was agreed in an outage and the node then died.

**Cause.** `sign_closing_transaction` went straight to the node's keys. Only a commitment waited for the store.

**Fix.** The signature waits until a majority has a manager with the shutdown. A replaced node cannot save that, and a later node takes no payment on the channel.

**Cost.** Such a close takes one more commit, and waits while there is no majority.
