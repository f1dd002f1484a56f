# R4: an interrupted `member replace` left a node that could not start again

**Found by** the `leads` tester, a model.

**How it showed.** The list of members was unchanged, and `status` found nothing wrong. At its next start the node said `KeyMismatch`.

**Cause.** The new keys were written over the old before the list was saved.

**Fix.** They stay in memory until it has been.

A stop between the two leaves a node whose key is revoked and which has no new one. The same command, run again, mends that.

**Cost.** None.

**Tests.** `a_replacement_that_stops_before_its_list_is_saved_leaves_the_keys` in `crates/cli/tests/cluster/members.rs`, and the script `interrupted_replace_breaks_keys`.
