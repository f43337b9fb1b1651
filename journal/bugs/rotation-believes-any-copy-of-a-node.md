# A rotation took any copy of a node's bundle for the node

- State: fixed
- Harm: stops
- Found by: a review that worked from the manual
- Test: `faults/tests/test_certificates.py`

**How it showed.** `rotate` rightly refused step 2 while the gateway lacked step 1. After one `status` with the offline copy of the node's bundle it went on, which would cut the gateway off. A node that had stopped held a rotation for ever.

**Cause.** A replica remembered only the last files that each member had shown.

**Fix.** It keeps the files of each process of a node, for as long as that process is connected.
