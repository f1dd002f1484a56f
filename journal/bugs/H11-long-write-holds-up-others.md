# H11: a long write's hold on the schema delayed commits to other tables

**Found by** the `links2` tester, a model. [An earlier fix](H11-schema-changes-starve-writers.md) caused it.

**How it showed.** A clerk's insert, open across one `GRANT`, waited 1.9 s at `COMMIT` for an unrelated job.

**Cause.** Having lost to the `GRANT`, it claimed the schema. That claim queued behind a second `GRANT`, which waited for the job.

**Fix.** After one loss to the schema, a long run takes the schema only if it is free, and a short one does not claim it. Only after a second loss does either queue for it.

**What remains.** A write that loses to two changes can still wait behind a third, for up to 3 s. It needs its turn, or endless changes would starve it.

**Cost.** Beside endless changes of schema, a write may run once more.

**Test.** `transactions/long_write_holds_up_others`, which depends on timing. There is no certain test, since the hold's lease runs on the real clock.
