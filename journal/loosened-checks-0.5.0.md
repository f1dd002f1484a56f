# What became of 0.5.0's loosened checks

A model reviewed 22 changes to fault tests between 0.4.0 and 0.5.0. The narrowed rules are in the pages on [the simulator](strict-checks-simulator.md) and [the outside check](strict-checks-outside.md).

| The review found | Row | Now |
|---|---|---|
| Sound | A crash in a read, a claim below the floor, only committed gaps, `YD002` overtaken, `large-answer`, two new faults, the load of 1,200 s | Unchanged |
| Sound | Small disks | `disk_barely_fits_copy` is [fixed](bugs/R81-disk-barely-fits-copy.md) |
| Too wide | Caches' 10 s, failed fetches, a lost write and `40001`, `YD004`, backups and shops | Narrowed. Any granted lock still excuses a `40001` |
| Too wide | Witnesses | Narrowed, in runs that end with no replica broken |
| Too wide | Root, and `timed.txt` | `--all` fails on a skip, and `scripts/release` runs it. [Eight timed scripts](certain-tests-for-eight.md) have certain tests |
| Hid a bug | Records below the floor (P241), and `history()` (P39) | Agreed costs. The plain listing is asked again |
| Hid a bug | A lost savepoint command, and a repeat's feed | Fixed, and the excuses narrowed |
| Hid a bug | A stream that is born lost | Open as S50, with a test that is expected to fail |
| Hid a bug | Asserted refusals | Both are expected failures: `old_true_retry_gets_no_results` and `widened_view_ends_cursor` |
