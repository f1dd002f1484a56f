# One count of the wait limit

## The problem

The [third promise check](promise-check-0.5.0-third.md) saw a mended `UPDATE` pass its limit by up to 4.2 s. The session counted what was left, a transaction's attempts had a copy, and four callers synchronised the two by hand.
Mending was a fifth, and did not. Each proposal of a large entry also added its extra seconds again, and a commit that only proved its locks took a whole new limit.

| Option | Why or why not |
|---|---|
| Synchronise in mending too | The sixth caller would forget |
| One instant as the deadline | Running time is not waiting, so a long statement would have none left for its commit |
| **Attempts draw on the session's count, and nothing outside it can set that** | Chosen |

`limits/mending_renews_wait_limit` took 3.6 s under a limit of 2 before, and passes now.

## The check's sixteen other flags

From its records alone. None was reproduced.

| Flags | What the records show | Reading |
|---|---|---|
| 5, after `majority-forgets` | Each ended within 0.03 s of its limit. Four wrote one of the four busiest rows, and one wrote 100 rows. Three named the queue, and two the leader | Most likely the outage's backlog on busy rows. P55 is still missed there |
| 8, in `storm`, `slow-log-disks` and `slow-disks` | 0.26 to 0.35 s late, where 0.25 is allowed. A health check of the same node took 0.13 to 0.24 s during each. For the two in `storm`, that node answered nobody for 0.25 s | Most likely pauses of the node or the recorder. The records cannot tell which |
| 1, 2.66 s under a limit of 2 | A request of two `UPDATE`s, sent while every link was cut, and 0.51 s before they healed | Each statement has its own limit, and the checker allows one for the request |
| 1, 5.49 s under a limit of 5 | A read of 1,207 versions that succeeded. The links healed after 4.79 s | The rest may be running time, which is not counted. Not shown |
| 1, 5.53 s under a limit of 5 | A write that committed as its projection was cut off, and then waited for its record. The node was answering others | **Unexplained** |
