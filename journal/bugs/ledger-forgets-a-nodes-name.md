# After the replicas restarted, `ledger` booked a removed node's money under its id

- State: fixed
- Harm: wrong answer
- Found by: a tester, who exported one period twice
- Test: `test_a_removed_node_keeps_its_name_in_the_books_through_restarts_and_every_disk` in `testing/faults/tests/test_operator_books.py`

**How it showed.** The rows of a closed period changed from `paris` to a hex id, with no note. `claims` did the same.

**Cause.** A replica had a node's name only in memory, from its certificate.

**Fix.** A replica keeps the names in `node-names`, and asks its peers for any that its store's nodes lack. A name is checked against the id, which is its hash. No format changes.

**Why not the authority's folder.** An accountant's read-only bundle lacks it, so two people would get different books.

**What stays.** A node that last connected under 0.7.0 goes by its id until it connects again.
