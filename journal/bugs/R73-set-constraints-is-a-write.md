# R73: `SET CONSTRAINTS` counts as a write

**Found by** the `drivers` tester, a model.

**How it showed.** It gets `25006` in a read-only transaction. Outside `BEGIN` it uses up the reason.

**Cause.** It changes the transaction's state, so it is planned and replayed as a write.

**Fix.** **It is open.** No fix was built. As a command it would take another place in the records of requests that are stored already.

**Cost.** None.

**Tests.** `transactions/set_constraints_is_a_write`, which is expected to fail.
