# H14: two full disks and one reboot stop writes

**Found by** the `votes2` tester, a model. `availability/reboot_beside_full_disks` shows it.

**Cause.** Of five replicas, two can write and are confirmed. The entry that would confirm the rebooted third needs one of the full ones to hold it.

**What was weighed** for 0.5.0, where nothing was built. A reserve on each disk, the fix that was proposed, is not enough. A log has no gaps, so a full replica must first take all that was committed since it filled, and that has no bound. Letting the full replicas give up their confirmations was tried before, and [lost more than it gained](H14-full-disks-lose-their-votes.md). What is left is a change of the quorum rule, by which a full replica vouches for an entry that it does not hold. That needs the model checker first.

Freeing space on either disk ends the outage, and nothing is lost.

## Fixed in 0.6.0

The full replicas now give [pledges](../pledges.md), and keep their confirmations.

**Tests.** The script. In `crates/log/tests/log`: `writes_go_on_beside_two_full_disks_while_the_others_reboot_in_turn`, `a_full_leader_pledges_itself` and `pledged_replicas_elect_no_log_without_the_entry`.
