# R81: a projection whose disk barely fitted a copy never served

**Found by** `recovery/disk_barely_fits_copy`, in the check of 0.5.0.

**How it showed.** The disk was enlarged as `status` asked, and the projection stayed `recovering`. Repeating only that part showed it in 15 of 24 tries, and with the fix in none of 25. A replay had 32 MiB of the 46, and the copy filled the rest again and again.

**Cause.** The replay gives way if a copy would fit in its place. Room was the free space plus the finished files, measured just after a write had failed. That write's unfinished file was still there, so the room always came out 14 MiB short. `status` made the same mistake now and then.

**Fix.** `Store::room_bytes` counts all the store's files, finished or not.

**Wrong guess.** The review would have held the replay while a copy waits for room. That was not needed.

**Tests.** The script, and `unfinished_files_count_as_room_for_a_copy`.

## Four seeds, and a round trip from before the healing

In each, a loss was noticed only after three round trips, as last timed during the fault.

| Seed | What was lost | Fix |
|---|---|---|
| 13672426627699 | The source restarted, and ignored pulls for a stream that it did not know | It says that it has no such stream: `a_stream_that_its_source_has_forgotten_is_opened_again_at_once` |
| 13672426612275 | One piece, on a path that a clog had timed at 1.47 s | A gap is allowed three of the least round trips, and not of the last |
| 13672426614923, 13672426614949 | The asks for a long entry's parts | A silent lender is asked a question, and once that is answered no round trip is allowed for: `a_round_trip_that_a_fault_has_stretched_does_not_put_off_asking_again` |

Neither answer needs a new message, and 0.5.0 ignores both. The first is an empty piece that ends a parcel, and the second gives back the question's offset.

**Not taken.** Asking again at once when the question is answered. A lender that cannot read the entry answers only the question, and would never be left.
Timing the question would make a slow link's own parts look lost.

**Wrong guesses.** The last two seeds also trim the log, so I first suspected the archives, and then an overflow in the count of owed bytes.

**Open.** The bound counts entries, so one large entry on a narrow link misses it: `availability/catch_up_bound_large_entry`.
