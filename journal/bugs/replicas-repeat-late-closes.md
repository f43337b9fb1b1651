# On a starved machine all five replicas signed the same late closes, and a mass close crawled

- State: fixed
- Harm: money
- Found by: a developer, who traced a restart amid 10,000 closes
- Test: `slow_replicas_share_a_backlog_of_late_closes` in `crates/claims/tests/chain/slowness.rs`

**How it showed.** On eight cores that other work overloaded, 4,847 of 10,000 closes were unconfirmed after 17 blocks that came 3 s apart. Each block took about 270 closes, for about 750 children that were sent.

**Cause.** In a claim's last block, and from then on, every replica is due for it. All five went through the backlog in the same order.

**Fix.** Among equally urgent claims, a replica begins with those that it is the first to send (`claims/src/broadcaster/plan.rs`). No bid changes. In the test, 2,000 closes confirm where 864 did.

**Cost.** In that last block, a slow replica's claims wait until another has sent its own.
