# A pattern for a whole Thai or Hindi word was refused

**Found by** the `values2` tester, a model. The fix of W34 caused it.

**How it showed.** `words ~ '\yน้ำ\y'` got `0A000` on each row with the tone mark, in new statements and stored ones.

**Cause.** For a word boundary, all marks of one length in the text became one symbol, so a pattern that named a mark could not be run.

**Fix.** Marks that the pattern tells apart get different symbols, in both pattern and text (`pattern_marks.rs`). Stored patterns: see `W34-stored-forms-read-anew.md`.

With that, `[[:upper:]]` and `[[:lower:]]` are all letters where case is ignored, as in PostgreSQL, and `[[:upper:]]` is back in the test from which it had been taken.
`frozen_rules.rs` keeps its digest for the first reading, and holds the second to the same classes.

**Tests.** `tests/differential/test_readings.py`.

**Cost.** There are 42 symbols of two bytes, so a pattern with a boundary that names more such marks, one by one, is refused, whatever the text.
