# W4: `daybook sql` failed after its write had committed

**Found by** the `clients` tester, a model.

**How it showed.** `daybook sql 'UPDATE ...; COPY rx TO STDOUT'` said "unexpected message from server", exited with 1, and had written.

**Cause.** The driver's reader of simple queries cannot take `COPY`'s messages, which come after the commit.

**Fix.** A script with `COPY` is refused before it is sent, by the server's own parser. Any error that is not the server's says that the
statements may have committed.

**Test.** The regression `sql_fails_after_commit`, which needs no timing.

**Cost.** None: no `COPY` worked there.
