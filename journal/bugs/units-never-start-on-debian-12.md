# No replica's unit could start on Debian 12

- State: fixed
- Harm: stops
- Found by: the first run of the units under systemd
- Test: `scripts/try-units`

**How it showed.** On a new host every replica failed with `226/NAMESPACE`, and was tried again for ever.

**Cause.** The unit makes the store's folder in an `ExecStartPre=+` command, and names that folder in `ReadWritePaths=`. systemd 252 applies that line to such a command too, and fails if the folder is missing. `systemd-analyze verify` had accepted the units, and the tests read only their text.

**Fix.** Every such path may be missing. A store's folder that the unit does not make is tested for by a command of its own.
