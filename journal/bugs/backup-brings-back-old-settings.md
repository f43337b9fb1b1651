# No page said to change the backup's sweep address, so replacing machines brought the old one back

- State: fixed
- Harm: minor
- Found by: an independent tester of the operator's tools
- Test: none, since only the manual was wrong. The tester's control changes the backup, and passes

**How it showed.** The address was changed as documented. All five machines were later replaced from the backup, and a peer's close paid the old address.

**Cause.** The steps for a change left out the backup's cluster files.

**Fix.** [They name it](../../docs/configuration.md#settings-that-must-match).
