# R53: one node of an older release made `status` report rival lists

**Found by** the `disks2` tester, a model. [The fix of S30](S30-rival-lists-never-heal.md) caused it; no release has it.

**How it showed.** An upgrade missed one node, and `status` advised `member join`.

**Cause and fix.** An older build does not say which list it has, and that read as another list. Such nodes are now left out of the comparison.

**Tests.** `rival_lists_of_members_are_named` in `crates/node`, and `upgrades/old_node_called_rival`.

**Cost.** None.
