# R4: an interrupted `member replace` left a node that could not start again

**Found by** the `leads` tester, a model.

**How it showed.** The list of members was unchanged, and `status` found nothing wrong. At its next start the node said `KeyMismatch`.

**Cause.** The new keys were written over the old before the list was saved.

**Fix.** They are written to `keys/NAME.new/`, and take the old ones' place once the list names them. The node does that as it starts, if the command has not.

**What failed.** The first fix kept them in memory until the list was saved. The `values2` tester, a model, stopped the command just after the node had saved that list itself, which lost the keys.

**Cost.** None.

**Tests.** `a_replacement_that_stops_before_its_list_is_saved_leaves_the_keys` and the test after it in `crates/cli/tests/cluster/members.rs`, and the scripts `interrupted_replace_breaks_keys` and `replace_loses_new_keys`.
