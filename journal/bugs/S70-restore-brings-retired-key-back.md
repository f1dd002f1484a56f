# S70: a cluster that is restored without `archive.key` archives under a retired key

**Found by** the `opsfix2` tester, a model.

**How it shows.** The key was rotated, and its file lost. After `backup`, `restore` and `archive set`, a former auditor's key reads the new archive.

**Cause,** by reading. The restored cluster keeps `checkpoint.key`, and so derives its parent's first key. It has no settings of its own to name a newer one.

**Fix.** Its log still has the parent's settings. A projection now gives those to the operator's commands as stopped settings that name the parent's newest key, so [S67](S67-retired-key-comes-back.md)'s rule applies.

**Cost.** Such a cluster needs the file, or `rotate-key`, before its first `archive set`. A backup that ends before the rotation knows nothing of it.

**Test.** `archives/retired_key_returns_by_restore`.
