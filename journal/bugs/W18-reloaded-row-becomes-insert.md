# W18: a reloaded row's update became an insert at the horizon

**Found by** the `record` tester, a model.

**How it showed.** After `BEGIN; TRUNCATE; INSERT ...; COMMIT` on 2,000 rows, `history()` gave an `update`. Once the
horizon had reached that entry, the same version was an `insert`.

**Cause.** The new space stored an insert, which was shown as an update only while the old space's row was retained.

**Fix.** The transaction stores the update itself, for the row or for an added key's entry (`write/src/dml/reload.rs`).

Always showing a delete and an insert would have mended old entries too. It was not taken: a key would have two versions at
one position, so `ORDER BY _position DESC LIMIT 1` would call a live row deleted, and a large table would differ from a small one.

**What is left.** A reload that 0.3.0 stored still turns into an insert when the horizon reaches it. Its entry does not say
that there was a row, and the horizon removes the only versions that do. `W18-stored-reload-becomes-insert.md` has what was tried.

**Tests.** `session/tests/stories/past_after_changes.txt`, the moves of the horizon in `session/tests/session/past/twins.rs`,
and the script `reloaded_row_becomes_insert`.

**Cost.** Each key inserted after such a `TRUNCATE`, in its transaction, is looked up in the old space. See also
`H26-reload-starves.md`.
