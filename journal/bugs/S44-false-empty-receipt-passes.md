# S44: a false receipt of no rows passed its replay

**Found by** the `views7` tester, a model.

**How it showed.** A receipt over two views, signed again to say that there were no rows, passed `receipt verify --log`.

**Cause.** After `YD002` the replay ran again as a role that may read every table, so that true old receipts would pass. That met a hole in the guard ([W158](W158-second-lookup-silences-first.md)), and its empty answer was accepted.

**Fix.** That second run is gone. The replay with all history of W150 covers true old receipts, and relies on no guard.

**Cost.** Such an old receipt now needs the longer replay.

**Tests.** `evidence/false_empty_receipt_passes`.
