# A gateway's read could call a close final and lack a preimage that was 7 blocks deep

- State: fixed
- Harm: wrong answer
- Found by: an independent tester of claims on chain
- Test: `test_a_read_that_shows_a_final_close_has_its_preimages` in `testing/faults/tests/test_events_streams.py`

**How it showed.** The peer claimed our HTLC while the Bitcoin nodes were down. The first read after their return had a final close, a known chain and no preimage.

**Cause.** The gateway read the record, and then waited for what the chain shows. The preimage was saved during that wait.

**Fix.** It reads the record again afterwards.

**Cost.** One more round for each read of a closing channel.
