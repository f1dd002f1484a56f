# W109: A dump of data alone can load twice

**Found by** the `imports2` tester, a model.

**How it showed.** With exit 0, in tables with no key: one small table dumped again after a larger dump; `--rows-per-insert` with the first row gone; `COPY` and then `--inserts`; an edited dump after a migration.

**Cause.** A dump has one sample for all its tables. It hashes statements and not rows, and is listed under the table's id.

**Fix.** None has been tried yet. **It is open,** and [open.md](open.md) has a fix to try.

**Cost.** None.

**Tests.** `files/dump_rows_load_twice`, which is expected to fail.
