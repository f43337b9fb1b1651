# After a blackout, a gateway's image fences its living original if it is the first to reach three replicas

- State: open
- Harm: stops
- Found by: a tester of the fixes
- Test: `test_an_image_that_is_first_to_reach_doubted_replicas_leaves_its_original_serving` in `faults/tests/test_core_gateway.py`

**How it showed.** Three doubted replicas told the image that they heard no writer. They then heard the original for 15 s, and the image took over once they were trusted. Nothing that was saved is lost.

**Cause.** The [check for images](image-asks-too-few.md) keeps its verdict, however long the takeover then waits.

**Left to try.** Judge again until the takeover can succeed. Waiting for three wholly trusted replicas may hold a rebooted gateway up through a rebuild or a salvage, so the check belongs in the takeover's own retries.
