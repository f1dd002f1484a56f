# W28: tests that name no expired span were refused

**Found by** the `past2` tester, a model.

**How it showed.** `coalesce(_until, 0) = 0`, the minute of the day and a test of each record's latest version got `YD002`.

**Cause.** The first fix of W28 took every shape that it did not know for a cut span.

**Fix.** A test passes if it sees the stamp only through `IS NULL`, a part of time that repeats, or a comparison that is whole either way.
Conditions stop at a step that picks the latest version.

**Tests.** `session/tests/stories/expired_spans.txt`, and the script `spanless_tests_refused`.

**Cost.** A record whose delete has expired has no latest version, and no error says so.
