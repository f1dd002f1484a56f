# Promise check of the 0.3.0 binary

By the `ledger` tester, a model.

**No acknowledged write was lost, none was saved twice, and no answer was wrong in a new way.** All four recorded runs still
*fail* the checker, on the rules below. I used `outside/`'s load and checker unchanged, and did not run `tamper.py`. The machine's
load average was 35 to 95 on 32 cores, so the `timing:` rules say little.

| Run | Seed | Load, on 5 log replicas and 3 projections | Faults | Entries | Saved writes checked |
|---|---|---|---|---|---|
| r1 | 8020 | ledger, holds, builds, backup and restore, `verify` | 21 | 69,269 | 56,444 |
| r2 | 237 | ledger, holds, interrupts, imports, bench 1,000, backup and restore | 28 | 398,745 | 71,494 |
| r3 | 27325 | sites 10 ms apart, entries of 10 to 60 MiB, builds, backup and restore, `verify` | 13 | 16,223 | 9,715 |
| r4 | 13603 | bench asked for 14,000 a second (2,100 to 17,100 reached), its builds, `verify` | 7 | 1,111,553 | 27,211 |

Together they have each of `faults.py`'s 62 faults at least once.

## Rules that broke

| Rule | r1, r2, r3, r4 | Promise | What I take it for |
|---|---|---|---|
| `position-in-block` | 3,275; 5,895; 2,384; 2,618 | P95 | W8 |
| `own-writes-with-token` | 33; 54; 68; 20 | P10 | W39 |
| `driver-savepoints` | 114; 142; 51; 25 | P17 | W3 |
| `added-key-history` | 34; 21; 7; 1 | P39 | W20 |
| `ledger-schema-error` | 1; 2; 1; 0 | P12, P13 | W24 (`42703`) |
| `unwritten` | r2: 54 | P5, P7 | W4. The 27 examples printed are `57P01` or the record's `YD003` |
| `entry-time-exact` | r2: 47 | P34 | W16 |
| `backup-is-complete` | r2: 1 | P93 | W9 (user-1): one entry short, just after the log restarted. New for this checker |
| `read-log-refusals` | r2: 55 | P87 | Known, under `slow-disks` |
| `40003-is-true` | r3: 1 | P8 | `40003` after 1.67 s of a 2 s limit, with syncs of 0.4 s. Probably R2's early renewal, charged to the next statement. Not traced |
| `timing: bystander` | r2: 230; r3: 133; r4: 1 | P56, P96 | H3 in r2; probably H3 and H11 in r3. r4's was a feed that "waited for a log replica", perhaps find 1 |
| `timing: wait-limit` | r2: 23; r3: 13; r4: 1 | P54 | Mostly R2. Not traced one by one |
| `timing: catch-up`, `-measured` | r3: 5; r4: 2 | P64, P65 | R1 with large entries; in r4, 2.5 s against 1.75 s on a crowded machine |

These were matched to known bugs by rule and printed examples, and not case by case.

## Other runs
- `edges.py`: 13 of 14 held. The known eighth case broke (P29).
- `probes.py access`, `work`, `nodes` and `history`: all held.
- `check_copy_and_deferred.py`, my own, seed 515017: `COPY`, deferred keys, binary arguments and request ids under kills, pauses and
  restarts for 60 s. 7,041 commits were each whole, once and at their position. No refused one was there, no child lacked a parent at
  any of those positions, and 200 sampled positions agreed on three projections. Its first run ended with 2, on a syntax error in my own query.

## Promises
- **Broken in these runs, by known bugs:** P5, P7, P10, P12, P13, P17, P29, P34, P39, P54, P56, P64, P65, P87, P93, P95, P96; once P8.
- **Broken by my finds' scripts:** P8, P11, P19, P26, P40, P49, P54, P55, P61, P63, P68, P69, P71, P74, P96, P97.
- **Not checked:** P3 (known), P42 (no older binary), P55 at 25,000 a second, P66 at the brief's rate, P57 apart from r3's timing,
  P85 with a real power cut, P16's sweep, P41 with months or years, P14 and P15 across schema changes, portals fetched in parts, S3, and 12 projections.
- **The rest** held as far as the checker's rules and the probes reach. I did not run `repro/`'s scripts, so a known bug that only they trigger still stands.

## The long runs

Each is the only such run of 0.3.0's last change to the code, 561f94b, with 5 log replicas and 12 projections.
[The journal](outside-check.md) has the runs of earlier builds, several of which failed, and what they found.
It also has [the runs of the last candidate for 0.4.0](promise-check-0.4.0-fifth.md), on one busy machine, and the rules that they failed.

| Run | Minutes | Operations | Faults | Catch-ups over the bound | Least margin | Other rules |
|---|--:|--:|--:|---|--:|---|
| Separate machines of 2 to 8 cores, one site, with the probes and four power cuts | 9 | 1,640,198 | 40 | 0 of 456 | 0.40 s | Passed |
| The same machines as three sites, 50 ms apart | 5 | 187,789 | 26 | 0 of 288 | 0.18 s | Passed |
| One machine of 8 cores, clients included | 30 | 3,884,475 | 194 | 0 of 2,136 | 0.08 s | Passed |
| One shared machine of 32 cores, upgraded one node at a time | 2 | 268,951 | 24 | 0 of 264 | 0.51 s | Passed |

- The power cuts took all projections, all log replicas, all 17, and all projections with slow disks. No traced read lost its record
  to one, and 470,078 were judged in that run.
- `A` is the projection's own report, which in 0.3.0 counted its waits for a source. It can be measured only in a replay of 0.25 s or more, and was
  37 times. The report was under 80% of that 10 times, and the bound then used the 80%.
- `backlog.py` was last run at 16c6b3e, on 32 cores: 0 of 144 catch-ups passed the bound. The longest took 5.29 s, after six disks were emptied.
