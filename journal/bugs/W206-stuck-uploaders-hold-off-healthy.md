# W206: two stuck uploaders kept the healthy projections away

**Found by** the `cachefix` tester, a model. The fix of W196 caused it.

**How it showed.** Syncs in the archive hung for two of four projections. The site was lost 25 s later, and the restore lacked all 25 s.

**Cause.** A blocked uploader still says that it is at work. The others' wait grew fourfold with each: 7, 28 and 112 s.

**What failed.** A first fix made that 7, 14 and 21 s, which still missed the 10 that are promised. Two other waits could grow too: a second for each place in the line, and twice the last part's time, which included the last hand-over.

**Fix.** Nobody counts the others any more.

- A projection asks for the turn only after a small write of its own has succeeded. All try that at once, so hung ones never ask. The lowest of those that ask wins.
- What it says of its turn runs out by its own clock: after 6 s, or for a join twice what its last one took, if nobody overtook that.
- One whose own write was slow waits as long as an upload would take it.

The `opsfix2` tester, a model, broke a first version twice. There every slow step lengthened the next turn, so an uploader whose own mount slowed was never overtaken. And the trial write fitted in one packet, so it passed on a link that drops full ones. It now has 32 KiB.

**What was weighed.** Letting all step in at a fixed time is simpler, and brings W196 back. An election by creating a file would let a winner hang with the win.

**Cost.** One small write from each waiting projection at a hand-over. A projection whose path fails only after that write, or only for larger ones, costs one more turn. `/health` has a new field, which 0.5.0 ignores and never sets, so the two releases do not wait for each other.

| Longest stand of `head`, with five of seven hung; debug builds, one run | |
|---|---|
| Before | Over 25 s |
| After | 7.2 s |

W196's two scripts each lost 1 s.

**Tests.** `crates/archive/tests/uploading/turns.rs`, and the timed `archives/stuck_uploaders_hold_off_healthy`, `slowing_uploader_keeps_turn` and `small_write_passes_large_hangs`.

## The turns no longer decide

The `diskfix2` tester, a model, gave a slow uploader a backlog. Each step was then a join, which renewed its turn, so a healthy one waited 71 s.
Each projection whose parts alone hung cost 6 s, and one whose applying lagged kept the turn by raising `head` a little each second.
All three have one cause: the one that waited went by the other's word. Now each has [a deadline of its own](../archive-deadline.md).

**Tests.** `archives/slow_joiner_keeps_turn` is level after 9 s (one run, debug build, load of 100). `turns.rs` has all three cases on a virtual clock.

**Still open.** The `opsfix3` tester, a model, put twelve projections on one link of 3 MB/s each way. From the first full join on they step in one by one, and a lost site loses 58 s, as it did before the deadline: `archives/shared_link_still_stampedes`.
Giving every join and take-over a turn of 120 s was tried, and lost 58 s too.
