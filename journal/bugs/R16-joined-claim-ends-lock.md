# R16: A bulk write ended the locks between its rows, or starved for sparing them

**Found by** the `votes2` tester, a model, and the `core4` tester, a model.

**How it showed.** An update of 5,000 even rows that met two holders in turn then ended a lock on two odd rows. After a cursor `WITH HOLD`, an update of 60,000 rows beside short locks got `YD003`, and so did an insert of two million with no other client. Each came from the fix of the one before.

**Cause.** A claim of many keys joins neighbours into ranges. Claimed whole, those wait for every lock inside them. Claimed exactly and in pieces, the waits add up, and lockers come back meanwhile.

**Fix.** It asks for the joined ranges without waiting. A denial now names what others hold or await there. It then claims the ranges at once, less those parts in which it writes nothing. The exact pieces are gone.

**Cost.** One more round trip for such a write. A message changed. A lock that is taken within that round trip, or beyond the first 2,048, is still waited for.

**Tests.** `a_bulk_write_that_joins_its_rows_spares_a_lock_between_them`, `a_claim_that_may_not_wait_is_told_what_others_hold_or_await`, and the scripts `bulk_write_ends_unrelated_lock` and `held_cursor_write_starves`.

## Late locks, and many

**Found by** the `core5` tester, a model, who showed both of those gaps. A client that holds a lock elsewhere passes a waiter, so the first gap lasted for the whole wait.

**Fix.** A range that is claimed only for writing, and is not a whole table, no longer ends a row lock. When that lock's lease passes, the leader tells the waiter to claim again.
The writer also names one of its own keys in each taken range that has any, so a holder that is really in its way still ends. If a denial is full, it waits for the named holders of its own rows, or else asks about the keys beyond them.

**Rejected.** A field that marks a claim as joined would change a message within one cluster version. Asking again before any late lease can pass needs no help from the leader, but gives up the writer's turn every 2 s.

**Cost.** The write still waits up to 2 s for a late lock between its rows, and then loses its turn and is sent again. Beside more than 2,048 busy locks [it starved](R16-bulk-write-starves-behind-batches.md), and mending that undid a part of this fix.
A projection without this fix names no keys, so under a leader with it such a write can wait out its limit behind an idle holder.

**Tests.** `a_joined_span_ends_no_row_lock_unless_its_claim_names_the_row`, `a_bulk_write_spares_more_locks_than_a_denial_names_and_waits_for_one_beyond_them`, and the scripts `bulk_write_ends_late_lock` and `held_cursor_write_ends_lock`.

**What is left.** A transaction that has lost a conflict joins its reads too, and such a range [still ends a lock inside it](R16-losing-bulk-write-ends-lock.md).
