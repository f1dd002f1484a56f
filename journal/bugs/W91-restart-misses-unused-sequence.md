# W91: `RESTART IDENTITY` missed an owned sequence that no column drew from

**Found by** the `clients4` tester, a model.

**How it showed.** After `DROP DEFAULT`, `TRUNCATE ... RESTART IDENTITY` and `SET DEFAULT`, the count went on.

**Cause.** `TRUNCATE` looked only at the columns. The ownership was kept, though the finder guessed otherwise.

**Fix.** It restarts the table's unused sequences too.

**Test.** The regression `restart_misses_unused_sequence`.

**Cost.** None.
