# The simulator required a rejoin to hold a preimage whose HTLC had ended, because a retry saved it again later

- State: fixed
- Harm: minor
- Found by: the simulator, in 1 of 20,000 seeds with `--answers`
- Test: seed 70004983 of those, replayed before and after

**How it showed.** It looked like lost data. A replica began to rejoin at update 6, and copied update 7, which ended an HTLC and so dropped its preimage. Update 8 brought the same hash back, and three trusted replicas saved the preimage again. The judge took that for the save from before the rejoin.

**Fix.** A fact is owed only if it has been of use in every saved state from the request's start to the record's own.

**Checked** by a second reader: the replay shows the replica dropping the facts as it settles update 7, and the next save after update 8. A record that has not reached the ending update still owes the fact. The later save is still required of three disks at every instant, and of all five at the end.
