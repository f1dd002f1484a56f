# H48: a cache did not come back, though a sound snapshot existed

**Found by** the `operate` and `record` testers, models.

| It showed as | Cause | Fix |
|---|---|---|
| A cache that restarted beside its lost archive never moved to the other | To ask for a snapshot there, it needs a row from the lost one | After 10 s without that row, it starts again from the other's newest |
| Its logins were refused for an upgrade that did not exist | A failed read passed for an old version | The refusal gives the read's error |
| An empty cache waited ten minutes on a spoiled manifest | It tried only the newest, and reported only damage in what it rested on | It takes the one before, and then has the spoiled one read again |
| After a blip of the mount, real damage went unreported | It doubted each snapshot once | It may doubt again once reads have worked. A missing folder is not damage |

**Cost.** A cache that starts again replays from the older snapshot, or takes a peer's files, and does not serve meanwhile.

**Tests.** `caches/cold_cache_never_leaves_lost_archive`, `cold_cache_blames_upgrade`, `empty_cache_waits_on_spoiled_manifest` and `blip_uses_up_caches_doubt`.

## A lender's death (K40)

**How it showed.** The moment that its lender was killed, a cache's scan, write, open transaction and open cursor all got `YD003`.

**Cause.** Only the lender has an advance's newest files, and a view keeps the files that it began with. No other source can give those bytes.

**Fix.** A statement's miss waits until the cache rests on another lender. The store then repeats the lookup on those files, or opens the cursor again after the last version that it gave.
Running the statement again was not chosen, since rows may have left, and an open transaction would still hold the old view.

**Test.** `caches/lenders_death_fails_statements`, where they now wait 0.7 to 1.1 s. In `crates/store`, a base is lost after each of its first 400 fetches, and every answer is compared with the model.

**Cost.** A cache's cursors copy each key that they give. A lender counts as lost as soon as its connection closes, and not 2 s later, so a brief cut can leave the cache cold.

## The same, once the horizon has moved

**Found by** the `cachefix3` tester, a model. After any move of the horizon, the statements got `YD003` again. With a retention period that is always.

**Cause.** The store refused every base with a later horizon or floor of reads, whatever the read needed.

**Fix.** Each read names the earliest state that it depends on, and whether it can meet records of reads. Only those are compared with the new base.

**Tests.** `caches/horizon_stops_resumed_reads`, and `a_read_at_or_after_the_next_base_s_horizon_goes_on` in `crates/store`.

The simulator's seed 3000000000000032 then showed an older gap. A second read of bytes that had come garbled never asked a lender that had missed a renewal and was back. It is now asked once.

**What remains.** A read of a state that the horizon has passed meanwhile still fails, as does a whole `history` that began before the move. The other lender may have dropped those versions, so nothing can give them.
K39, where emptied caches were seen to fail others' requests, was not reproduced or traced.
