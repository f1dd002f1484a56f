# W70: other writes commit under the id of a request that rolled back after an error

**Found by** the `retries4` tester, a model.

**How it showed.** Two tries rolled back after a handled error. A third, with an added write or with another write after a serial, was saved.

**Cause.** `check_is_same_request` looked only for a subsequence, and once a try had followed, any step stood for one that gave no rows. The fixes of W68 and W70 caused it.

**Test.** The regression `added_writes_commit`.

**Open.** The finder's mend: refuse a write that the record lacks, and record every step's shape.
