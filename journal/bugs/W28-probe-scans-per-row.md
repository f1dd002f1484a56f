# W28: with a horizon, a correlated join of `history()` scanned a table for each outer row

**Found by** the `past3` tester, a model.

**How it showed.** 300 outer rows and 200,000 inner ones took 11 s, and 0.006 s without a horizon.

**Cause.** [The probe](W28-value-meets-no-version.md) drops the history, which was the only link to the outer row, and ran at each opening of the join.

**Fix.** Conditions on the outer row alone are tested ahead of the probe. If the rest reads no outer row, it need pass only once in an execution. Remembering alone did nothing at first: the equality with the key had become `rx.id = rx.id`, which reads the outer row.

**Tests.** The scripts `probe_reads_table_once`, which counts rows, and `probe_scans_per_row`, which depends on time.

**Cost.** Such a statement still scans the other table once.
