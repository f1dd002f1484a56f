# R16: a bulk write waited for a lock on a row that it never touched, and ended it

**Found by** the `ledger` tester, a model.

**How it showed.** An update of 1,000 even ids met one brief lock. It then waited 2.1 s for the holder of id 1001, who got `40001`.

**Cause.** A claim of over 256 keys joined neighbours into ranges, and the leader took a waiter on a range for a waiter on each row in it.

**Fix.** Claims are exact up to 1,536 keys. A refusal as held now names the write, and a larger proposal claims only the keys that have been named.

**What remains.** After eight refusals, or [a tenth of its wait limit](R16-bulk-write-starves-behind-lockers.md), it is among busy lockers, and joins its keys as before, or it might never find them all free. A loser of real conflicts that reads over 1,536 keys in under 100 ms also still joins them.

**Test.** `a_bulk_write_neither_waits_for_nor_ends_a_lock_between_its_rows` in `crates/session/tests/session/lock_promises.rs`, and the regression `wide_claim_takes_lock`.

**Cost.** Claims can be six times as large. A large proposal is sent once more for each holder that it meets, up to eight.
