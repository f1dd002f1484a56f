# W68: every retry got `40001` in a quiet cluster

**Found by** the `retries6` tester, a model. The fix for [a failed request with a serial](W70-serial-and-lock-save-failed.md) had caused it.

**How it showed.** After a migration, retries passed by a handled error, and then went on from `YD001`, as every try did.

**Cause.** Any error that is no outcome, at any place, counted as a reason why the next try might meet the error.

**Fix.** `40001` needs a timeout or a refused lock at or before the error's place. If both the answers and the schema have changed, those may explain the branch, so the answer is `22023`.

**Test.** The regression `later_skip_retries_for_ever`.

**Cost.** A retry with a serial, which a busy lock takes past the error after a migration, gets `22023`, though another might commit.

**What is left.** `40001` goes on for as long as that lock is busy, or that statement times out.
