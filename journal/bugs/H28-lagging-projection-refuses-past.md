# A projection that was behind refused reads of the past, though their records had committed

**Found by** the `strict` tester, a model. The new default of 0.4.0 caused it.

**How it showed.** A projection was 9 MB behind on a slow link. A read `AS OF` a position that it had waited 5 s, and was refused.

**Cause.** A batch of records counted as committed only once its own projection had applied it, and so all before it.

**Fix.** The leader's notice is enough, as for a client's write. The folder's claim rides with a batch, and would conflict with its own last
renewal while that is unapplied, so it waits its turn.

**Test.** `tests/regressions/scripts/read_log/lagging_projection_refuses_past.py`.

**Cost.** A read with a token may not yet see the record of the read before it. A fresh one does.

It had a second cause, in [the feeds](H28-feed-in-the-way.md).

With both fixes and those of the feeds that followed, the script passed 24 runs of 24 on a very busy machine. Two of the reads took 1.3 and 1.9 s, and the others under 0.1 s.
