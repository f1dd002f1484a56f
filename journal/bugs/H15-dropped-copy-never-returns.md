# H15: a projection dropped its copy of a peer, and never came back

**Found by** the `mending` tester, a model. The [first fix of H15](H15-copy-fills-own-disk.md) caused it; no release has it.

**How it showed.** A blank projection met a full disk for three seconds, or filled a small one by replaying. It then stayed `recovering` for good, on a disk ten times the size of its peer's store.

**Cause.** That fix answered every full disk by dropping the copy and replaying for 30 s. But a replay holds expired history until it passes the entry that moved the horizon. It filled the disk, and then no copy fitted.

**Fix.** That part is undone for one case. A projection that began empty, and has not replayed up to the donor's horizon, keeps its copy and waits for space, as 0.4.0 did. So does an empty one that has no manifest from the donor yet. Every other copy is still dropped.

**Tests.** `an_empty_store_keeps_its_copy_while_the_disk_is_full_if_history_has_expired` in `crates/projection/tests/recovery.rs`, which fails without the fix. The script `dropped_copy_never_returns` passed in 3 runs of 3, and in 4 of 4 on a 200 MB disk with no other file.

**Cost.** In that one case the first bug can return: if the copy never fits beside what was replayed before it, the projection waits until its disk grows.

**Other ways, and what is left.** The tester proposed throwing away the replay, which would cure that too. It was not tried: emptying a store writes to the full disk and lowers the durable position, and there was no time to test that. From reading, two cases remain. A projection that restarts after its first flush no longer counts as empty. One that was not empty, and is behind the horizon, still drops its copy, and may fill its disk with expired history.
