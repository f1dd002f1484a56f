# W179: an archive deleted someone else's files

**Found by** the `archive` tester, a model. `recent/2026-12-31-dispensing.csv` was gone 30 s after `archive set`.

**Cause.** Any name that began with two numbers was taken for a small part, and deleted once the parts had passed the first.

**Fix.** A name counts only if it is exactly one that a writer gives, with its 128-bit sum. A small part whose header names another cluster stays too. One with no readable header is deleted, since the archive's own may decay.
Manifests, pieces and drafts were parsed as loosely, so a copy kept as `NAME.bak` would have gone. They are now exact too.

**Cost.** One more small read for each small part.

**Tests.** `archives/archive_deletes_others_files`, and `only_its_own_small_parts_are_deleted`.
