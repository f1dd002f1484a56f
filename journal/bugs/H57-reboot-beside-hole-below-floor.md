# H57: after a power cut, one bad byte kept a trimmed cluster down while no archive answered

**Found by** the `core3` tester, a model. 0.5.0 has it too.

**How it showed.** The fifth replica's log ended below the others' floors, and had a hole. It waited for the archives or a leader, and the others waited for its vote.

**Cause.** Only a leader's log could show that the others needed nothing from its disk.

**Fix.** The answers of [W226](W226-lagging-peer-vouches-for-lost-file.md) also say how much each peer has that it knows to be committed. If that reaches the end of the damaged log on a majority, nothing in it is needed. This takes no leader or confirmation.

**What is left.** If its log goes beyond what a majority knows to be committed, it may have the only copy of a write, and still waits for an archive. That needs an open segment which reaches from below the others' floors to the present.

**Tests.** `recovery/reboot_beside_hole_below_floor`, and `after_a_power_cut_a_log_with_a_hole_is_given_up_if_the_others_have_committed_past_its_end`.
