# W70: a try that went on from one that left off was not given an earlier try's error

**Found by** the fixer of W70, a model, at seed 2287 of the random test.

**How it showed.** A try failed. After a migration, a second got a new error before that place, and left off. A third went on from it, with other values than the first, and was not given the first's error.
It could commit. After [the fix for unstored answers](W70-unseen-answer-passes-error.md) it got `22023`, which the random test caught.

**Cause.** Its first answers came from the second try's record, and were never compared with the first's. So it counted as having had no other answer.

**Fix.** A try that resumes counts as having had one, if a standing error lies beyond what it has seen.

**Test.** The story `further` in `crates/session/tests/stories/refusals.txt`.

**Cost.** Such a try must meet every standing error, and gets each at its place whatever its values.
