# H30: A pause of the log's disks cost a locker its lock

**Found by** the `status2` tester, a model.

**How it showed.** Four clients locked, updated and committed one row. Each pause of 1.5 s in the log's syncs gave one of them `40001`, within its lease and one term.

**Cause.** A proposal that has not committed after 250 ms makes its projection open a new link. It can renew no place until that link's entry commits, which the same pause holds up. After a second the leader took that for the projection's silence.

**Fix.** The leader counts no silence against a place while its link has not committed. Leases run as before.

**Cost.** A dead projection's locks last until a second after that link commits.

**Tests.** `a_place_is_not_silent_while_its_next_link_waits_to_commit`, and `transactions/stall_loses_lock`.
