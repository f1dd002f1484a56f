# Records that 0.3.0 left uncommitted were lost with no gap

**Found by** the `reads` tester, a model (reads-6).

**How it showed.** 20 reads were in 0.3.0's files at the upgrade. With a flipped bit, a lost folder or a removal while down, no read and no gap was listed.

**Cause.** With no claim, damage was ignored, since older files have stale bytes after their end. A missing claim also stands for a new projection, and for one that left in good order.

**Fix.** With no claim, a file that is unreadable, or whose first chunk has a length and fails its checksum, makes a gap. It starts in 1970, since no claim
gives a start, and it shows in `readers()` whatever the roles' modes, since the default was then `synced`.

**Test.** `a_damaged_file_from_before_claims_makes_a_gap_and_a_free_one_does_not` in `crates/session/tests/session/gaps.rs`.
`tests/regressions/scripts/read_log/first_claim_hides_loss.py` too.

**Cost.** A first chunk that a kill of 0.3.0 tore gives a gap where nothing was lost.

**A folder that is lost or removed.** The entry that upgrades the log now gives each member a claim that stands for its earlier folder. A folder
shows that it is such a one by its old label, or by its files of records, and its new `read-log-custody` notes that before the label changes.
Any other folder, or a removal, makes a gap. A tombstone would not have told an old projection from one added since.
The test is `a_folder_from_before_claims_makes_a_gap_if_it_is_lost_or_removed`. A restore of a backup from before 0.4.0 now has a gap, as any other has.

**What is left.** Damage after an old file's first chunk cannot be told from stale bytes. A log that `ffdf4f4` upgraded has no such claims.
