# W110: A role that may only insert can load its own rows again

**Found by** the `imports2` tester, a model.

**How it showed.** With exit 0: an edited file after its table or a column was renamed, or an excerpt of a tenth.

**Cause.** Such a role cannot search the table. Its list of loads is under the table's name alone, and a sample of 64 rows misses a short excerpt.

**Fix.** None has been tried yet. **It is open,** and [open.md](open.md) has a fix to try.

**Cost.** None.

**Tests.** `files/loader_copies_load_twice`, which is expected to fail.
