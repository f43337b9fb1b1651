# A standby that slept while replicas traded hosts learnt nothing from the four that answered at its addresses

- State: fixed
- Harm: minor
- Found by: a tester of moves
- Test: `test_a_standby_that_slept_while_replicas_traded_hosts_finds_them` in `testing/faults/tests/test_moved_addresses.py`

**How it showed.** Both pairs of replicas traded hosts, and the fifth was down. A gateway that knew of no move served nothing.

**Cause.** A dialer accepted only the certificate of the slot that it expected, so no roster was exchanged.

**Fix.** Where a sound certificate names another member, the search greets that address under the other slots' names, and takes the roster. An address that is merely down costs no more than before.
