# After a blackout, a gateway's image fenced its living original if it was the first to reach three replicas

- State: fixed
- Harm: stops
- Found by: a tester of the fixes
- Test: `test_an_image_that_is_first_to_reach_doubted_replicas_leaves_its_original_serving` in `testing/faults/tests/test_core_gateway.py`

**How it showed.** Three doubted replicas told the image that they heard no writer. They then heard the original for 15 s, and the image took over once they were trusted. Nothing that was saved is lost.

**Cause.** The [check for images](image-asks-too-few.md) keeps its verdict, however long the takeover then waits.

**Fix.** Only replicas that can give a promise count in the verdict. The takeover needs three of those anyway, and they need only the first page of a rejoin, so no gateway waits longer.
