# W68: plain `BEGIN` readers stay on a failed request's snapshot

**Found by** the `retries4` tester, a model.

**How it showed.** A request under a plain `SET` failed at a query before its write, so its id stayed set. Each later plain `BEGIN` that starts with the same lookup read the failure's snapshot, of every table, and got `22023` at its commit.

**Cause.** `follow` exempts only `READ ONLY`, and cannot tell any other reader from a try. The fix of W68 caused it.

**Test.** The regression `plain_reader_stays_stale`.

**Open.** The finder's mend: follow a differing answer only after a write. A try could then branch on today's answer, pass the error by, and commit.
