# R8: What had been seen or read, and had no script

**Found by** the testers of 0.3.0 and of the fixes since, all models. Three more, `core4`, `clients4` and `operator4`, tried those leads on `41c00ba`, suspected losses and wrong answers first.

Their tables follow, in their own words. A "find" is that tester's own. Each has a script under `tests/regressions`, and a file of its own here or a line in [open.md](open.md).
"Shows, no script" was seen once, judged minor, and has not been fixed. Many leads were not tried, as the tables say.

## The core

| Lead | Source | Result |
|---|---|---|
| Sieve ignores rows whose key failed | links2 | shows (find 2); `join.whole` not tried |
| Late `TakeOver` carries a lapsed lock | links2 | shows (find 6) |
| Lock released after the bequest gives `55P03` | links2 | shows (find 4) |
| Lockers get `YD003` under handovers | links2 | does not show: 50 handovers under 12 to 16 lockers, both read-log modes |
| `CREATE INDEX` waits for long writers' holds | links2 | does not show as a failure: 4 writers of 1.8 and 2.7 s; the longest took 4.4 s |
| A loser's schema claim holds up `REVOKE` | links2, votes2 | does not show: two granting sessions beside 4 long writers, at most 2.7 s; not with `LOCK TABLE` |
| Slow sources, standing back, links under 1.2 Mbit/s | links2, votes2 | not tried |
| Partitions, whole and partial | txn, ledger3, links2, votes2, segments, retries | does not show: the load in leads.md |
| A copy from a peer under open transactions | txn, edges | does not show: 7 open transactions on a projection over a million entries behind; all answers right |
| `ask_schema` moves a READ ONLY transaction | retries2 | shows (find 5) |
| `foresee_commit` skips deferred constraints | retries2 | the INSERT succeeds and COMMIT gets `23503`, as it should for psycopg; psqlODBC not tried |
| Large writes beside held cursors | last2 | shows (find 1) |
| A new error after a borrowed one frees the request | last2 | shows (find 3) |
| Reader gets `40001` after a cursor's rows fail | races, retries2 | shows for a FETCH's own error (find 8) |
| `begin_fresh` marks rows taken, then fails | retries2 | not tried; I found no trigger by reading |
| A portal keeps an unchecked batch | retries | not tried (held for last2) |
| Undone `TRUNCATE` waits for holders | commits | does not show: 190,000 rows, one held |
| Wide claims take unrelated locks | races, leads | not tried: known (`bulk_write_ends_unrelated_lock`) |
| Claims of over 4,096 spans | scale, ledger | does not show: a write to 4,300 tables beside one idle lock; not beside busy lockers |
| Two keys with one tag | scale | still 10 times slower (277 updates against 2,851 in 12 s); none lost or failed |
| A large row's grant is sent again and again | ledger | does not show: rows of 1 and 3 MB, 3 writers, 20 Mbit/s; no failure |
| Blocked standard error freezes a node | ledger | shows (find 7) |
| A gap between sealed files goes unnoticed | ledger3 | does not show: mended in 0.3 s, but with only 4 segments |
| `LOCK TABLE` after `TRUNCATE`; `ON CONFLICT` in a build; `RETURNING` at the horizon | races | not tried: later testers scripted them |
| Endless repair, full tmpfs, unreadable label, election on full disks | core | not tried: ledger scripted them |
| Torn `tree-0-N`; a heavy tile across a restart | core, ledger | not tried |
| Entries dated early with one slow clock; other clock leads | core, promises, clocks | not tried |
| Merge fills a small disk; emptied copy; damaged donor; long fences; `check_room` | store, mending | not tried |
| Damaged manifest or other history reset before meeting the log | mending | not tried |
| Lone replica: missing open segment, dropped span, bad footer | segments, ledger3, mending | not tried; log.md admits the first |
| Blank disks, restored clusters, foreign segments | disks, segments, recovery | not tried, but for single wipes in the load |
| Hung reads or syncs; roster on a full disk | ledger, segments, status2 | not tried |
| Leader cut from projections keeps the lead 2.1 s | promises3 | not measured; no `YD003` in the load at the default limit |
| Sweep of request ids; frames past 256 MiB; over 64 fetchers; positions past 2^32; power cuts | races, txn, scale, log, core, ledger | not tried |

## SQL, clients and access

| Source | Lead | Result |
|---|---|---|
| clients | JDBC batch cut into four transactions | not tried; now in clients.md |
| clients | ParameterStatus cut off by a rewind | not tried; it became drivers' find 1 |
| clients | `position <= p` past the position read | not tried as a follower; the manual now says to take the smaller |
| clients | JSON Lines writes `... BC` | shows, no script |
| clients | binary `indkey` starts at 1 | shows, no script |
| clients, reports, drivers, connectors | pgx | does not show: pgx 4 against PostgreSQL 15: 21 columns of most types, CopyFrom, batches, three cache modes across retypes, 480 racing writes |
| drivers, statements | postgres.js | shows (find 2); otherwise held, under faults too |
| drivers | Prisma | no loss or wrong answer: about 40 calls against PostgreSQL, and a load. Its pool leaks: see leads.md |
| clients, drivers, connectors | Npgsql | not tried: NuGet is not among this machine's registries |
| clients, connectors | tokio-postgres, Django, SQLAlchemy, newer PgBouncer | not tried |
| sql | `PREPARE` on a stale catalog | does not show: 5 tries on a projection paused over a retype |
| answers | `ntile` with a first NULL | shows (find 8) |
| answers | `VALUES ('01'), (2) LIMIT 2` | shows (find 8) |
| answers | grouping of `LIKE ANY` and `OPERATOR()` | shows, no script |
| answers | `age()` in the repeated hour | shows, no script; PostgreSQL's own answer is odd too |
| answers | set-returning function in `CASE` | shows, no script |
| answers | `START WITH -3`, quantified anchor, huge tables, find 1 in portals | not tried |
| past, access, console, specs, stress | power cuts, S3, browsers, systemd, ENOSPC, split hello, hints in `verify`, scale | not tried |
| audit | replacing a view does not wait | does not show: 10.2 s with a projection paused |
| audit | `verify` passes a damaged `label` | shows, no script |
| audit | refused `UPDATE ... RETURNING` is `certain` | shows, no script |
| audit | `history('public.''rx''')` is not listed | does not show: `readers()` lists it |
| audit | `OWNED BY` another's table | accepted, no script; no effect on `pg_get_serial_sequence` |
| audit | grant to the owner outlives `OWNER TO` | shows (find 4) |
| audit | view of the feed uses the reader's zone | does not show: a Tokyo view read from UTC; about 65 other expressions in 4 zones |
| audit | a reader's condition runs on hidden rows | does not show: 248 probes by errors, memory and timeouts, 15 by `YD002` |
| audit | a record keeps no parameter types | shows (find 7), silently |
| audit | console replays `pg_terminate_backend` | not tried |
| reports | follower across a restore; JDBC updatable `ResultSet` | not tried |
| record | repeat's `AS OF` past the horizon | does not show: repeat after `advance_horizon` |
| record | repeat gets `22001` through `history()` | does not show: repeat after a `VARCHAR` was shortened |
| record | `ROLLBACK TO` after `YD001` | does not show: the transaction went on |
| record | error in a savepoint, then a disconnect | does not show: the retry got the first `23505` |
| record | `ALTER ROLE ... SET` does not wait | does not show: 10.2 s with a projection paused |
| record | repeat fails at `LOCK ... ACCESS SHARE` | shows (find 9) |
| record | `now()` gets `YD002`; silent rebuild | not tried |
| connectors | pg-cursor's `close()` loses a write | shows (find 2) |
| connectors | `WITH HOLD` reports an earlier position | shows (find 6) |
| connectors | asyncpg's `forward()` gets `34000` | shows, no script |
| connectors | asyncpg's `prepare()` ages `now()` | does not show: `AT LEAST` prepared 2 s before an insert |
| connectors | `FETCH FORWARD 0` | does not show: now `0A000` |
| connectors | `FOR NO KEY UPDATE` gets `42601` | shows, no script |
| connectors | a widened scale keeps its old description | shows on the raw protocol (1.555 under scale 1); JDBC not tried |
| connectors | psqlODBC's catalog queries; TypeORM's savepoints | not tried |
| drivers | composite foreign key's order | shows, no script |
| drivers | NULL `_position` before an error | shows, no script |
| drivers | `SET CONSTRAINTS` is a write | shows, no script: `25006`, and it uses up a reason |
| drivers | an `UPDATE` of no rows uses up the reason | shows; documented |
| drivers | `PT59.9999995S` | shows, no script |
| drivers | Sequelize, postgres_fdw, pipelined rewinds, cancels | not tried |
| forms2 | `ADD c, DROP IF EXISTS c` leaves the column | no bug: PostgreSQL 15 does too |
| guard | `DO NOTHING` that skips some rows is unrecorded | shows; known |
| guard | cursor after `NOSUPERUSER`; upgrades; member lists | not tried |
| guard2 | a name taken over from a source view | shows (find 3) |
| guard2 | four more short spans | show (noted in find 5) |
| guard2 | needless `55000`; upgraded folders | not tried |
| last1 | `sum(v::int)` quotes a hidden value | shows; known |
| last1 | the FILTER fix | does not show: 768 questions. Aggregates' results do (find 5) |
| last1 | replaced views' past and cursors | shows (find 3) |
| last2 | a new error after a borrowed one | does not show: `22023` after a first try that rolled back. Other orders not tried |
| last2 | `DECLARE`'s parameter has type 705 | shows, no script |
| last2 | write beside a held cursor; sampled `EXISTS` | not tried |
| history | view over `history()` from before the key's column | does not show: the same `_op` as `history()` |
| history | a view's `VARCHAR(n)` becomes `VARCHAR` | shows, no script |
| past2 | computed `'now'` is old | shows (find 8) |
| past2 | `>= (SELECT min(_position) ...)` refused; `table_name = 'rx'` refused | both show, no script |
| past2 | console's dates | not tried |
| reads, strict | fetched receipts leave unrecorded | does not show: strict's script passes |
| reads | failed login lost by a kill | does not show: 4 kills, 4 records |
| strict | receipts through a suspended portal | inconclusive: with the log paused the connection ended, and I did not count rows |
| strict | small wait limits | not tried |
| schemas | a date default that no timestamp holds | shows, no script |
| schemas | composite self-reference changes a manager | no bug: PostgreSQL 15 gives the same rows |
| statements | Bind, Describe, Execute after a retype | does not show: the row fits the description sent |
| statements | its other leads | not tried |
| values2 | `real IN`; `RESTART IDENTITY` | show (find 8) |
| values2 | `pg_catalog.substring(b,'1','2')`; `'ᾼ' ~* 'ᾳ'` | show, no script |
| ledger3 | `diff()` across `REAL` to `DOUBLE` | shows (find 8) |
| ledger3 | `COPY t AS OF` is a syntax error | shows, no script |
| ledger3 | old privileges during a repair | not tried |
| second | imports, costs | not tried |
| commits | a failed guard leaves the id and reason set | shows (find 10) |
| commits | `LISTEN` clears the reason | does not show: the next write had it |
| third | a bad `EXECUTE` keeps the reason | does not show: `EXECUTE w(1 +)` used it up |
| retries | `ACCESS SHARE` on a table dropped before the commit | commits, no script; the manual lets the drop through |
| promises3 | a repeat's record after a rename | does not show for a committed request: `readers()` lists both tries |
| retries, retries2, promises2, promises3, third, commits | their other leads (psqlODBC, cursors' rechecks, expiry of refusals) | not tried |
| tools, tools2, operator3 | `import`, `export` and `receipt --out` | not tried |

## The operator's tools

| Source | Lead | Today |
|---|---|---|
| README | `import` of a file edited at both ends | shows (find 11) |
| README | `backup` tests only a sample | shows (find 11) |
| the change under test | A projection's copy on a full disk | shows (find 3) |
| the change under test | A file that cannot be replaced | shows (finds 4, 5, 6) |
| bugs/operator | Write plus index build reports the build's position | shows, no script: 152 for a row at 77. Looks deliberate |
| bugs/operator | `export` of `history()` cuts a narrowed `VARCHAR` | does not show: narrowed to 3, trailing spaces kept |
| bugs/operator | `verify` accuses a first fill | not tried; it has a regression script |
| bugs/operator | Remedy for `failed` omits `read-log-*` | not run; the text now has it |
| bugs/operator | `member remove` exits 0 having told nobody | does not show: all logs killed, exit 1 |
| bugs/operator | `renew` from a stale folder | does not show: refused after `member add` |
| bugs/operator | `replace` overwrites keys early | not tried; it has a regression script |
| bugs/operator | Two marker folders | not tried |
| bugs/operator | Every `backup` lists all parts | not tried at size; the code still does |
| bugs/user | A lost `head` blocks restore | does not show: restored with `--position` |
| bugs/user | A wrong `cluster.key` restores | does not show: refused |
| bugs/user | Expired certificates pass `status` | not tried; it has a regression script |
| bugs/known | The READ ONLY items | not tried; none is on these tools |
| operator3 | `daybook.schema_changes` as a relation | shows, no script: it does not exist |
| operator3 | `7-10 days`, `1.02:03:04`, `<5 days`, `(5 days)` | does not show: each refused |
| operator3 | `24-Jan-31` | shows (find 2) |
| operator3 | One column with commas | shows (find 2) |
| operator3 | `up --base-port` saves taken ports | shows, no script |
| operator3 | A dump's view in the importer's zone | not tried |
| operator3 | A column named `sep=;` | shows, no script: a refusal |
| operator3 | 0.3.0's small file after a widening | shows (find 14) |
| operator3 | Two backups move `head` backward | shows (find 8) |
| operator3 | `replace` of log replicas under load | does not show: two runs of 110 s, 87 replacements of any node |
| tools | Run again with `--skip-lines 2` | does not show: refused |
| tools | `receipt --out` replaces a link | does not show: written through |
| tools | `verify` is silent on `label`, half a `vote`, a missing `tree-head` | shows, no script. No entry or row is affected |
| tools | `verify` fails a blank replica | does not show: "0 entries", ok |
| tools | `--rows-per-insert` is miscounted | shows (find 13) |
| tools | Year 20240, or BC, drops time or zone | does not show: three forms refused |
| tools | JSON Lines writes `...Z BC` | shows, no script |
| tools, tools2 | A dry run rehearses nothing | shows (find 13) |
| tools | A table replaced by a copy between parts | shows (find 12) |
| tools | `status` does not advise `backup` at once | shows (find 13) |
| tools | Ctrl-C in the drain of `remove` or `replace` | shows, no script: the change spreads, and the next command says which list to copy. `status` wrongly says "Use the operator's copy" |
| tools | A dump's part passes 64 MiB at `COMMIT` | does not show: 22 MB of rows with two wide unique indexes load; not checked that it met the limit there |
| tools2 | Full standard error gives 101; `--help` gives 0 | shows, no script |
| tools2 | A grown copy after a change of keys, or of one row | shows (find 1) |
| tools2 | A repeated header in one column | shows, no script: it may be data |
| tools2 | `1h30` | does not show: refused |
| tools2 | A re-sorted copy of a file that an older release loaded | shows (find 14) |
| tools2 | A dump that 0.4.0 finished writes a note | not checked; no row loads twice |
| tools2 | Kills inside `restore` | shows (find 10) |
| tools2 | Parquet's values | does not show: 21 expressions, 19 read back with pyarrow and 2 refused |
| imports | `--type v=bpchar` | does not show: loads |
| imports | `TIME` as `1405` | shows, no script: a refusal |
| imports | `REAL` rounds silently | shows (find 2) |
| imports | A row above the header, parted by separators | shows (find 2) |
| imports | Stray quote with `--skip-lines`; racing dumps; `--table VIEW`; the advice of `--again`; 0.3.0's flag | not tried |
| imports | `unfinished` left in a backup's folder | shows, no script: backups go on |
| imports | `restore` takes another `admin.password` | shows, no script |
| imports, clocks | `backup` across releases names no version | shows, no script |
| imports | A trickling follower holds `backup` | not tried |
| imports | An interrupted `up`, then a failed restore | shows (find 13) |
| imports | A dry run's `setval` | does not show: the next id was 51 |
| status2 | A projection whose syncs hang is "All is well" | shows for 20 s, no script: a `synced` role was still answered |
| status2 | Whole disks are called empty | shows (find 9) |
| status2 | `replace` with full disks; a revoked projection passes `--wait` | not tried |
| guard | Rival member lists | shows (find 7) |
| guard | `REVOKE` takes ten seconds after a restore | shows, no script: 10.2 s, after a second start too |
| guard | `readers()` receipts across the upgrade | not tried |
| values2 | `1h30 ago` | shows (find 2) |
| values2 | `4,""` after `4,` is refused | shows, no script |
| ledger | A roster that a full disk could not save | not tried |
| values2, schemas, second | The upgrade's long replay; `status` on paused retention; slow daily reloads | not tried |

## What became of the small faults

The tables give each as it was first tried. Since then:

- **Fixed:** W112, W113, W125 to W129, S31, S32, R62 to R68, R70, R71 and R76.
- **Open, with a script:** R72 to R75.
- **No bug:** `TIME` as `1405` may be a count. `4,""` after `4,` is the same file saved anew. A repeated header in one column may be data. `COPY t AS OF` and `daybook.schema_changes` as a relation
  are forms that the manual does not offer.
- **Left as they are:** a view's `VARCHAR(n)` may become `VARCHAR`; a widened scale keeps its old description; `status` takes 20 s to name a projection whose syncs hang;
  two needless `YD002`; a write with an index build reports the build's position; a `REVOKE` after a restore takes ten seconds.
