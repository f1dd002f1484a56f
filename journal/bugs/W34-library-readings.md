# The parser and the regex library read some text in their own way

**Found by** the `specs` tester, a model (specs-7).

**How it showed.** `'-5' ~ '^[+--]?[0-9]+$'` was false. The Kelvin sign matched `[a-z]` under `~*`. `\M` took a combining mark for a letter.
`NOT EXISTS (...) IS NULL` applied `NOT` first, and `u&"..."` was an operator.

**Cause.** Brackets, letter case and boundaries were left to the library, and those tokens to the parser.

**Fix.** `pattern_syntax.rs` reads brackets itself, and writes each letter's other cases. For a boundary, marks in the text are replaced by symbols of
the same length before the search (see `W34-word-pattern-refused.md`). `EXISTS` gets brackets before an operator, and `U&"` is refused.

**What failed.** Making `[[:upper:]]` all letters under `~*`, as PostgreSQL does, changed the digest of `frozen_rules.rs`. It was done later, once stored definitions kept their reading.

**Tests.** `small_library_differences`, and `tests/differential/test_readings.py`.

**Cost.** Such patterns gave other answers in stored views and checks too, until `W34-stored-forms-read-anew.md`. A stored `NOT EXISTS` keeps its meaning.
