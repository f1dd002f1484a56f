# H28: a projection stayed with a slow source while large rows passed

**Found by** the `links2` tester, a model.

**How it showed.** One follower's link to a projection fell to 3 Mbit/s under rows of 1.3 MB. The projection fell behind and refused logins, though other sources were quick.

**Cause.** Arriving bytes of a message over 1.2 MB excused the source with no bound.

**Fix.** Such a message gets the time that it takes at 8 MB a second. After that, other sources are tried, and after two changes the projection stays, as for [smaller messages](H28-feed-in-the-way.md). While it stays for that reason, it does not go back to the preferred source, which may be the slow one.

**Cost.** If the projection's own link is slower than that, or it has changed source in the last 3 s, up to two more sources start to send the same entry.

**Test.** `a_large_entry_keeps_its_source_only_while_it_comes_at_a_fair_rate` and `it_stops_changing_source_when_every_one_is_as_slow` in `crates/projection/src/source.rs`, and `availability/slow_feed_keeps_projection`.
