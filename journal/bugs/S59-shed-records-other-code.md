# S59: a projection that sends its clients away records another error than it gives

**Found by** the `checks` tester, a model, once `tests/outside` asked a record of each `57P01`. **It is open,** and no fix has been tried.

**How it shows.** The client gets `57P01`, and `daybook.reads` has `YD003`: 61 times in one run on an overloaded machine.

**Cause,** by reading. The connection aborts the statement with its `YD003`, which records that, and only then replaces it with the dismissal.

**Test.** None in CI yet. The rule `read-log-refusals` of `tests/outside` shows it.
