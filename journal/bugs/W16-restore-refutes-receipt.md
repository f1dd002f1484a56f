# W16: a restored log refuted a true `AS OF TIME` receipt

**Found by** the `clocks` tester, a model. The first fix of W16 caused it.

**How it showed.** After `restore --position P`, a receipt at `P` for a time failed against the new log, and that query read `P + 1`.

**Cause.** The genesis took the time of entry `P`, so no time was left at which `P` had been the present.

**Fix.** The genesis takes the time of the backup's entry `P + 1`, which a majority had agreed on. If the backup has none, it still
repeats `P`'s time, and the verifier looks past it. `AS OF` a time since the backup's end then reports the genesis, with the same rows.

**Test.** The regression script `restore_refutes_receipt`.
