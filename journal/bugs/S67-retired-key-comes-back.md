# S67: a new archive was encrypted with a key that had been retired

**Found by** the `operator2` tester, a model.

**How it showed.** After a rotation and the loss of `archive.key`, the manual's remedy gave an archive that a former auditor's key could read.

**Cause.** Since [W177](W177-off-site-keys-lack-archive-key.md) a missing file means the derived first key. Stopped settings name no key, so nothing told that it had been replaced.

**Fix.** With no file, `archive set` refuses a cluster that has had an archive, until `rotate-key` has made a key. That now works while archiving is stopped.
Making a key in `set`, as 0.5.0 did, would leave the off-site copy without it.

**Cost.** The remedy has one more step.

**Test.** `archives/retired_key_comes_back`.
