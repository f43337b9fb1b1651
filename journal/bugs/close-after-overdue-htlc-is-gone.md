# Amid outages, a channel can be closed after its overdue HTLC has been removed

- State: seen
- Harm: stops
- Found by: a check of [unreleased work](../unreleased-work.md), which shares this code
- Test: none yet. It took 100 nodes, 40,000 channels and over a hundred faults

**How it showed.** Nine channels were closed with no order and no HTLC due. In each, the update that removed an expired HTLC had been saved 8 or more blocks after the expiry. None was revoked.

**Cause.** Not known. A minority may have sealed the channel while the HTLC was due, and a seal is never taken back.

**Left to try.** Play that order of events on the virtual clock.
