# `INSERT ... SELECT ... AS OF` gave the query and the defaults the same random values

**Found by** the `txn` tester, a model (txn-11).

**How it showed.** Each row's secret token was its public id.

**Cause.** A value is a hash of the statement's seed and a count of draws. The query of the past and the write each had a count of their own.

**Fix.** The count is in the run's `Budget`, which both share.

**Test.** `crates/write/tests/scripts/draws.test`.

**Cost.** None.
