# Tests that failed now and then

Each could have refused a release. Most were brought back by pausing the process at random, or by running several on two cores.

| Test | Cause | Change |
|---|---|---|
| `blocks_change_no_answer` hung | Its 48 engines went on housekeeping after their clusters were dropped. A sweep of request ids falls due at random, about daily. Only a projection's ticks end its waits, so there it blocked a thread for ever, and the runtime waits for that thread. Such a sweep, called by hand, hung. The one real hang left no trace, so the match is inferred | Housekeeping ends with each cluster. Failing the dropped projections did not help, since a new wait still needs a tick |
| The same test failed in 1 of 36 paused runs | `make_blocks` returned early. By its code, it does so after an entry of its own was in doubt. A node just goes on at its next round | The test calls it until the log stops growing |
| `a_closed_cursor_holds_no_tail...` | [R119](bugs/R119-closed-cursor-still-counts.md) | Fixed |
| `an_ending_that_replaces_an_error...` | [R130](bugs/R130-terminated-session-hears-nothing.md) | Fixed |
| `a_stored_backup_goes_on...` | A copy asks at its stored ports whether its original runs. Those lie among the tests' ports, so another test's copy of that cluster could be there | No stored cluster runs on its stored ports. PostgreSQL's port is now held until it listens |
| `a_bulk_write_gets_its_turn...` | Its batches hold leases of 2 s for up to 1.4 s of real time. Eight paused runs passed, so the failure was not seen again | It runs on a virtual clock, on four seeds, and still fails without R16's fix |
| `identity_leaves_the_queue` broke | Starved on two cores, a projection ended a connection with `40003` after a commit, and the script went on using it. What ended it was not caught | The script stops at the first such error. It judges a rate, and also shows its bug when starved, so it needs a quiet machine |
| Scripts that passed 300 s | They are long: on a loaded debug build `oids_wrap` took 793 s, and `session_memory` 1,037 s | Seven say "Takes minutes". They start first, and get 1,200 s on a debug build. On a loaded release build five took under 190 s, so only those two keep it there |
