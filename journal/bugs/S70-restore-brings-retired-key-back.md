# S70: a cluster that is restored without `archive.key` archives under a retired key

**Found by** the `opsfix2` tester, a model. **It is open,** and no fix has been tried.

**How it shows.** The key was rotated, and its file lost. After `backup`, `restore` and `archive set`, a former auditor's key reads the new archive.

**Cause,** by reading. The restored cluster keeps `checkpoint.key`, and so derives its parent's first key. It has no settings of its own to name a newer one.

**Test.** `archives/retired_key_returns_by_restore`, which is expected to fail.
