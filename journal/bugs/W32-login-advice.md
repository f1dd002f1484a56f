# With the log down, a login was told to use another projection

**Found by** the `console` tester, a model, in Chromium.

**How it showed.** No projection could have done better (console-11).

**Cause.** A projection cannot tell a log that is down from its own cut link, and the hint assumed the second.

**Fix.** The hint names both, and `daybook status`, which can tell.

**Test.** "with the log down, ..." in `tests/console/console.test.js`.

**Cost.** None.
