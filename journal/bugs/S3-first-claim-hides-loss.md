# Records that 0.3.0 left uncommitted were lost with no gap

**Found by** the `reads` tester, a model (reads-6). **Open** for a folder that is lost or removed before 0.4.0 has run on it.

**How it showed.** 20 reads were in 0.3.0's files at the upgrade. With a flipped bit, a lost folder or a removal while down, no read and no gap was listed.

**Cause.** With no claim, damage was ignored, since older files have stale bytes after their end. A missing claim also stands for a new projection, and for one that left in good order.

**Fix.** With no claim, a file that is unreadable, or whose first chunk has a length and fails its checksum, makes a gap. It starts in 1970, since no claim
gives a start, and it shows in `readers()` whatever the roles' modes, since the default was then `synced`.

**Test.** `a_damaged_file_from_before_claims_makes_a_gap_and_a_free_one_does_not` in `crates/session/tests/session/gaps.rs`.
`tests/regressions/scripts/read_log/first_claim_hides_loss.py` still fails, on its other two cases.

**Cost.** A first chunk that a kill of 0.3.0 tore gives a gap where nothing was lost.

**What is left.** Damage after an old file's first chunk cannot be told from stale bytes. For the other two cases, a tombstone would tell who left in
good order, but not an old projection from one added since: each `member add` in an upgraded cluster would cast doubt on every record for good.
The upgrade should write a claim for each projection that is then a member. That was not built, for lack of time. Until then `member remove`
promises a gap that does not come for such a projection.
