# W10: a resumed dump loaded a table twice

**Found by** the `user` tester, a model.

**How it showed.** A new dump, in which a loaded table's first row had moved, gave that table all of its rows again.

**Cause.** A part's id had its own first row in it, so a changed part looked like one that had never been sent.

**Fix.** A part is named by what came before it alone, so a changed one meets the old receipt and is refused. The old id is still looked up
first. A dump of data alone has nothing before its first part, so each of its tables gets a note, and another such dump is refused until
the first has finished. The check of every order of steps then found that a dump cut off at the end of a part was "already loaded"; that is refused too.

**Cost.** One more query for each part. A dump of data alone writes an entry for each table, and one at its end.

**Tests.** `so_does_a_stopped_dump` in `crates/cli/tests/cluster/imports.rs`, and the script `dump_rows_twice`.
