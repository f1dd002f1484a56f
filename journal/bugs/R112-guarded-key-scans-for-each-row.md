# R112: a join's key that fails scans the whole table for each row

**Found by** the `planfix3` tester, a model. **It is open,** and no fix has been tried.

**How it shows.** `e.kind = 1 AND p.id = e.ref::int` took 19.7 s as a hash join, against 2.3 s before W188's fix, on a busy machine.

**Cause,** by reading. After a key fails, every inner row is offered, and a condition on the outer row alone is tested for each.

**Test.** `queries/guarded_key_scans_for_each_row`, which is expected to fail.
