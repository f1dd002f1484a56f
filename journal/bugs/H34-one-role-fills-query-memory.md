# H34: one role's running statements could fill `query_memory_mib`

**Found by** a model, while H8 was being fixed. No record says which.

**How it showed.** Beside many long sorts of one role, another role's sort got `54000`. Once sorts spilled, it took what cannot, such as `array_agg`.

**Cause.** Running statements had a limit each and a total, but no share for each role, as idle holdings have.

**Fix.** A role's reports share three quarters, and past that they wait. They also give way to another role's. See [the queue](../report-queue.md).

**Cost.** A report that gives way does its work again.

**What is left.** The queries inside writes have no share.

**Tests.** `limits/one_role_fills_query_memory`, `limits/reports_queue`, and `crates/queue/tests/crowds.rs`.
