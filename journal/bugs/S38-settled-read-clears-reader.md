# S38: settling still cleared readers, by `now()`, the feed and request ids

**Found by** the `keys6` tester, a model.

**How it showed.** Three reads showed a record, and settled with no row: `WHERE due <= now()` inside `BEGIN`, `daybook.changes(0)`, and `daybook.request_succeeded(id)`.

**Cause.** [The fix of S19](S19-settled-read-as-other-role.md) listed the words that are unsafe, and missed these.

**Fix.** `readers()` gives a possible read its position only if all in its syntax tree, and in the views beneath, is known to be safe: the catalog's relations, `history()`, `diff()`, the feed of one table, and built-in functions that declare no use of the clock.
No string or parameter may have a word such as `today`. A read whose text does not say what it read has no position either.

**Not taken.** Recording the `now()` that was used. It changes the format, and the settler has no way to set it.

**Cost.** A record does not say whether it was inside `BEGIN`, so a lone query with `now()` cannot be settled either. Nor can one with a harmless system table, or a string such as `'call now'`. `daybook.reads` still has the position.

**What is left.** Records from 0.4.0 and before keep their position, so that their receipts replay. A reader's own uncommitted writes do not show, as the manual says. Stored text such as `now` that the query casts to a time is not noticed.

**Tests.** `only_a_read_that_is_known_to_depend_on_its_position_alone_can_be_settled` in `crates/session/tests/session/read_log.rs`, `read_log/settled_read_ignores_now` and `read_log/settled_read_still_goes_by_role`.
