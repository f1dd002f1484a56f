# Past the horizon, a repeat finished another's index build, or called a failed one a success

**Found by** the `schemas` tester, a model. The first half came with the fix of W14.

**How it showed.** A repeated `REVOKE` took up an unrelated unfinished index, dropped it, and got `40003`. A `CREATE INDEX` that had failed
was told that it succeeded.

**Cause.** A request's builds were found by comparing the catalogs around its entry. Once that had expired, every unfinished index
counted as its own, and one that had been dropped was not seen.

**Fix.** A statement names its builds, the commit keeps those that its last catalog still has, and the request's record lists them.
An index that goes while unfinished leaves a key in `spaces::ABANDONED`. Without that key, a repeat could not tell a failed build from one
that succeeded and was dropped later; the tester's proposal, to fail both, would have changed a success into an error.

**Test.** `past_the_horizon_a_repeat_has_its_own_builds_and_their_outcomes` in `crates/write/tests/races/backfill.rs`, and
`repeat_past_horizon` in `tests/regressions`.

**Cost.** A key of 8 bytes for each abandoned index, for ever. Records of 0.3.0 list no builds. If one has a follow-up and a `CREATE INDEX` or
`ALTER TABLE`, and its entry has expired, its repeat gets a `40003` which says that the transaction committed and the rest is not known.
