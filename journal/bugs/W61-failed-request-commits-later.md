# W61: a request that had failed in a savepoint committed when it was sent again

**Found by** the `commits` tester, a model, in the fix of W4.

**How it showed.** A repeat read today's values and committed. Other statements under the id got no `22023`. A request with two errors committed at its second repeat.

**Cause.** I had deleted the recording at `ROLLBACK`, thinking that the refusal replaced it. A refusal has no earlier results. It also overwrote the one before, so a repeat's
handled error displaced the fatal one.

**Fix.** Every refusal stands until it is withdrawn. When a try that has written rolls back straight after such an error, its whole record is committed too, now also
after `ROLLBACK TO` and `RELEASE`, and without a second run. Any other answer in between, such as a timeout, leaves the id free for the retry.

**Test.** `crates/session/tests/stories/refusals.txt`, from "A request whose client gives up".

**Cost.** A second commit for such a request. If its connection ends with no `ROLLBACK`, only the refusals stand, so a repeat reads afresh and may take another path.
