# H64: `verify` waited for ever on a hung folder, and `status` missed a projection's hung disk

**Found by** the scripts in `hangs/`, which the `archive` fixer, a model, wrote. Each hangs one outside thing, and runs the clients' work and the operator's commands beside it.

| It showed as | Cause | Fix |
|---|---|---|
| `verify` had not ended after 120 s | The listing that tells an archive from a node's folder had no deadline | It has that of every other call to a place. So has `receipt verify --log` |
| `status` had no advice for 60 s | Only a store's errors were reported, and a hung call gives none. The projection served from memory | A step of a flush, merge or scrub that has taken 30 s is a problem |
| `archive snapshot` counted a cache among the projections that could take one | | It counts full ones |

**Cost.** A projection that is starved of processor time for 30 s gets the same advice.

**Tests.** `hangs/folder` and `hangs/projection_disk`.

**What they cannot show.** The mount is hung by a preloaded library, which misses calls that go straight to the kernel, such as `statfs`.
