# A power cut just after `init` lost the six units

- State: fixed
- Harm: minor
- Found by: a review that worked from the manual
- Test: none, since it takes a disk that can lose power

**How it showed.** The seeds, keys and cluster files were whole, and the units were empty or gone.

**Cause.** They were written with no flush.

**Fix.** They are written like every other file of a bundle.
