# W23: a JDBC batch that was sent again was written twice

**Found by** the `leads` tester, a model.

**How it showed.** A batch of 1,000 inserts and its repeat left 1,745 rows.

**Cause.** In autocommit the driver sends a Sync every 255 or so statements. The first of those transactions uses the id up.

**Fix.** After a repeat of several statements outside `BEGIN`, under an id from a plain `SET`, a write with no id gets `55000` until the id is set or reset. A simple
query is exempt, since no driver cuts one. The manual says to turn autocommit off.

**Test.** `the_rest_of_a_repeated_batch_is_refused` in `crates/session/tests/session/repeats.rs`, and the regression `jdbc_batch_written_twice`.

**Cost.** A short batch that was repeated whole cannot be told from a long one, so its session's next write without an id is refused too.
