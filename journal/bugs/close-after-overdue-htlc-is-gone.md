# Amid outages, a channel can be closed after its overdue HTLC has been removed

- State: seen
- Harm: stops
- Found by: [the last check](../last-check.md#the-two-failures)
- Test: none in CI. `acts_of_100_nodes` in `scripts/check-promises` showed it

**How it showed.** Nine of 40,000 channels were closed with no order and no HTLC due. In each, the update that removed an expired HTLC had been saved 8 or more blocks after the expiry. The commitment went out 10 to 26 s after that update, and once 166 s after. None was revoked.

**Cause.** Not known. One guess is that a minority sealed the channel while the HTLC was due, and the freeze was finished later, as [the protocol](../../docs/protocol.md) says. The checkers would then be too strict.

**Tried.** Nothing.
