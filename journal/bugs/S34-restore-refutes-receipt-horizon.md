# S34: a restore made true receipts look forged

**Found by** the `operator5` tester, a model.

**How it showed.** After `restore --position P`, a receipt of an earlier position got "the log does not bear out its `horizon`", if the horizon had moved after `P`.

**Cause.** The check of a receipt's horizon walked on through the restore, and took the new cluster's moves for the old one's.

**Fix.** If a restore lies before the point where the check fails, the statement also runs under the horizon at that restore. The receipt passes if both answers are its own, and is otherwise called unproven. Stopping at the restore, as the finder proposed, would fail receipts that the restored cluster makes of earlier positions.

**Cost.** A receipt whose answer depends on a move that the restore cut off can be proved only from a copy of the old log.

**Tests.** `evidence/restore_refutes_receipt_horizon`.

**What failed.** A false horizon that changes no row then passed, and was printed as a fact (`evidence/false_receipt_fields_pass`, by the `lead6` tester, a model). It cannot be told from a true one that the restore cut off, so the command now says that it is not proved. The script was changed to accept that note.
