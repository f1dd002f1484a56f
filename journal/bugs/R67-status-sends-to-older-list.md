# R67: after Ctrl-C in `member remove`, `status` advised the older list

**Found by** the `tools` tester, a model.

**How it showed.** The change spread, and `status` said "Use the operator's copy", which was the one that lacked it.

**Cause.** The leaving projection takes the list before the operator's folder saves it, so that it can finish its work. The advice assumed that this folder is never behind.

**Fix.** `status` says to copy the node's `cluster.toml`, as the next `member` command does.

**Test.** `a_newer_list_of_members_is_to_be_copied_from_the_node_that_has_it` in `crates/node/src/advice/tests.rs`.
