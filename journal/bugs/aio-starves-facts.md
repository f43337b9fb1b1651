# In a blackout, the asyncio writer never sends most of a channel's preimages

- State: fixed
- Harm: money
- Found by: an independent tester of the clients
- Test: `test_the_asyncio_writer_brings_all_of_a_channels_facts_to_doubted_replicas` in `testing/faults/tests/test_core_facts.py`

**How it showed.** Beside three doubted replicas, 12 tasks each saved one preimage of a channel, and retried. After 150 s only 4 had been sent, and the peer took back 1,600,060 sat.

**Cause.** A channel had one call out at a time. Doubted replicas keep a fact at once, but its call takes 10 s to end as unknown. What had waited 30 s was refused unsent, and its retry joined the back.

**Fix.** Facts with no step between them go out together. At first a waiting read parted them too, and another tester of the clients showed 5 of 8 preimages unsent. A read now waits beside the line, for the calls before it.
