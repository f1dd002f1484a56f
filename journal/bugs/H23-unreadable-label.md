# H23: a node whose label lay on a bad sector exited at every start

**Found by** the `ledger` tester, a model.

**How it showed.** It said `Input/output error`. With wrong bytes in the same file, it served.

**Cause.** Every error in reading the label was fatal.

**Fix.** `EIO` counts as a damaged label, which is written again.

**Tests.** The script `unreadable_label`.

**Cost.** As with wrong bytes, only the data's own checks then tell another cluster's folder.
