# W212: a new snapshot inherited a piece that was cut short

**Found by** the `operator2` tester, a model.

**How it showed.** `archive snapshot` exited with 0, and no restore could use the snapshot. Taking more did not help.

**Cause.** The check of an old piece asked only whether its name was listed.

**Fix.** A piece that is listed with another size than it must have is read, so the snapshot is rejected, and the next is a whole copy. Decay that keeps the size is still found only by the regular rereading.

**Cost.** None: the listing has the sizes.

**Test.** `archives/snapshot_inherits_cut_piece`.

**What failed.** I first compared with the plain length, supposing that parity makes up for a smaller cut. The `opsfix2` tester, a model, showed that it does not: `archives/snapshot_inherits_piece_without_tail`.
