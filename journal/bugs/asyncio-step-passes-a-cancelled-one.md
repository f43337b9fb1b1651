# The asyncio writer sent the step behind a cancelled one, so a resend of the saved step was refused as invalid

- State: fixed
- Harm: wrong answer
- Found by: a tester
- Test: `test_only_the_same_step_follows_a_cancelled_one` in `clients/python/tests/test_aio.py`

**How it showed.** `wait_for` cancelled a step during a stall. It was saved, and so was the next. Its resend, which the manual asks for, then got `CAUSE_OUT_OF_ORDER`, and its signatures were gone.

**Cause.** Only an error ended the steps that waited behind a call.

**Fix.** A step whose caller gave up ends them too, up to a resend of it. A task can be cancelled with its answer already set, as a tester showed of the first fix, so the next step waits until the caller has woken.
