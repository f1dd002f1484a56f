# W186: history that a policy cannot judge was called expired

**Found by** the `console` tester, a model.

**How it showed.** Under a policy on a column that was added later, a timeline said "at position 0; earlier ones have expired". Its receipt got `42501`, and typing the key of a hidden record found none.

**Cause.** Only the timeline's own requests knew where the role's past begins. The pages went by the cluster's horizon.

**Fix.** Each table comes with that position, and the one function that writes a `history()` for the pages takes it.

**Cost.** None.

**Test.** "history that a policy cannot judge is not called expired" in `tests/console/meanings.test.js`, in Chromium. It failed without the fix.
