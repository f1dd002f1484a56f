# S33: a true receipt of an earlier release failed its replay

**Found by** the `operator5` tester, a model.

**How it showed.** A receipt of 0.3.0 over `history()` or `diff()` got "the log does not bear out its `answer`" if it had a `VARCHAR(n)` column. No row differed.

**Cause.** Those functions now give such a column no length, since older versions may be longer. The replay compares the names of types too.

**Fix.** At a position from before the upgrade, a receipt may have a length where the replay has none. Names and rows must still be equal.

**Cost.** That length is not checked in such a receipt.

**Tests.** `upgrades/old_history_receipt_refuted`.

**What failed.** At first any text in the brackets passed, in any query, as the `lead6` tester, a model, showed (`evidence/false_receipt_fields_pass`). It must now be a number, in a query of versions.
That was first told by the letters `diff` in its text, which the `audit7` tester, a model, got past (`evidence/word_diff_excuses_false_length`). The binder now says so.
