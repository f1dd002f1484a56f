# R62: `verify` was silent on a damaged `label`, half a `vote` or a missing `tree-head`

**Found by** the `tools` tester, a model.

**How it showed.** It said ok, and nothing else.

**Cause.** It read the files as a node does, which does without each.

**Fix.** It names each. It still exits with 0, since no entry or row is affected, and a young replica has no `tree-head`.

**Test.** `verify_names_damage_that_touches_no_entry` in `crates/cli/tests/cluster/slips.rs`.
