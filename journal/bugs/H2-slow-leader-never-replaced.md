# H2: a leader with a slow uplink stayed while large rows passed

**Found by** the `links2` tester, a model. [An earlier fix](H2-large-entry-on-slow-link.md) caused it.

**How it showed.** The leader's links fell to 3 Mbit/s under rows of 300 KB. It still led after 20 s, and most writes failed.

**Cause.** Any message over 256 KiB that was slow to arrive stopped the judging of slowness. With a backlog, one always was.

**Fix.** That excuse ends once the leader's link has been full for 2 s. The time triples with each change that is in doubt. The pieces of an entry over 2 MiB excuse it as before, and arriving bytes still put off the election timeout.

**Cost.** Such a leader goes after a little over 2 s, where 0.4.0 took 0.4 s. If every link is as slow and stays full, a needless election can come after 2 s, another after 6 s more, and so on.

**Other ways.** Comparing the rate of arrival with the load that was last carried would be quicker. But one large entry that commits within a spell makes that load look greater than the link.

**Test.** `long_messages_excuse_a_slow_leader_only_until_its_link_has_stayed_full` in `crates/log/tests/log/distance.rs`, and `availability/slow_leader_never_replaced`. A scenario that capped the leader's bandwidth passed without the fix too, and was dropped.
