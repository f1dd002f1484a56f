# H48: a cache did not come back, though a sound snapshot existed

**Found by** the `operate` and `record` testers, models.

| It showed as | Cause | Fix |
|---|---|---|
| A cache that restarted beside its lost archive never moved to the other | To ask for a snapshot there, it needs a row from the lost one | After 10 s without that row, it starts again from the other's newest |
| Its logins were refused for an upgrade that did not exist | A failed read passed for an old version | The refusal gives the read's error |
| An empty cache waited ten minutes on a spoiled manifest | It tried only the newest, and reported only damage in what it rested on | It takes the one before, and then has the spoiled one read again |
| After a blip of the mount, real damage went unreported | It doubted each snapshot once | It may doubt again once reads have worked. A missing folder is not damage |

**Cost.** A cache that starts again replays from the older snapshot, or takes a peer's files, and does not serve meanwhile.

**Not covered.** K39 and K40, which are about load and a lender's death.

**Tests.** `caches/cold_cache_never_leaves_lost_archive`, `cold_cache_blames_upgrade`, `empty_cache_waits_on_spoiled_manifest` and `blip_uses_up_caches_doubt`.
