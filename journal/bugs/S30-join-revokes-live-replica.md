# S30: joining rival lists revoked a key that every log replica listed

**Found by** the `disks2` tester, a model. [The fix of S30](S30-rival-lists-never-heal.md) caused it; no release has it.

**How it showed.** One folder's `member replace log3` reached no node, and was made again from another. Later, with the log replicas down, `member add` from the first folder revoked the log3 that served, and did not say so.

**Cause.** Only replicas that answered were counted, and a tie of none to none went to this folder.

**Fix.** Where the lists give one name two keys, the command refuses, before it saves or sends anything, if the silent log replicas could reverse the count. A replica named with `--disk-is-lost` is not waited for. Each key that the join itself revokes is printed. Asking for a majority was the other way, but an even split could then never be joined.

**Test.** `access/join_revokes_live_replica`.

**Cost.** With such lists, every `member` change waits until enough log replicas answer.

**What is left.** A replica whose key this folder lacks counts as silent, so the join may have to be run from the other folder. The exception for `--disk-is-lost` has no test.
