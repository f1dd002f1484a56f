# W70: a failed request was saved if its first try had gone on from a refused lock

**Found by** the `retries3` tester, a model. 0.3.0 has it too.

**How it showed.** The second try got the lock, was not given the first's `23505`, and committed.

**Cause.** A refusal was matched by its place, and a transient error leaves no step.

**Fix.** A statement that each try has sent only once gets its error at any place. Counting transient errors would have broken the match for a try that sends a refused statement again.

**Test.** The regression `skipped_step_saves_failed_request`.

**Cost.** It is still missed if its place has moved and it was also sent earlier with the same values, or takes its values from a serial.
