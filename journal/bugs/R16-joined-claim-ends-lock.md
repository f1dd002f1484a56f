# R16: A bulk write ended the locks between its rows, or starved for sparing them

**Found by** the `votes2` tester, a model, and the `core4` tester, a model.

**How it showed.** An update of 5,000 even rows that met two holders in turn then ended a lock on two odd rows. After a cursor `WITH HOLD`, an update of 60,000 rows beside short locks got `YD003`, and so did an insert of two million with no other client. Each came from the fix of the one before.

**Cause.** A claim of many keys joins neighbours into ranges. Claimed whole, those wait for every lock inside them. Claimed exactly and in pieces, the waits add up, and lockers come back meanwhile.

**Fix.** It asks for the joined ranges without waiting. A denial now names what others hold or await there. It then claims the ranges at once, less those parts in which it writes nothing. The exact pieces are gone.

**Cost.** One more round trip for such a write. A message changed. A lock that is taken within that round trip, or beyond the first 2,048, is still waited for.

**Tests.** `a_bulk_write_that_joins_its_rows_spares_a_lock_between_them`, `a_claim_that_may_not_wait_is_told_what_others_hold_or_await`, and the scripts `bulk_write_ends_unrelated_lock` and `held_cursor_write_starves`.

**What is left.** The `core5` tester, a model, showed both gaps: `bulk_write_ends_late_lock` and `held_cursor_write_ends_lock`. A client that holds a lock elsewhere passes a waiter, so the first gap lasts for the whole wait.
After a cursor `WITH HOLD` both are new, since the exact pieces had neither. The fix was kept: they cost a locker one `40001`, and the pieces failed a large write for good, even with no other client.
To try next: mark a claim as joined, and when a lease lapses against only such waiters, deny them with that range in place of ending the holder.
