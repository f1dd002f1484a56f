# W186: a timeline left out some of over 200 rows that shared a key (K12)

**Found by** a model that read the journal.

**How it showed.** Of 250 rows that one entry had given the same key, the CSV had 201 inserts and 199 of 249 updates.

**Cause.** Two silent limits: the rows that are followed, and a page, which cannot be divided within one position.

**Fix.** Both are read whole. Past 10,000 rows or 64 MiB the timeline is refused with `54000`.

**Cost.** Such a page is longer than 200 versions.

**Test.** "a timeline has every one of many rows that shared its key" in `tests/console/meanings.test.js`, in Chromium. It failed without the fix.
