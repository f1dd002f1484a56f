# A projection that was removed while cut off answered after its gap had ended

**Found by** the `reads` tester, a model (reads-8).

**How it showed.** `synced` reads `AS OF` a position were answered a second after the gap's end, and lost. A search from the removal on found nothing.

**Cause.** The gap ended when it was committed, but a projection that is cut off answers for ten seconds more.

**Fix.** A gap for a removal or for a new folder, which is how `member replace` shows, ends after those ten seconds and the margin for clocks.

**Test.** `a_gap_lasts_for_as_long_as_a_projection_that_is_cut_off_may_answer` in `crates/session/tests/session/gaps.rs`, and
`tests/regressions/scripts/read_log/gap_ends_too_early.py`.

**Cost.** Such a gap is 11 s longer, also after a lost disk or a restore, and for that long its last row has a time in the future.
