# A replica that root ran advised removing its sound store, and root's commands left files that the service could not read

- State: fixed
- Harm: wrong answer
- Found by: an independent tester
- Test: `testing/faults/tests/test_root.py`

**How it showed.** With `sudo` and no `-u`, a start or `--check` said that the store "belongs to another user; remove it". A renewal of certificates by root left keys that only root could read.

**Cause.** One message served a stranger's link in `/dev/shm`, where removal is right, and the store, where it loses a copy. Only the gateway's tenure kept its owner.

**Fix.** For a store or a durable witness the message names both users. Root is refused before it makes any folder. Everything else that root writes takes the owner of the file that it replaces, or of its folder.
