# W250: a moment's lack of memory was taken for an answer

It was found while tracing one failure of `greedy_statements_are_refused_within_the_limit` on a crowded machine.

A statement that holds over 2 MiB is refused when all statements together pass their limit. The refusal is an ordinary error, and a moment later the same work can succeed. Some code asked only whether there had been an error.

| Where | What happened |
|---|---|
| A comparison of a computed date with a timestamp, or of a timestamp with one that has a zone | **A wrong answer.** Any error was taken to mean that the date is beyond all timestamps. `(day \|\| '')::date < at` lost a row, and `>` was true |
| `ALTER TABLE ... DROP COLUMN ... CASCADE` | **A view was dropped that did not use the column,** since it had failed to bind |
| Folding constants | A term was marked as failing, and its parents were then folded from the inside, which needs little memory. The answer was right, but it was not the refusal that the test expects |
| A formula's constant that needs its time zone | It was left without the zone. This was read in the code. The test has the case, but did not hit it |

**It stored wrong values too.** A tester, a model, had clients write a computed count while others took the memory. A build from before the fix committed 23 wrong rows of 2,921, and one with the fix 0 of 2,814.
Release 0.6.0 stored 0 wrong rows of 7,621, and its rule for dates applied only to a plain column. No build dropped the view in those runs, so they say nothing of that case. [The report](../testers-0.7.0-fourth.md) has the rest.

**A wrong guess.** The suspicion was that folding could give a wrong answer. It cannot, since a failing term keeps no error and is worked out again.

**Fix.**

- An error knows whether it is passing. A cancel, a time limit and memory that others hold are. Such an error is never put off as a value's own, and folding leaves its term alone.
- Binding and changes of schema ask in many places whether something still works. If they are ever refused memory, that is now their result. A cancel already worked that way.
- A date is beyond the timestamps only if its error says so.

**Not chosen.** Every refusal could have ended its statement for good. But a query goes on by a slower way after some refusals, and a value that is too large for the statement's own limit must wait until a row needs it.

**Test.** `session`: `passing_failures.rs` has others take the memory at each allocation of a statement in turn, and give it back after one refusal. It showed the first three rows above.
