# W8: after a transaction that only locked, `daybook.position` was an old one

**Found by** the `promises2` tester, a model, as violations of the rule `fresh`. The first fix of W8 caused it.

**How it showed.** `BEGIN; LOCK TABLE t IN SHARE MODE; COMMIT` left the position of the statement before, so a token taken after that
barrier could miss the writes that it had waited for.

**Cause.** Positions had come to travel only with rows, and a lock or a caught error has none.

**Fix.** Such a transaction reports its snapshot's position at its commit, unless a query has given one. A transaction of only a
driver's own queries and savepoints still reports nothing.

**Wrong guess.** Testing whether any step could carry a position missed caught errors, which can but never do.

**Test.** The regression script `commit_reports_no_position`.

**A caught `NOWAIT` was still left out**, as the `third` tester, a model, found with that same script. A refused lock is not held, and its
step is taken back, so nothing showed that the transaction had looked. It now notes the refusal. Other errors that leave no step, such as
one at Parse, have read no rows, and still report nothing.
