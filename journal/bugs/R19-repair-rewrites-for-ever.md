# R19: a repair with no peer rewrote its segment without end

**Found by** the `ledger` tester, a model.

**How it showed.** An idle lone replica with one damaged byte wrote 480 MB in 10 s.

**Cause.** With no peer the draft was dropped, and the copy began again 250 ms later. The scrub never got a turn.

**Fix.** The replica remembers where the copy ended. It begins again only once a peer lends those entries, or its own disk can read them. The scrub runs while it rests.

**Tests.** `a_repair_that_no_peer_can_help_writes_nothing_until_it_can_end` in `crates/log/tests/log/storage.rs`, and the script `repair_rewrites_for_ever`.

**Cost.** Such a repair fetches its first parcel twice.

**Other ways, and what is left.** Keeping the draft would hold up the sealing of other segments, which use the same file. By reading, a copy whose peers answer with entries that do not chain is still made again and again.
