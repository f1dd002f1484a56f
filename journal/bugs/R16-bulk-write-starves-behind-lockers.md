# R16: a write of over 1,536 keys starved beside a few row lockers

**Found by** the `links2` tester, a model. [An earlier fix](R16-wide-claim-takes-lock.md) caused it.

**How it showed.** Eight clients each locked a row for about a second, again and again. An update of 2,000 rows got `YD003` every time.

**Cause.** It waited for one named row at a time, while the other lockers came back. The wait limit passed before the ninth refusal, at which it would have claimed all its keys.

**Fix.** It also claims them all when it is refused again after a tenth of its wait limit.

**Cost.** This undoes a part of the earlier fix, since that claim joins neighbours. A write of over 1,536 keys that meets a second holder after such a wait may wait for a lock between its rows, and end it once its lease has passed, as in 0.4.0. Exact claims in several steps would avoid that, and were not tried.

**Test.** `long_waits_for_single_rows_leave_time_to_wait_for_all_of_them` in `crates/projection/src/client/held.rs`, and `transactions/bulk_write_starves_behind_lockers`.
