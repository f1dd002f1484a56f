# R1: one large entry crosses a projection's slow link several times

0.4.0 has it too.

**Found by** the `core5` tester, a model.

**How it showed.** A row of 1 MB took 70 s to reach a projection over a link of 50 KB a second, which needs 20 s. One of 15 MB took twice what its link needed. One of 3 MB at 100 KB a second arrived after 138 s, when the link had carried 13.8 MB.

**Cause,** by reading. A live feed queues the whole entry as one message. The projection leaves that source within a second, `Unfollow` cannot recall the message, and the next source sends it on the same link. The simulator's link carries one message after the other, so there the first copy is not slowed.

**Tried.** The projection kept its source for as long as bytes still came from one that it had left. In one run of each, the row of 1 MB then took 50 s in place of 69 s, and the link carried 2.5 MB in place of 3.5 MB.
The script allows 40 s. Bytes show only once a whole TLS record has come, which takes 0.3 s on that link, while a source gets 0.12 s. So five changes came before the rule took hold, and every replica had queued a copy.
It was undone: it missed the bound, and a slow old source could have kept the projection with a dead one.

**Tried next.** A feed left each entry over 512 KiB to be fetched. In single runs of a debug build, 15 MB at 1 MB a second crossed 1.09 times in place of 2.04, and 60 MiB at 200 Mbit/s 1.06 times.
It was undone too. The script's row had not arrived after 70 s, since the fetch still changed source and lost the part in hand. More patience and fewer pings did not cure that.
And `slow_feed_keeps_projection` and `stays_with_slow_source` failed, probably since a fetch gives a slow source seconds where a feed gives it 120 ms.

**Fix.** [Parts, named by offset](../large-entries.md#parts-named-by-offset). A projection that is far behind still fetches such an entry whole, and loses its part if the fetch changes source.

**Test.** `availability/large_entry_crosses_many_times`, which needs root and `tc`.
