# W193: a short write saved a position from before an acknowledged write

**Found by** the `promises` tester, a model.

**How it showed.** `UPDATE counter SET n = n + 1, based_on = current_setting('daybook.position')` saved a sum that had another client's write, beside a position that lacked it. About a quarter of the tries did so with no fault.

**Cause.** A first run begins on whatever is applied, and relies on the leader to check its keys. A position is no key. Speculation and mending asked whether the run had used its snapshot, but a stale first run and a merged increment did not.

**Fix.** A run that has used its snapshot is proposed only if that was fresh, and with no update that the leader may move onto a newer row.

**Cost.** Such a write takes one more round trip, and conflicts on a busy row. Not timed. The main job has none.

**Test.** `transactions/short_write_saves_stale_position`.
