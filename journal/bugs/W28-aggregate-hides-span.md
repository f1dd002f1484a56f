# W28: a bound on `min(_time)` in an expired span gave no rows, or wrong ones

**Found by** the `clients4` tester, a model. The `guard2` tester had seen four more spellings.

**How it showed.** `HAVING min(_position) > p` listed an old record as new, once the horizon had passed `p`.

**Cause.** A condition on an aggregate's result reads no stamp, so it never reached the scan. Nor did a test inside an argument, one of a window's result, or one above a recursion.

**Fix.** `bind/summaries.rs` turns each into a condition on the rows beneath, which can only add a refusal. `max()` by a record's key is its latest version, and stays exempt.
Another table's value is now also checked under `NOT`, in `IS NOT DISTINCT FROM`, and on the left of an `IN`.

**What failed.** The first version took `max(_time) - min(_time)` for a test of one stamp, and refused it.

**Tests.** `session/tests/stories/expired_spans.txt`, and the script `having_hides_expired_span`.

**Cost.** "Who has made no change since" needs a time after the horizon, which it can answer only for those who have a retained version.
