# R148: three faults of a result or an error that waits

**Found by** [the simulator's fresh seeds](../fresh-seeds-0.7.0.md). None lost a write or gave a wrong answer.

## An error that never left caused a conflict

**How it showed.** In seed 1021672982492796, a statement in a savepoint was denied. The refusal's record was late, so its client got `YD003` and returned to the savepoint. After a `GRANT`, the transaction got `40001`, though it had seen nothing that changed.

**Cause.** The error counted as seen before its record was safe, so every later run had to give it again. The simulator had allowed this for a broken constraint.

**Fix.** Such an error is now forgotten, and the simulator's allowance is gone for transactions without a request id. A request keeps the error, since its record has every statement.

**Test.** The scenario `unseen-error-is-no-conflict`. Both of its halves got `40001` before the fix.

## A denial left before its record

**How it showed.** In seed 2181851673271387, a count was withheld after a `REVOKE`. Later statements had run, so the `42501` ended the connection. Its record was not yet in the log or with the witnesses.

**Cause.** No error that ends a connection waited for its record, but the manual excepts only some classes of errors.

**Fix.** The error of a withheld result waits like a statement's. Other endings, such as `25P03`, still do not.

**Test.** None. The seed passes, but other changes had moved its trace, so that shows little.

## New answers, and then a denial

**How it showed.** A transaction that changed no row was held for over a second while its policy was altered. It got the answers of the new policy, and then `42501` in place of its commit.

**Cause.** A commit relies on its conflict with the change of the catalog to run again, and one with no writes has no conflict. So it was refused. Handling that error then ran it again, and gave the new answers.

**Fix.** It runs again before it finishes, if its held results would be refused today.

**Test.** Six seeds of the stress run, which passed with the fix. No test in the tree reaches it on purpose.
