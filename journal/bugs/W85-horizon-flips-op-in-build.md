# W85: the horizon turned an update into an insert

**Found by** the `ledger3` tester, a model.

**How it showed.** A change of key during `ADD PRIMARY KEY` read as `insert` once the horizon had passed it.

**Cause.** With the definitions of that time gone, the code asked whether the index had entries. The rule is whether it was valid.

**Fix.** The transaction that ends a build stores the position that it read. It cannot know its own, so the few entries between the two are looked up in the log.

**Tests.** `write/tests/races/backfill.rs`, and the script `horizon_flips_op_in_build`.

**Cost.** One more member in a stored index.

**Left.** A key that 0.4.0 or earlier built has no such position, and is judged as before.
