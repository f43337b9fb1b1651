# The simulator's judge took a pong from a cluster that was born by mistake for an all-clear

- State: fixed
- Harm: minor
- Found by: the simulator
- Test: none of its own, since the fault was in a test

**How it showed.** One seed of 8,000 failed "no needless wait for a proof". A late pong of a second birth had reached a trusted replica, which rightly ignored it.

**Fix.** The judge counts only the pongs that a replica may hear: those of its own birth, and those of empty stores.
