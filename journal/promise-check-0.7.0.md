# The last check of 0.7.0's promises

A tester, a model that wrote none of the code, ran `tests/outside` three times on the release build of 0.7.0, whose Rust sources are those of `b28e1a75`. The machine had 32 cores.
It also tried the last changes, which had never run on real processes, and some passages of the manual.

**No write was lost, no answer was wrong, and every folder verified.** The two runs of the check itself passed every rule.
An earlier, small run failed only because twelve rules had nothing to judge. Every seed was fresh, and no run was repeated.

## The runs

```sh
cd tests/outside
python -B local.py --daybook "$DAYBOOK" --dir run --seed "$SEED" --verify FLAGS --faults FAULTS
python -B checker.py run/record
```

| | Large entries | Full load | Other faults |
|---|---|---|---|
| Seed | 281104990 | 1157028101 | 260436329 |
| Flags | `--projections 3 --writes 30 --reads 30 --processes 1 --bulk 8 --no-backup --rest 3` | `--projections 12 --bench 25000 --connections 3000 --no-backup` | `--projections 4 --bench 1000 --clerks 120 --shops 40 --patients 40 --holds --rest 4` |
| Verdict | **Failed** `judged-something` | Passed | Passed, with a restore of its backup |
| Faults | 7 | 3 | 18 |
| Requests | 2,988 | 119,004 | 471,678 |
| Entries | 3,375 | 1,392,475 | 428,838 |
| Load average during the faults | 135 to 155 | 39 to 49 | 11 to 18 |
| Busy cores then, on average | 32, of which it could use 2 | 21 | 9 |
| Most cores that the host took, over 5 s | 0.2 | 0.0 | 6.2, during the restore. About 3 before that |

**Large entries.** Its faults were `lossy-links`, `kill-followers`, `pause-leader`, `slow-projection`, `kill-projections`, `lossy-links` and `kill-leader`.
It was cut down to fit two cores, and so judged nothing by the rules on the read log, `REVOKE`, `YD001`, `YD002` and `time-repeats`. No other rule broke. The rule `bulk` judged only three cases.

**Full load.** Other work filled the machine as this run began, and ended at about the time of its first fault.

| Fault | Longest gap in acknowledgements | Longest write | Longest read | Catching up, and its bound |
|---|--:|--:|--:|---|
| `discard`, of 2,868 entries | 0.16 s | 0.40 s | 0.21 s | At once |
| `crash-in-catch-up` | 0.01 s | 0.04 s | 0.10 s | 0.55 s of 1.43, from 347,387 behind |
| `third-failure` | 0.02 s | 0.14 s | 0.16 s | 1.00 s of 5.20, from 1,232,540 behind |

**Other faults,** in the order in which they came.

| Fault | Longest gap in acknowledgements | Errors |
|---|--:|---|
| `reboot-all` | 1.50 s | 55 lost connections |
| `cut-leader-with-projections` | 0.12 s | 127 of `40003`, 201 of `57P01`, 371 of `YD003` |
| `excuse` | 4.30 s | 5 of `40003`, 178 of `YD003`, 22 lost connections |
| `bridge` | 0.01 s | None |
| `reboot-all-lose-two` | 0.63 s | 93 lost connections |
| `cut-projections-from-log` | 0.02 s | 39 of `40003`, 157 of `57P01`, 254 of `YD003` |
| `deaf-leader` | 0.43 s | None |
| `excuse-cut-off` | 4.45 s | 66 of `40003`, 89 of `57P01`, 547 of `YD003` |
| `mute-leader` | 0.11 s | None |
| `reboot-all-lose-readers` | 0.65 s | 91 lost connections |
| `cut-every-link` | 12.23 s | 64 of `40003`, 228 of `57P01`, 726 of `YD003` |
| `majority-forgets` | 4.52 s | 17 of `40003`, 239 of `YD003` |
| `cut-leader-from-followers` | 0.25 s | None |
| `cut-projections` | 0.02 s | 36 of `40003`, 207 of `57P01`, 478 of `YD003` |
| `cut-projections-from-leader` | 0.40 s | None |
| `damage` | 0.01 s | None |
| `riddle` | 0.02 s | None |
| `damaged-donor` | 0.02 s | 1 of `XX001`, 32 lost connections |

All three excuses were accepted, and none needed `--accept-torn`. The projections repaired 24 files. No request waited over 5.2 s.
The faults named `reboot` stand for power cuts. They kill the processes and remove the marker that a reboot would, but the disks are in memory and lose no unsynced write.

## The last changes

These ran on two cores of a crowded machine. None gave a loss, a wrong answer or a hang.

| Commits | What was tried | What happened |
|---|---|---|
| `e1b537d3`, `aa4c4c02` | 46 statements, most with a misquoted constant, watched by a monitor | `'O'Day` and `'O' Day` are hidden. **A bare alias still shows** after a cast or a bracket, or if it is a keyword such as `Left`. The manual said that none does, and now names these cases |
| `5f2557b0` | 20 files of revocation lists, with six certificates each | A list in DER form, a cut one and a delta list are refused, and `daybook status` says so. The old lists then stay in force, as the manual says. In every other case the revoked certificates were refused |
| `3c136fce` | 23 shapes of transaction, held for 2 s beside a narrowed policy, a swapped one, a `REVOKE` or nothing | Each answer fitted the rows that were then stored. An earlier build gave a needless `42501` in six of the 92 cases, and this one in none of those |
| `252a5991` | Four errors in a savepoint, each seen, replaced by `YD003`, or both, and then made untrue | The four that were never seen committed. The twelve that were seen got `40001`, and wrote nothing |
| `1bb1e380` | A withheld result that ends its connection, with the log paused for up to 6 s. The projection was then killed and emptied | `42501` came only once the log was back, and otherwise `YD003` came at the wait limit. All five refusals kept their records, as `42501` even where the client got `YD003` |
| `5536ba42`, `ac2a967f` | Strict lookups and 395 cancels, while two of five log replicas were killed or paused, and projections were killed or emptied: 20 faults in two runs | All 27,637 answers were right, and each had exactly one record. No client hung |
| `e485b4f0`, `145421d7` | The run with large entries above, and rows of up to 9 MB through 11 of those faults | All 12 acknowledged rows were whole on every projection. **No read of a log replica's disk was made to fail,** so the new retry after 100 ms was not tried |

**A wrong alarm.** One pipeline got its rows although a `REVOKE` was due 1.6 s earlier. The client's blocking call had kept the script from sending it. With a client that polls, the rows were withheld.

## The manual

| Passage | Checked against | Outcome |
|---|---|---|
| Counts, in `row-security.md` | The binary | The first wording, that every count is checked again, was false. `BEGIN; UPDATE; COMMIT` and a slow query gave its count 1.8 s after a policy had narrowed. The write came before that change. Rows, and a count that was rolled back, were withheld |
| Taking over, in `archive.md` | The code. On the binary, `head` moved within 3.7 s of pausing each projection | Corrected: the threefold allowance starts after the first 3 s. A slow uploader was not tried |
| Deletion, in `snapshots.md` | The code. On the binary, the third-last snapshot went after 30 s | Corrected: the decision does not wait for the archive, and only the files do. Leases were not tried |
| Unnamed statements, in `clients.md` | asyncpg and psycopg, with five kinds of `ALTER` | True. It now names the exception that asyncpg raises. PgBouncer was not tried |
| Lost access, in `retries.md` | Eight requests, repeated after each of four changes | Corrected: a broken constraint keeps its code and loses its values, and the rows come back with the privilege. Requests from before 0.6.0 were not tried |
| H67 | A full archive that was enlarged | The remedy works. Archiving resumed after 2 s. No snapshot was taken while it was full |
| R83 | A restore into PostgreSQL | Both removing the foreign key and using the enum itself work. The formula of 0.5.0 and the view were not tried |
| R85 | The binary | Opening the cursor again works. The feed has a better remedy: `AS OF POSITION` still gives a dropped table's changes, and the feed of all tables has its deletes too |
| R142 | Nine batches on both paths | True. An `ON CONFLICT DO NOTHING` that skipped a row was recorded twice, and no batch had fewer records than on the general path |

## Not tried

No run had an archive, trimming, caches, sites, imports, an upgrade, or slow, failing or full disks. So the check's [known failures](../tests/outside/README.md#known-failures) with those were not retested.
