# W150: true receipts of an earlier release failed their replay

**Found by** the `views6` tester, a model.

**How it showed.** Four receipts of 0.3.0, whose answers need no expired version, got `FAILED`.

**Cause.** The replay ran them under today's stricter checks against the horizon, among them [the whole-view check](S8-lookup-tells-hidden-patient.md).

**Fix.** If the statement fails under the receipt's horizon, the log is replayed again into a store that ignores horizons (`Options::keeps_history`). An answer that all of history gives is true.

**Weighed.** Replaying under the receipt's horizon with every check off is cheaper, but would pass a signed answer that is silently short.

**Test.** The script `true_old_receipts_fail_replay`.

**Cost.** Such a receipt takes a second replay, with room for every version.

**Left.** An old receipt still fails if today's checks refuse its statement and its answer also depends on what had expired.
