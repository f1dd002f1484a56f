# H2: a slow leader stayed while rows over 2 MiB passed

**Found by** the `votes2` tester, a model. [An earlier fix](H2-large-entry-on-slow-link.md) caused it.

**How it showed.** Under rows of 2.2 MB, the leader's links fell to 3 Mbit/s. It still led after 20 s.

**Cause.** Each piece of such a row renewed the leader's excuse. Also, no ping passes a long message, and an overdue ping counts only after one slow sample. So with one client, the round trip looked good until the row had come, at any size.

**Fix.** A follower times each long batch. If one crawls, at under a quarter of the rate of that leader's last, it judges the leader by its overdue pings. If two in a row crawl, one change is tried as the second ends.

**Other ways.** The finder proposed a fixed fair rate. That would depose the leader in the middle of a large entry on any cluster whose links are all slower, and the entry would cross twice.

**Cost.** The script's leader goes after 3 to 4 s, where 0.4.0 took 1.2 s. If every link is slow and long batches keep crawling, there is one needless election in ten minutes. If all turn slow at once, one entry is sent again.

**What remains.** A change that is in doubt still triples the wait, and noise can cause one. With the load average over 100, the script failed in one run of nine, and `slow_leader_never_replaced` failed with and without this fix. The cause of those was not traced.

**Test.** The scenarios `slow-leader-with-large-rows` and `large-rows-on-slow-links`, and `availability/slow_leader_with_large_rows`. They needed a limit on one route alone: the simulator's shared uplink sends to one follower after the other, and the second takes that for silence.
