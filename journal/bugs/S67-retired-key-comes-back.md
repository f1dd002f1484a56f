# S67: a new archive was encrypted with a key that had been retired

**Found by** the `operator2` tester, a model.

**How it showed.** After a rotation and the loss of `archive.key`, the manual's remedy gave an archive that a former auditor's key could read.

**Cause.** Since [W177](W177-off-site-keys-lack-archive-key.md) a missing file means the derived first key. Stopped settings name no key, so nothing told that it had been replaced.

**Fix.** Stopped settings name the newest key. `archive set` refuses a folder that lacks it, until `rotate-key` has made another. That now works while archiving is stopped.
Making a key in `set`, as 0.5.0 did, would leave the off-site copy without it.

**Cost.** The remedy has one more step.

**Test.** `archives/retired_key_comes_back`.

**What failed.** I first refused whenever the file was missing. The `opsfix2` tester, a model, showed that this refused clusters that never had one, and passed an older file: `archives/archive_does_not_resume` and `retired_key_returns_by_older_file`.
A restored cluster still has the bug: see [S70](S70-restore-brings-retired-key-back.md).
