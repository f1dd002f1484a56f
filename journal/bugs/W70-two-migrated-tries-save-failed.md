# W70: a failed request was saved after two tries had been given different answers

**Found by** the fixer of W70, a model, at the seeds 1511 and 4535 of the random test.

**How it showed.** A try failed. After a change of schema, a second got other answers, and a new error on the way to the first one. A third got the second's answers, was not given the first error, and was saved.

**Cause.** A statement with other values gets an error only in a try that has had another answer. That was judged by the latest try's answers alone, and not at all at a statement with an error of its own.

**Fix.** Every standing answer counts, at every statement.

**Test.** The story `twice` in `crates/session/tests/stories/refusals.txt`.

**Cost.** None known.
