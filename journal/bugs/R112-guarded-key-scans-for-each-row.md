# R112: a join's key that failed scanned the whole table for each row

**Found by** the `planfix3` tester, a model. No release had it.

**How it showed.** `e.kind = 1 AND p.id = e.ref::int` took 19.7 s as a hash join, against 2.3 s before W188's fix, on a busy machine.

**Cause.** After a key failed, every inner row was offered, and a condition on the outer row alone was tested for each.

**Fix.** Such conditions are tested first, once, by a join and by a scan whose path has failed.

**Cost.** A join that has further conditions works out a key that can fail twice.

**Test.** `queries/guarded_key_scans_for_each_row`.
