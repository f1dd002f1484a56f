# W19: a lookup of the past used the wall clock if it asked in another spelling

**Found by** the `past` tester, a model.

**How it showed.** `"now"()`, `$$now$$::timestamptz` and a stored `'now'` cast to a time gave a new value at each call, at one position.

**Cause.** Use of the clock, and of the catalog's names, was guessed from the statement's words.

**Fix.** The binder notes both, in `Bound`, and the guesses are gone. A cast of unknown text gets the position's time, but does not ask the
leader for a new entry, since then any `text::date` would need a log that can write. A literal that may read the clock stays in its statement.

**Tests.** `session/tests/stories/past_after_changes.txt`, and the script `clock_by_spelling`.

**Cost.** A statement whose literal has a word such as `today` is planned for itself.
