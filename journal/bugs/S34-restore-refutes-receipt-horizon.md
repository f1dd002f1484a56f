# S34: a restore made true receipts look forged

**Found by** the `operator5` tester, a model.

**How it showed.** After `restore --position P`, a receipt of an earlier position got "the log does not bear out its `horizon`", if the horizon had moved after `P`.

**Cause.** The check of a receipt's horizon walked on through the restore, and took the new cluster's moves for the old one's.

**Fix.** If a restore lies before the point where the check fails, the statement also runs under the horizon at that restore. The receipt passes if both answers are its own, and is otherwise called unproven. Stopping at the restore, as the finder proposed, would fail receipts that the restored cluster makes of earlier positions.

**Cost.** A receipt whose answer depends on a move that the restore cut off can be proved only from a copy of the old log.

**Tests.** `evidence/restore_refutes_receipt_horizon`.
