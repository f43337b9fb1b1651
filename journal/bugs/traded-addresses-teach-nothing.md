# A standby that slept while replicas traded hosts learns nothing from the four that answer at its addresses

- State: open
- Harm: minor
- Found by: a tester of moves
- Test: `test_a_standby_that_slept_while_replicas_traded_hosts_finds_them` in `faults/tests/test_moved_addresses.py`

**How it showed.** Both pairs of replicas traded hosts, and the fifth was down. A gateway that knew of no move served nothing.

**Cause.** A dialer accepts only the certificate of the slot that it expects, so no roster is exchanged.

**Left to try.** Take the roster from any of the cluster's replicas that answers. Searching every listed address for every slot was not built: a thousand nodes would make failing handshakes for as long as one replica is down.
