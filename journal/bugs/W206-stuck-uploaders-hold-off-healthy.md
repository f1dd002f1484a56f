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

## No long step frees the turn

The `opsfix3` tester, a model, put twelve projections on one link of 3 MB/s each way. From the first full join on they stepped in one by one, and a lost site lost 58 s.
Giving every join and take-over a turn of 120 s was tried, and lost 58 s too.

| Cause | Fix |
|---|---|
| A turn ran out by the clock, so any long step let the next one in | It lasts while small writes of its holder succeed. A second thread makes them during a step |
| `head` stood still for a whole join, 23 s there, even with one projection | A join runs on its own thread, beside the small parts. Only the uploader raises `head` |
| Each rehearsal read any part that lay past `head` | It reads none, and rests for twenty times what its trial writes took, from 10 to 60 s |
| Those whose deadline had passed all stepped in at once | Each allows one transfer for each that is before it in line. On fast storage that is nothing |
| The uploader read four small parts again every 4 s. A slow step made larger ones, and so a slower step | Where that makes a step slow, it reads about 32 KiB a second of the large ones, and only the last byte of the rest |
| Once writes paused, every projection read every small part | While another is uploading, only the first two in line do. The rest go by the listing |

**What failed.** With all that, the script still lost 29 s. The uploader looks at a joined part's header before it publishes it, and read only 4 KiB for that. A header holds whole tiles of the tree, and is longer from about 110 entries on.
So it joined again, in the step. The tests' log was too short to show that. The same read made `archive status` fetch whole parts, and kept the sweep from telling another cluster's small part. All three now decode only the first fields.

At first the uploader read no small part again until its budget allowed. The `archfix4` tester, a model, showed that one row of 10 MB then hid a lost one for five minutes: `archives/lost_small_part_unmended_for_minutes`.

**Result.** `archives/shared_link_still_stampedes` loses under 1 s (one run, debug build, load of over 400). On the virtual clock, `turns.rs` has twelve on a shared link: the lag stays within 4 s through three joins, and one works off a backlog alone.

**Cost.** Two more threads for each archive. A write of 32 KiB every 2 s during a long step, which the storage refuses or discards. Decay in a large small part may be found later.

**What is left.** One that takes over reads the last part and writes the next before any small part. On that link this can take 35 s, with one projection as with twelve.

**A later mend.** To spare a slow link, a step read only one large small part whole, even on a local folder. The `lastfix4` tester, a model, showed that three of four spoiled ones were then passed over. After a quick step all four are read again: `archives/spoiled_small_part_is_skipped`. On a slow link such a part can still wait for the five-minute join.
