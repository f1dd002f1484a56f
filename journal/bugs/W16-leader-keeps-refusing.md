# W16: a leader that could not date entries kept the lead

**Found by** the `clocks` tester, a model. The first fix of W16 caused it.

**How it showed.** The leader's clock was an hour fast, and its link to one of two right followers was cut. Writes got `YD003` for as
long as the link was down, though a majority with right clocks was in touch.

**Cause.** Refusing was the leader's only answer to having no majority of clocks.

**Fix.** Pings say whether their sender has an agreed time. A leader that has read a majority of the clocks and found no agreement
hands over to such a replica. One that merely lacks readings does not, or a large entry on a slow link would cost it the lead.

**Tests.** `a_leader_that_cannot_date_entries_gives_way_to_a_replica_that_can` in the log's `clocks.rs`, and the regression script
`leader_keeps_refusing`.

**Not a bug.** The same tester showed that `now()` and `AS OF` a recent time get `YD003` while no majority agrees. Both need the present,
and an answer could later prove false. The manual had said only that reads go on, and now names them.
