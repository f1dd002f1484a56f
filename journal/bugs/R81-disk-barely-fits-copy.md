# R81: a projection whose disk barely fitted a copy never served

**Found by** `recovery/disk_barely_fits_copy`, in the check of 0.5.0.

**How it showed.** The disk was enlarged as `status` asked, and the projection stayed `recovering`. Repeating only that part showed it in 15 of 24 tries, and with the fix in none of 25. A replay had 32 MiB of the 46, and the copy filled the rest again and again.

**Cause.** The replay gives way if a copy would fit in its place. Room was the free space plus the finished files, measured just after a write had failed. That write's unfinished file was still there, so the room always came out 14 MiB short. `status` made the same mistake now and then.

**Fix.** `Store::room_bytes` counts all the store's files, finished or not.

**Wrong guess.** The review would have held the replay while a copy waits for room. That was not needed.

**Tests.** The script, and `unfinished_files_count_as_room_for_a_copy`.

## Other misses of the bound, which are open

Fresh seed 13672426612275 missed it on the tree that brought pledges. A clogged path had left a projection's fetch with a round trip of 1.47 s. After healing its stream brought nothing more, and a fetch allows three round trips of silence (`Fetch::review`). Its pings were answered at once, but they are not timed.

Seeds 13672426614923 and 13672426614949 missed it with one log replica and twelve projections. They were not traced.
