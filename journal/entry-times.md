# Entries get whole milliseconds

**Problem.** JavaScript's dates keep milliseconds. A program that read `_time` and passed it back to `AS OF TIME` named
a moment just before the entry, and got the version before, every time.

`AS OF TIME t` is the last entry whose time is not after `t`. Users rely on three things:

1. A version's `_time` finds that version.
2. A clock read after a write was acknowledged finds that write.
3. A clock read before a write was sent does not.

| Option | What breaks |
|---|---|
| Round down | 3, for a write sent within the millisecond. Also 1: two quick updates of a row share a time, and the first's `_time` finds the second. |
| Round up | 2, whenever a commit takes under a millisecond; and 1 likewise |
| Keep microseconds, and show `_time` rounded up | `WHERE _time <= t` and `AS OF TIME t` disagree |
| Give each entry a millisecond of its own | The times run ahead of the clock above 1,000 entries a second |
| **Round up, and commit no sooner than that time** | Nothing, but one connection commits at most 1,000 times a second |

These were weighed on paper, and only the last was built. The limit is in the nature of the thing: 2 and 3 together need a whole
millisecond between each request and its acknowledgement. A commit between machines takes longer than that anyway.

The wait is on the write lane, after the sync, and not in the core. A commit needs a quorum of those reports, so it holds for the
leader's word and for the feeds alike, and a thread's sleep is exact to 0.1 ms where the runtime's timers are not. A replica whose
clock is a millisecond or more behind does not wait, since no answer could be exact against such a clock.

Entries of different clients still share a millisecond, as those of one batch shared a microsecond. `AS OF TIME` takes all of them,
and answers only once a later entry exists, so its answer never changes. Positions tell them apart.

## A late reply made a right clock look fast

The outside check found one entry in a million dated 376 ms before its client sent it, on one machine with one clock. The leader had been paused.
It took each follower's clock from its last acknowledgement, as if that had just been sent. On waking it read them all as half a second slow, and held its own clock down to theirs.

| Option | Trouble |
|---|---|
| Trust the leader's clock anywhere between a reply's question and its arrival | With replies 2 s late, one wrong clock could put an entry 2 s in the future |
| **Keep each peer's highest offset, and lower it only when an echo proves it too high** | A peer that has never been heard promptly still looks slow |

Only the second was built. The readings moved from acknowledgements to pings, so a new leader has them from before its term.
