# Review of the tests changed since 0.5.0

A model that wrote none of them reviewed every change to an existing test, checker, rig or scenario, from 7dd75af to 2992496f. It built nothing, so the verdicts come from reading.
Scripts marked * were also run: each still shows its bug on 0.5.0, and its control passes.

## Looser

| Change | What now passes | Narrowest fix |
|---|---|---|
| Entry times, for seed 370, 67bc4f7e | Once links have been slow, an error of up to 300 ms for the rest of the run. The promise allows only the round trip of the time | Count a delay while it lasts and 5 s more, if the leader's majority needs that link |
| Unreached paths, 6b1e2f66 | 20 at seed 600, not 8, since up to 3,000 seeds run. Naming them is stricter | Count at seed 600, and give seldom paths a scenario |
| A lost savepoint command, 24aa2ae9 | With no fault, any transient error that takes one excuses the next `40001` | Require a fault, a cancel or a writer |
| Column names in a `40001`, 3082278f | A `40001` after `SELECT *` of one table, when only another was redefined. This is still stricter than 0.5.0 | Test only the table that the step names |

Two more were looser, and 93d08083 mended both:

- 8f77253b excused `40003` for a repeat that began long after its id's outcome. The try must now have begun before it. `docs/guarantees.md` still omits this cause of `40003`.
- d1b6837b deleted `unreadable_part_stops_archive`, whose successor never verifies the archive. It is back, unchanged.

## The rest

| Change | Verdict |
|---|---|
| The simulator's caches, fetches, forks, witnesses, gaps, lost writes, `40001`, `YD004`, revocations and `long-proposal-goes-ahead` | Stricter |
| `tests/outside`, the plain listing in `tests/faults`, and `runner.py` | Stricter |
| `check_empty_replica_counts` leaves out a replica that is cut off for good | As strict. The test was wrong |
| Three seeds became scripts on real nodes*, e35f6126 | As strict |
| `reader_gets_40001` and `old_true_retry_with_serial_refused` accept the right answer too | As strict. Two open scripts* demand it |
| `mount_lost_at_write`*, `reload_hides_lost_lock`*, `pooled_dump_is_silently_partial`*, `trimmed_log_serves_fork` | As strict. The other 131 scripts that have an original keep its logic |
| Archive tests that rotate the key, pass `--start-again`, wait for a metric or pass over the `If-Match` probe | As strict |
| Three imports are refused, and must load exactly with an option, 1177c5e3 | As strict |
| Random layouts gain blank names and sparse rows. A title with the very bytes of such a row may now be refused | Stricter |
| Refused logins, f9eacdd0; the store that is set aside; `stored_names_keep_objects`; `index_hides_error_in_grouping` | As strict |
| Ports in `rig.py`, `links.py`, the console's shared functions, and cases added to other tests | As strict, or stricter |

## Rules of 0.5.0's review that are not applied, or only in part

| Rule | What is left |
|---|---|
| Small disks | `disk_barely_fits_copy` is not in `open.txt` |
| Root, `timed.txt`, a clone without history | `--all` fails on a skip, and a comment in `scripts/release` asks for it. Nothing enforces that |
| Witnesses | They are judged only when healing leaves no replica broken |
| A needless `40001` | Any granted lock excuses it, lost or not. So do unfetched rows, and any change of schema (R93) |
| Lost savepoint command | A reader's is still excused (K60), and has an open scenario |
| False gaps | One loss excuses every later gap of its kind on that projection |
| Timed scripts | No test reaches the guard in `delete_leftovers` |

## Changed after that review

Another model read the changes from 2992496f to 986f03c0.

| Change | Verdict |
|---|---|
| Entry times, [narrowed](strict-checks-simulator.md) | Still looser than 0.5.0's check, but no looser than the promise, which allows a round trip |
| A lost savepoint command, narrowed | Still looser: a cancelled reader's `40001` passes (K60) |
| Column names in a `40001` | Still looser. It has since been narrowed to the table that the step names |
| b9c0355c; `an_uploader_waits_longer_for_each_other_that_is_at_work` | Stricter; as strict |
| Three patterns in `open.txt` allow `40003` | Looser. Two have been put back. `slow_lockers_fill_the_queue` gave both codes for its one bug, so it keeps both, though it does not time the `40003` |
| W188's fix was taken out | That deleted the fix's own test, and reopened `error_by_replica_in_subquery` and `view_error_tells_hidden_row` |
