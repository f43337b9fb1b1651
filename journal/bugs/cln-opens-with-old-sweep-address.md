# Core Lightning opened channels with the replaced sweep address, on one cut-off replica's word

- State: fixed
- Harm: stops
- Found by: an independent tester of the connectors
- Test: `test_the_settings_name_the_address_in_force` in `testing/faults/tests/test_sweep_address_in_force.py`, for the rule that the gateway and the connector now share

**How it showed.** The address was changed while replica 0 was cut off. A new channel named the old one as its upfront script, so its cooperative close was refused and forced.

**Cause.** The connector took the first status that named an address. [The gateway's fix](settings-give-old-sweep-address.md) had not reached it.

**Fix.** Both call `Status::agreed_sweep_address`, which asks for three replicas.
