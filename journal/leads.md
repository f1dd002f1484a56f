# Leads from the testers of 0.4.0

What each tester, a model, saw or read and had no time for, in its own words. Each had the build of its day, so some leads have been fixed since.
A "find" is one of that tester's own, and `bugs/` has those.

## The `clocks` tester

Seen, but with no script of their own:
- While all writes are refused for clocks, `status --wait` exits with 0 (it prints the trouble), `/health` is 200, no metric names clocks, and deploy/alerts.yml has no rule. `Survey::takes_writes` ignores it too.
- `status` warns of a clock only at 30 s, though one that is 200 ms off now counts as a lost replica for writes.
- The first 0.4.0 `backup` into the old folder rewrites `head`, and 0.3.0 then refuses even `--position` before the upgrade. That is safe, but the way back is gone. The notes should say to keep a copy. CHANGELOG.md has no 0.4.0 section yet, though the receipt's message points to it.
- `backup` across the version gap, either way, says "no log replica gave a commit point (log1 is serving; ...)", and names no version.

From reading, not run:
- A dead peer's wrong reading counts for 30 s. If the leader then jumps the same way, the two date entries for good.
- Bounds that no longer overlap are replaced by one reading, however wide (clock.rs, `hear`). With drift and a congested link, "the best round trip" becomes the latest.
- The reported clock is no longer raised to the last entry's time. After a leader that was 99 ms ahead, `AS OF TIME _time` may get `YD001` where it waited (P36).
- An upgrade with full log disks admits no reader, as in find 3.
- `REVOKE` and password changes are writes, so they cannot be made while clocks disagree and reads go on.
- Not tried: the upgrade from 0.1.0, seven replicas, S3 backups, members changed during the upgrade.

Held:
- 110 s each on 3 and 5 replicas, 140 kills and pauses, one clock jumping by up to an hour, 12,658 acknowledged increments of W35's key. None lost, no refused write appeared, times within 100 ms, `verify` passes.
- Upgrades from 0.3.0 and 0.2.0 after SIGKILL. Both refuse a backup that 0.4.0 added to, and 0.3.0's `verify` refuses a new log by its version.

## The `commits` tester

Seen once, with no script:
- `SELECT <guard that fails>; UPDATE ...` under a session-level id and reason leaves both set. The next unrelated write is saved under that reason, and turns `request_succeeded` from false to true. 0.3.0 passes the label on too.
- A failed statement that is no write (`LISTEN x`, a mistyped `SET`) now clears the reason, and by reading the id (`session/label.rs`, `may_write`). In 0.3.0 they stayed.
- After a guard's refusal, a try with one more query before the guard commits (`ordinal`). The same cause as find 1.
- `SAVEPOINT; TRUNCATE big; ROLLBACK TO; ...; COMMIT` still waits for holders of that table's rows, and gets YD003.
- With a session-level id, a read-only block that starts with the same query as the request gets 22023 at COMMIT during a repeat. So does 0.3.0.
- Ids of 0.3.0: a text argument `now` gets 22023 on a repeat, and so does a handled error from Parse with psycopg. 0.3.0 refuses those repeats too.

Read only:
- A role with only SELECT adds an entry for each failed query in a block under an id.
- With an id, `AS OF` inside a block now needs the log (`recall` calls `confirm`).
- Two live tries that each handle different errors may overtake each other for a long time.

Not tried: real psqlODBC, PgBouncer, slow COPY and cancel, merged updates at the row limit, version 1 records, W8 beyond reading.

Tried, with nothing found:
- 26,173 random pipelines (savepoints, locks, cancels, leader pauses and kills), checked against their answers. Those with 40003 were checked only for double writes.
- 493 ids, each sent by two clients at once under the same faults: each written once, with equal answers.
- 386 random committed requests of 0.3.0, and 29 typed values in four ways, repeated after an upgrade: only the last lead above.

## The `disks` tester

- Find 1 without a far follower: a leader elected while a peer was down, or one whose window still starts at the genesis, also sends without an ack.
- A surviving candidate that holds votes, or a blank disk that a deposed leader admitted just before its pause.
- Find 2 on three replicas that all get the file, and with a 0.3.0 open segment.
- `may_fill` drops a blank's first acks and rewinds. On slow links, after a full reboot with one empty disk, the leader needs every replica and might resign first.
- `Leader::blanks` is never pruned within a term (tiny).
- `scan.rs:112` may refuse an upgraded replica with a lost vote and damage before its genesis, which peers could have mended.
- Other users of `committed()` with a copy that has no vote, such as a receipt's replay.

### Tried, and held (once each, on loopback, with no concurrent load)
Three replicas restored by 0.3.0 and upgraded; five restored by the new build, one empty at first start. A minority with empty folders, bundles or no vote,
with and without the loss of every marker; `member replace` with and without data. Each healed within a second, no row was lost, and all folders verified against each other.

## The `drivers` tester

### Seen, with no script
- Sequelize 6's `findOrCreate` fails: it sends `CREATE OR REPLACE FUNCTION`, and the error reads "CREATE OR is not supported". clients.md does not say so.
- postgres_fdw 15 fails with `use_remote_estimate` ("could not interpret EXPLAIN output"), and on a join that selects whole rows (`r1.*`).
- A composite foreign key is listed in the order of the parent's key, not as declared: `conkey`, `pg_get_constraintdef`, JDBC's `KEY_SEQ`.
  The pairs are right. A tool that compares with its model may drop and add the key on each run (not tried).
- RowDescription names no table, so JDBC's `getTableName`, `isAutoIncrement` and `isNullable` give "", false and unknown.
- `INSERT ... RETURNING _position; SELECT 1/0` in one message shows a row with a NULL position before the error.
- `SET CONSTRAINTS` counts as a write, so it gets `25006` in a read-only transaction. By reading, it also uses up a request id.
- In a load, once: a pipelined transaction got `40001` at a `ROLLBACK TO s`. A later `ROLLBACK TO s` of the same pipeline revived it, and
  it committed without the statements between. This is probably W3; check that its fix covers a failure of the *commit*.
- In a load: `34000` for a portal after a pipelined error. By reading, a rewind closes every portal, even those from before the savepoint
  (`wire/src/connection/mod.rs:298`).
- In a load: `22023` in failed transactions whose ids were unique. By reading, a `ROLLBACK TO` after a recorded error meets its own record.
- `'PT59.9999995S'::interval` is a microsecond less than in PostgreSQL.

### Read only
- In autocommit, Django's `save()` with a given key sends an UPDATE of no rows and then an INSERT. The UPDATE would use up a plain
  `SET daybook.reason` and request id, and the INSERT would have neither (as leads-3).
- A suspended portal's Execute does not clear an earlier cancel.
- A second run of a transaction calls `pg_cancel_backend` and `pg_terminate_backend` again.
- The rest of find 2: `CREATE TABLE`, load, `GRANT` hides the load from a follower that polls in between.

### Tried, and nothing new
- 21,000 typed text and binary arguments as bounds of keys; 20,000 spellings of values as drivers send them; random COPY data; binary
  results and type modifiers of expressions; string literals in stored definitions; catalogs. All against PostgreSQL 15.
- About 19,000 concurrent pipelined transactions with portals, streaming cursors, COPY, savepoints and deferred keys. Those that committed were
  replayed in order on PostgreSQL. About 16,000 ran while nodes were killed, stopped and paused. No partitions.
- Repeats of such transactions under request ids: only record-1, and find 5.
- A copy kept from the feed through 3,800 random transactions of schema changes and writes (no column renames or added keys).
- JDBC 42.5.5, postgres_fdw 15, TypeORM's `synchronize`, and about 170 Django migrations, against PostgreSQL.

### Not reached
- psqlODBC, pgx, Npgsql, postgres.js, Prisma, a PgBouncer that follows prepared statements, and a rebuild from a peer under open cursors.

## The `history` tester

- A join through a secondary index into history of an added key is ten times slower (0.43 s to 4.98 s, 900 lookups, 19,000
  versions, one run). `ByKey::of` sets up again for each outer row, and `path_cost` may underprice it.
- Four joins with slow plans took 1.1 to 1.4 times as long as in 0.3.0 (one run, busy machine). `Op::Number` is a possible cause.
- `CREATE OR REPLACE VIEW` may now turn any `VARCHAR(n)` column into `VARCHAR` (`ViewColumn::admits`), not only history's.
  0.3.0 refused with 42P16. No harm seen: an insert through it still tests the length.
- A view over `history()` made before the key's *column* was added still goes by stored row: a change of key is an
  `update` there, and a delete and an insert in `history()` by the manual. Not documented.
- Read only: `op_at_horizon` may turn an `update` into an `insert` if a key changed while its index was being built.
- Not run: the console, `export`, receipts of 0.3.0 over added keys, indexes of 0.2.0, several projections, faults.

### Tried, with nothing found
- About 90 random stories of declared and added keys (integer, text, numeric, composite; savepoints, reloads, retypes,
  duplicates and NULLs before the key, views, horizons), checked against `AS OF`, filters and the feed. `verify --log` passed.
- 65 such stories begun on 0.3.0: only find 4.
- About 520 joins without history of an added key, against nested loops in Python: no wrong order.
- Paused cursors over settings, `daybook.reads`, `daybook.applied` and `pg_stat_activity`: no false `XX000`.

## The `imports` tester

Scripts need `PYTHONPATH=imports/repro` and `DAYBOOK`. Finds 2, 4 and 8 use `DAYBOOK_PREVIOUS` (default daybook-0.3.0).

### `named()` in tests/backup/damage.rs (by reading; the test was not run)
- **Needed** as the code stands: at line 42, `restore(None)` with a lost or cut `head` now returns `Headless`, and would panic.
- **As strict** on the kind of damage, and on `head` being the file that was harmed. Slightly looser in two ways: the helper supplies the
  name `head`, so nothing checks that the message has it; and it would accept `Headless` from `verify` or `backup`, which cannot return it today.
  Asserting `to_string().contains("head")` in that arm closes the first.

### Seen once, no script
- `--create --type v=bpchar` makes the table, and then fails with "the table was replaced ... while the import ran". 0.3.0 loaded it.
  The plan's type prints as `character`, and is not the one read back. Use the created table's types.
- Loaded by 0.3.0 and now refused: `TIME` as `1405`, `140500`, `T14:05`, `9:5`, `24:00:00.0`, `23:59:60`; float `5.`; interval `1 day,2 hours`;
  and a float `1.234` in a file with tabs (needs `--decimal point`, after which a stopped 0.3.0 load resumes). The changelog should say so.
- `REAL` takes `16777217` as 16777216 and `0.123456789` as 0.12345679 without `--round`, though files.md now says the rules hold for floats.
- `--skip-lines` cannot skip only a line with a stray opening quote if a later line ends in `"` (`6"`). 0.3.0 could.
- A full row above the header is still passed over if a row of only separators parts them (`Adams,York` / `,` / header).
- Two runs of one data-only dump at once: 7 of about 500 runs were refused with "another dump's load ... has not finished". `prepare` does not leave out its own series. Harmless.
- `import --table VIEW` now says "there is no table; add --create".
- After `UPDATE t SET id = id + 100`, or `TRUNCATE` and refill in one transaction, a rerun advises `--again`, which would load every row twice.
- A restore that fails at once leaves `unfinished` in any `--dir`, even a backup's folder. An empty folder so marked is refused as a new backup's place.
- An `unfinished` in 0.3.0's form (written by hand): `up` says "run it again", and refuses. If an `up` left it, only deleting helps. `restore` goes on.
- `restore` accepts another cluster's `admin.password` without a word.
- 0.3.0's `backup` against new nodes fails with "no log replica gave a commit point (log1 is serving)", and names no version.

### Not tried
- A follower that trickles bytes holds `backup` for ever, now that only silence ends a reply.
- A restore into a folder with an interrupted `up`'s flag keeps that flag if it fails early, so `up` would then make an empty cluster.
- S3, slow links, a restore paused in mid-run, a type change during a part, and whether a dry run's `setval` is rolled back.

### Held
- 100 s of kills and pauses on 3 logs and 2 projections: 247 files and dumps, each by two racing, killed imports, all exact. 306 backups all exited 0
  with the write acknowledged just before; `verify` passed.
- Real `pg_dump` in nine other shapes, each with dry runs and a rerun.
- A stopped CSV and dump of 0.3.0 resume. A 0.3.0 backup is extended, verified and restored, and a wrong `cluster.key` is refused for it.

## The `ledger` tester

### Read only
- **A grant is sent again every 100 ms** until it arrives (`log/src/serve/queue.rs`, `Note::Keep`), and its last row may be 16 MiB. On a slow link, one contended large row should fill the main lane.
- **Answers, source probes and fetches share the bulk lane.** Find 1's abandoned copies should delay a change of source, and push others' answers out of the 32 MiB queue.
- **Find 13's readers** should also keep a slow leader in place (`raft/slowness.rs`, `carries_large_entry`) and switch off shedding.
- **Find 4 without damage:** `install` holds the same lock through its syncs.
- **Hung reads on a projection** each take a blocking thread (`step_aside`), so 512 of them should end as find 3 does. So should 256 long queries beside 256 long writes on one client thread.
- **A damaged projection on a full disk** cannot empty itself, since `Store::reset` must first write a manifest.
- **The sweep of request ids** can stick for good on a record near 64 MiB that follows small ones in a batch (`session/src/housekeeping.rs`, `delete_some`).
- **A roster that a full disk could not save** is never saved again by that process (`cluster/src/membership.rs`, `adopt`).
- **A restart in the middle of a heavy tile** forgets `leaf_bytes` (`proof/src/tree.rs`), so its proofs may hash gigabytes.
- **A clock that is over two years fast** stops a node from starting, as its certificate "has expired".
- Log lines are written on the network thread, so a blocked standard error should freeze it.

### Seen, with no script
- 100 to 180 feed readers over a 60 MB entry grew a log replica by 1.3 to 1.4 GiB. It levelled off there, so I do not call it unbounded.
- One early `40003`: see `promise-check.md`.

### Earlier leads that I did not try
A merge that fills a small disk; the emptied form of store-2; a damaged donor that is never told; a torn `tree-0-N`; over 64 fetchers;
claims of over 4,096 spans; other parts of a frame past 256 MiB; `now()` getting `YD002`; real power cuts; positions past 2^32.

### Read, with nothing found
The certifier, rebasing, speculation and watches; the fate of proposals across links and terms; polls and early reads; index backfill;
deferred keys; holds and sweeps; merges, gaps and installing a copy; the catalog cache.

## The `promises2` tester

- While no majority of the clocks agrees, a lone write gets YD003, but under load many get 40003, with every node in touch.
- With every link cut, all twelve projections closed sessions with "cannot answer in time, and others can".
- r10's fall to 8,600 entries a second, with the ledger beside the brief's failures, was not repeated on a quiet machine.
- Find 1 should also hold for 42501 and other errors at Parse or Bind.
- A try that ends in 40001 does not always take its refusal back (find 2), so a busy request can need further tries.

## The `reads` tester

- **Unexplained, once:** `ledger_stalled_write_freezes_projection.py` failed in set-up (`status --wait 60` exited 1) on the busy machine. I kept no output.
  It passed next time, and 91 rounds of start, SIGTERM, start were clean.
- Under `strict` and load, `BEGIN; SELECT count(*) FROM daybook.reads WHERE time > ...; INSERT; COMMIT` got 40001 in 46 of 50 tries (`synced`: 13 of 51). A quiet cluster is fine.
- By reading: `forget_unreleased` drops a ticket noted after `wait_to_release` (a `daybook.receipt()` row made during `FETCH`). If an error follows in that request, its rows may leave uncommitted.
- By reading: a failed login is now answered before its record is written, so a kill can lose it (P87).
- Any role can drop its own parameters from its record, by adding a string with `password '`. Documented, and the read stays `possible`, but it can never be settled.
- Not tried: real power cuts and the boot id, a full disk under `read-log-custody`, gaps after `restore`, console receipts over the new lane, drivers other than psycopg.

### What held
- The scripts for S1, `member remove`, the `status` remedy, and ledger 2 and 3 pass.
- 18 scripts, simple and pipelined, as `strict` with the log paused: no row left, and the connections stayed.
- Ten kinds of `strict` work, with the leader paused and then killed: no error but 40001, and no wait over 0.2 s. No history checker was run.
- Sound 0.3.0 files are committed once, with no false gap. A change to `strict` lost no read of an open transaction.

## The `schemas` tester

### Seen once on the real system, no script
- **S2, stored state.** A view that a member gave to a superuser under 0.3.0 still reads every table after the upgrade. The upgrade notes should say to review such views.
- **P42.** For a 0.3.0 table named `pg_settings`, `SELECT * FROM pg_settings AS OF POSITION p` silently gives the catalog after the upgrade. Intended, but the changelog has no entry for this or any other change here.
- **New.** `d DATE DEFAULT '302027-01-05'`, then `TYPE TIMESTAMP`: 0.3.0 refused. Now it is accepted, and each insert that uses the default gets `22008`. The `CAST` from `retype.rs:121` is bound and never evaluated.
- Unquoted and rounded constants still change at a retype: `INT DEFAULT 1.5` gives 2, then 1.5. `NUMERIC(5,1) DEFAULT '1.25'` gives 1.3, then 1.25. `CHECK (x / 30 = 1)` keeps its text from `INT` to `NUMERIC`. I believe PostgreSQL does the same; not run.
- With a composite self-reference, `UPDATE staff SET pharmacy = 2, id = id + 1` silently gives a row another manager, as in 0.3.0. It follows from "a reference that the statement itself changed is not cascaded", though `manager` was not changed. `27000` would be safer.
- `REVOKE` on a dropped table's name by a role with no right to it now succeeds as a no-op (was `42P01`). By the code, it tells who holds grants there.
- `status` does not say that a restore has paused retention.

### Tried, and sound
- 25 s of 8 clients on 2 projections, with cascades, key shifts, upserts and locks: 11,218 transactions and 3,295 checks, with no duplicate, orphan or wrong parent. No faults were injected.
- Reads and DML over stray entries; unique keys after a retype; two restores in a row, with `verify`; large JSON and arrays; about 80 keywords as new column names; 42 forms of check through a `VARCHAR` widening.

### Not tried
- Month ends on a real clock (read only). Kills during a build. Data of 0.2.0. Stray entries under a primary key that was added later, in `history()` and `diff()`. The memory of `Cascades::plan` with millions of children. The cost of the new rechecks on index reads.

## The `second` tester

### The two changed tests in crates/cli/tests/cluster/imports.rs (read, not run)
- `a_file_whose_rows_have_gone_is_never_called_loaded`: **needed** by the new rule ("empty now, or refuse"), and as strict about the rows after an emptying. It **drops the `SELECT 1` round**, which the rule did not require: two files in a table that was never emptied, each run again without `--again`. Put that back. It also makes plain that `TRUNCATE`, then reloading several files, needs a fresh label each time for all but the first.
- `the_parts_that_0_3_0_loaded_are_recognised_and_those_that_failed_are_not`: **needed only because of find 5, and less strict.** The parent moves to another table and the dump runs first, so that no row of `t` is written before the dump resumes. The old case now fails on the real system. The added check of the next id is a gain.

### Seen, not written up
- A daily `TRUNCATE` and import of a file whose first or last two rows stay the same slows with each day: 0.18 s to 0.8 s over 30 rounds of 20,000 rows, and 0.17 s to about 1 s over 50 rounds of 5 rows. 0.3.0 stays at 0.1 s. `refuse_edited_copy` (series.rs) asks about every earlier file, and notes never expire.
- `"3 days,4 hours"` for an `INTERVAL` loaded in 0.3.0 and is refused now. It may predate this diff.
- `pg_get_viewdef` shows the old name in `'w'::regclass` after a rename, while the view follows the new one. It does so for plain table names too, as in 0.3.0.
- Small unprepared statements took 8 to 20% more CPU than in 0.3.0 (noisy machine). `stack_bytes` (parse/nested.rs) now asks for 64 KiB a token on every parse. Measure it.

### Not tried
- A file that 0.3.0 loaded has no "pair" notes, so an edited copy should still load twice. files.md does not say so.
- Two different files that share their first or last two rows are refused, as documented. Judge how common that is.
- `would_insert` (server.rs) leaves `BEGIN` open on an error, and needs `SELECT` if `RETURNING 1` does.
- Skewed clocks, the restore's genesis time, repeats of index builds past the horizon, sequence clashes from 0.2.0, the copied folder's ports, and H5's freezes.

## The `segments` tester

- Catch-up now needs the leader's disk for each parcel. A leader whose reads hang, or whose 64 `disk_answers` are taken by readers of old entries (`running.rs:156`), may stall a refill that sound followers could serve.
- `Word::Unreadable` accepts the lender's word. With find 1 on a lender and damage on the leader, foreign entries could spread.
- `Segment::frames` drops a whole span (about 128 KiB) if its last frame is bad, where 0.3.0 lost one frame. That matters to a running lone replica.
- A rebooted lone replica whose only open segment is missing starts from its sealed ones, though sealing always waits for a later frame, so the loss can be seen. This is the last step of find 4.
- In a restored cluster, a leader that has just mended a lost segment from before the genesis has `sealed_end` below it. An empty follower could append those entries, and a crash would then give a false `ForeignLog`. The window is short.
- Find 2 with a surviving *candidate* that already holds votes, which the model also excludes.
- Find 1 for a chain of restores (A, B, C), and for offline `verify`.

### Tried, and held
- About 250 rounds of one-replica faults under load, on two clusters of three; one was restored by 0.3.0 from five replicas and then upgraded. Faults: empty folder, kills soon after start, missing, cut, zeroed and stale segments, lost vote or marker.
  All 6,750 acknowledged writes kept their positions, and every folder verified at the end. There were no partitions, so W1's discarded tails were mostly checked by reading only.
- H13: keys of up to 8 KB with shared prefixes or suffixes, an index, updates and deletes, begun on 0.3.0 and upgraded. Scans and lookups at past positions matched a model, `verify` passed, and the largest file had 62 MB.
  The projection's peak memory was 1.9 GB; I did not find out why. I did not run the full 4 GiB case.
- Refill with 55 MB entries: as fast as 0.3.0, with no growth in the leader's memory.

## The `statements` tester

Not shown, unless it says so.

- Parse, Bind, Describe(statement), Execute: `refresh` replaces the statement, but the portal keeps the old one, and so is checked against a description that was not sent.
- Find 1 behind PgBouncer, where the next statement may be another client's.
- Find 4 for portals and cursors.
- `is_misled` needs `seen < made_at`, so a binary argument is never called stale for an older schema.
- `stack_bytes` maps up to 83 MB for each parse with more than four JOINs. Cost not measured.
- Seen, but it is H5: a one-row INSERT under a CHECK with a slow pattern still blocks other sessions. The fix tests checks for `is_volatile` only (write/src/dml/mod.rs:98); `is_brief` would cover it.
- Request records of version 3 are written whatever the cluster version. That is safe only because 0.4.0 needs a full stop.
- Not tried: lagging projections, node faults, postgres.js, tokio-postgres.

### The two assertions in pipelines.rs (by reading; tests not run)

- `positions.len()` 2 to 3: right for the new behaviour, and as exact. It records a real change (find 7), and like the old one it checks no position's value.
- `error 0A000 (prepare again)`: right, and stricter, since it also requires the routine name.

### What held

- JDBC with untyped arguments across a widening: 60 combinations of batch, generated keys, RETURNING and reuse. Its own retry kept the id and reason.
- psqlODBC across a widening; 9 forms of ORDER BY numbers; blocking functions in defaults, checks, LIMIT and RETURNING.
- About 45 EXECUTE arguments and 25 text arguments answer as in 0.3.0, but for the wording of errors. So do the read log's parameters.

## The `strict` tester

- A small `daybook.wait_limit` now fails token reads on a sound cluster: 22 of 30 at 1 ms and 2 of 30 at 5 ms, but none at 0, which gets a second. 0.3.0: none. Documented, but a trap (`witness/unsent.rs:82`).
- 30 clients with `FOR UPDATE` on one row took 3.5 s, against 2.0 s in 0.3.0 (one run, busy machine). The lock is held over one more commit, so P60's limit comes sooner. Not tried with thousands, or with distance.
- By reading: a transaction that reads `daybook.reads` and conflicts may claim part of space 4, and hold up batches and so every reader. I saw no delay.
- By reading: find 2 should also work with a suspended portal.
- By reading: `had_role` takes 0.3.0's unset roles for `strict`. That matters once `reads` find 6 is fixed by a gap that reaches back before the upgrade.
- Not tried: the console, `restore`, `bench`, full disks, power cuts, drivers other than psycopg.

### What held
- `known_reads_lost_with_a_disk.py` passes.
- After an upgrade from 0.3.0, eight readers ran through `receipt`, `export`, `import`, `backup`, `lead`, `renew`, `member remove`, SIGTERM, a rolling restart of the log, a lost projection disk and a killed leader:
  1,031 answered reads, each with one record, and errors only on the projections that were stopped. `demo` works.
- While the clocks differ, default reads go on: beside refused writers, in a transaction, on an emptied projection, under the fast leader and after a restart.
- With no majority, failing scans, errors that quote a row, `EXPLAIN ANALYZE` and new cursors let no row out.

## The `third` tester

Seen:
- history-4's `stored` case still fails with `DAYBOOK_OLD` set. The diff renames the variable to `DAYBOOK_THIRD` in the regression copy, so the case runs only if that is set. A grep found no note of the exception in the changelog.
- `INSERT ... WHERE EXISTS (SELECT * FROM s)` now gets 40001 after another's `ADD COLUMN` on `s`. 0.3.0 commits. Documented, but needless.
- Under an id of 0.3.0, ROLLBACK TO a missing savepoint gives 3B001 where it gave 22023, and once the reverse. Nothing is written.

By reading, not tried:
- `Refusals::find` stops at the first missing key. Once housekeeping deletes an expired refusal 0, a younger refusal 1 is invisible, and comes back when 0 is used again.
- `give_up` runs only at ROLLBACK. After a lost connection, commits-1 (b) and (c) should remain.
- `give_up` records a borrowed error that is no longer true, and checks no fence of its own.
- `label.rs` `may_write`: an `EXECUTE` of a write that cannot be parsed no longer uses up the reason.
- The batch guard is not armed for a row-by-row batch with literals (psycopg2's `executemany` in autocommit).

Not tested beyond the finds' own scripts: segments, the marker, `verify`, join order. Not run: history-3, and a reload over a slow link.

Changed tests:
- wire/schema_changes.rs: needed for the new guard, and still checks the rows. It now asserts a 55000 for what 0.3.0 allowed (find 2).
- stories/refusals.txt: needed. `SELECT 1` keeps the old case on the refusal path, and NULL is commits-7. As strict, except that a second try getting the standing error is no longer sent there (story `two` covers it). The added `SELECT 1` steps around find 1, and story `ended` asserts it.
- passwords.rs: the changed expectations cut more, or differ by a space. As strict for those texts, but the rules are looser (find 6).
- wire/endings.rs: not in the change under test.

## The `tools` tester

Seen once by hand, with no script:
- A file of several parts, run again with `--skip-lines 2`, is loaded a second time with exit 0 (7 rows became 13). files.md says that changed options are refused. It is user-8's kind: take the first row's digest before any line is skipped.
- `receipt --out` replaces a symbolic link or a pipe with a plain file, and exits with 0. The link's target keeps its old contents (cli/src/receipt.rs:134). `export` writes through. By reading, root's `--out /dev/stdout` would replace that too; I did not try it.
- `verify` says ok, with no "not checked" line, for a damaged or missing `label`, `read-log-*` or `tree-twin-head`, a missing `tree-head`, and a `vote` with one half damaged. It exits with 1 for a blank log replica's folder that has only its `label`.
- A dump made with `--rows-per-insert` says "loaded 1 rows" for 4: statements are counted.
- `import` takes `20240-01-31 10:00` into a `DATE` and drops the time, drops the offset of such a year in a `TIMESTAMP`, and ignores `--time-zone` for a year BC (cells.rs, `None => return Ok(as_sql(..))`).
- JSON Lines writes `0044-03-15T12:00:00Z BC`, which is not ISO 8601.

From reading only:
- A dump's `--dry-run` rehearses nothing if an earlier dump with the same first statement was loaded (dump/mod.rs, the receipt before `rehearse`).
- A table that is replaced by a copy between two parts gets the later parts under the old table's request ids. A second run would then load every row again.
- `status`, with most log disks blank, does not say to run `backup` at once, as operations.md does.
- `member remove` and `replace` tell the leaving node before they save the list. Ctrl-C during its drain leaves a signed generation that the operator's folder lacks (near known-4).
- A dump's part that passes 64 MiB only at `COMMIT` would use up its id, and the halved part could not be sent.

Tried, and found sound:
- 69 random moves, key changes, kills and renewals, beside writers, backups and killed imports: all 32,072 acknowledged writes at their positions, no backup short, and 99 files each loaded once. A node that was paused during its `replace` keeps running, which is known.
- Six restores in a row through 1, 3, 5 and 7 replicas, with wiped disks and lost markers. Restores of 140 MB with horizons and `TRUNCATE`, checked by `verify --log`.
- 4,170 queries and views before and after the upgrades from 0.1.0 and 0.2.0. Random schema histories across upgrade, receipt, replay and restore. Imports resumed, and read records left waiting, across an upgrade.
- About 40 real `pg_dump`s, compared with PostgreSQL 15 where they loaded. `export` against `sql` for 90 expressions with type modifiers.
- The lead about two marker folders: by reading, each folder has its own incarnation, so a majority knows that the older one is retired.

Not reached: S3 (read, not run), power cuts during the commands, `renew` beside `member replace`, and the systemd unit.

## The `connectors` tester

### Seen, with no script
- pg-cursor over `INSERT ... SELECT ... RETURNING`: read the rows, another session changes the source, `close()`. It resolves and nothing is saved; PostgreSQL saves. Presumably the commit's `40001` at Sync is dropped, as in find 4. Read in two parts, it hung. postgres.js's cursor raises it.
- asyncpg's `Cursor.forward()` gets `34000`: `MOVE` does not find a portal of the protocol (`session/cursors.rs`, `take_rows`). clients.md lists asyncpg's cursors.
- asyncpg's `prepare()` sends no Sync. If the text has `AS OF` or `AT LEAST`, it sets the session's `began`, so the next transaction's `now()` and `DEFAULT now()` are that old (2 s seen). PostgreSQL probably does likewise.
- A `WITH HOLD` cursor that shows its transaction's own write reports, after the commit, the earlier snapshot's position (12, for a write at 15). Its rows are not true there (P95).
- `FETCH FORWARD 0` gives no row; PostgreSQL gives the current one, and `FETCH 0` is refused. `FOR NO KEY UPDATE` and `FOR KEY SHARE` get `42601`, not `0A000`.
- postgres.js: three pipelined runs of a stale statement all got `0A000`; on PostgreSQL two did. None was written.

### Read only
- Find 3 should also reach TypeORM's nested transactions and tokio-postgres's dropped savepoints, which ignore the answer to `ROLLBACK TO`.
- Find 2 should need no fault at saturation, where a read's record takes 6 s, or after a lock wait that uses up the wait limit.
- psqlODBC sends its catalog queries (`SQLTables`, `SQLColumns`, `select current_schema()`) with no savepoint, so a `YD003` there may end the transaction unseen.
- A result's description may differ in its modifiers, so JDBC with `binaryTransfer=false` may keep an old scale after a `NUMERIC` is widened.

### Tried, and nothing new
- Two 90 s loads of psycopg and asyncpg (pipelines, COPY, upserts, locks, savepoints, cursors, tokens), with renames, other schema changes, cancels, and nodes killed, stopped and paused. No partitions.
  10,673 writes and 7,516 reads were checked against the positions that they reported.
- 12,600 random upserts, cascades, deferred keys, COPYs and schema changes, many prepared, against PostgreSQL 15. Those examined differed only as the manual says, or by PostgreSQL's fault.
- 318 random psqlODBC sessions with autocommit off, five sets of options, errors and timeouts, and no faults or schema changes. 13 cases of postgres.js and node-postgres.

### Not reached
pgx, tokio-postgres, Npgsql, Django, SQLAlchemy, PgBouncer (conda-forge has none that follows prepared statements), partitions, and a rebuild under open cursors.

## The `forms2` tester

- Not tried: load with kills and partitions; 0.1.0; a dump and reload of first-reading definitions (the text has no reading, so it should come back as the second);
  the cost of stand-ins with a pattern for each row; find 1's lifting in correlated EXISTS and IN.
- `CREATE OR REPLACE VIEW` with the same text keeps the first reading, and I saw no way in the diff for a user to see a definition's reading.
- Differ from 0.3.0 and 0.4.0, and look like PostgreSQL's order (not run against it): `ADD c, DROP c`, `ADD CONSTRAINT k, DROP CONSTRAINT k` and `ALTER b ..., DROP b` are refused;
  `ADD c, DROP IF EXISTS c` and `ADD IF NOT EXISTS b, DROP b` now silently leave the column. The changelog's upgrade table does not name these.
- A stored view over `pg_constraint.conkey` now shows a check's columns, where it showed NULL.
- `z JOIN y ON <draw>, LATERAL (SELECT <draw>, z.id)` draws 9 times, not 3. It reads another item's row, so the manual allows it.

### Held
- About 38 view forms offered to 0.2.0, 0.3.0 and 0.4.0 (NULLIF, IN, NOT EXISTS, brackets, substring, patterns, intervals) answered the same after the upgrade, but for `conkey`.
  I did not count how many each old release refused to store.
- 28 patterns, with and without `i`, match the same with and without a boundary that is always true, over some 5,000 characters. (`[:graph:]` is refused.)
- 30 ALTER TABLE lists, and about 70 joins that draw, against 0.4.0, but for the above.

## The `guard` tester

- Seen once, no script: `readers()` at an old position gives more rows after the upgrade from `ffdf4f4` (a refused `INSERT` becomes `possible`), so that build's receipt fails its replay. The changelog does not name this (P42). That build is version 4, from before 0.4.0 was complete.
- A cursor on `pg_stat_activity` still shows other roles' sessions after `NOSUPERUSER`.
- After a restore, the first `REVOKE` takes ten seconds, since the old projections count as retired. By reading, so it is after every later start.
- By reading: a repeat's stored receipt is not checked. A multi-row `ON CONFLICT DO NOTHING` that skips only some rows is not recorded.
- By reading: two rival member lists that each revoke a key make every `member` command fail, whichever `cluster.toml` is copied to the operator.
- Not tried: rival member lists, HTTP limits, the turnstile, the pace of long records, full disks, power cuts, partitions.

### What held
- 61 kills and stops of a projection, some with the log paused, under `synced`, `batched` and `strict` reads: 66,179 answered reads, each with one record, and no false gap.
- `NOLOGIN` 15 times under 16 writers: no acknowledged write lost. Three scripts of `...; COMMIT; SET` got 42501 with their row committed; I take that to be the `SET`'s error, and did not confirm it.
- Two restores in a row, from this build and from 0.3.0: one gap each, with the right ends.
- Cursors on the log, the read log and holds end at `REVOKE`. Cursors outlive `DROP TABLE` and the horizon.
- About 50 reads and failed writes against `readers()`: only find 6. `REVOKE` does not return early for a timeout or SIGTERM.
- `member remove` fails without a majority and succeeds when run again; `add`, `replace` and later removals work. Nine non-ASCII passwords log in with libpq.

## The `guard2` tester

- A session's parts get a needless 55000 if it counts the whole feed from the same start between two parts, or pages with LIMIT. Only one end is remembered.
- `_position IN (SELECT position FROM daybook.log WHERE actor = ...)`, and a log join with `l.position > 0`, get YD002 where 0.4.0 answered. Arguably right.
- Also silently short past the horizon: `NOT (_position > at)`, `IS NOT DISTINCT FROM at`, `at IN (SELECT _position ...)`, `sum(CASE WHEN _position = old ...)`.

### Not tried
- `record_as_source`, the claims at the upgrade, and `unfinished_at`, on real upgraded folders.
- The console's CSV; the single wait with a projection down; clusters under faults or load.
- A bare name taken over by a source *view's* new column: `meanings` has no columns for views.

### Held
- Portals of RETURNING after REVOKE, on the raw protocol, pipelined and with a blocked client: 42501, and nothing committed.
- `readers()` for deferred keys by END, COMMIT AND CHAIN, EXECUTE and multi-statement strings.
- The fence, for over 20 shapes of view with joins, WITH, groups and windows, under 11 to 18 outer queries each.
- Views over a table that gains, renames and drops a key. Range joins whose expired values other conditions remove. AS OF on WITH queries.

## The `ledger3` tester

- Other readers of `projection.view()` during a repair (find 1's cause): `local_read_log_mode` may take a role's *former*, weaker mode; `Job::context_with` takes old privileges for a resumed catalog query; `begun_at`.
- A start sees a gap between sealed files (`Catalog::place`) but notes no damage. The replica should then be confirmed, and `status` silent, until a read or the scrub gets there, which takes days on a long log.
- Repairing find 2's one huge sealed file reads it whole (`sealed::index_frames`).
- A vote reply bounds a clock from `tally.began`, up to 550 ms wide. A newly started candidate with a fast clock could be borne out by it before the first ping. The window is milliseconds.
- A lone replica whose only open segment has just an empty frame and a torn write sets it aside. Killed before its next write, it should refuse to start.
- Find 4's sibling: a delete and an insert of one key in one entry during the build should turn from `insert` to `update`.

### Seen, with no script
- `diff()` is empty across `REAL` to `DOUBLE PRECISION`, though `AS OF` shows 0.1 and then 0.10000000149011612. The feed's form of this is known.
- `COPY t AS OF POSITION p TO STDOUT` is a syntax error, though `ends_with_table` allows for it.
- An empty-folder refill aborted under `RLIMIT_DATA` of 900 MiB, though its resident peak is about 330 MiB. I did not find out why.

### Tried, and held
- 328 rounds of faults on clusters of 3 and 5 replicas with 3 projections, under load and an 8 s retention: kills, pauses, lost markers, empty folders, live copies put back or laid over, and missing, cut and overwritten files.
  All 94,265 acknowledged inserts kept their positions, about 4,700 audits were right, and no node ended or stayed unwell. No partitions or wrong clocks.
- About 185 stories of three clients mixing DDL, index builds, `TRUNCATE` and writes, some under kills and wipes: `history()`, `diff()` and index filters against `AS OF`, before and after the horizon.
  One more story lost its projections at the end of the run. The likely cause is my harness: nodes started from a thread die with it (`--pdeathsig`).
- 276 stories with keys added and dropped, and `history()` read inside transactions with their own DDL; the feed replayed against `AS OF`.
- 50 s of a horizon moved twice a second beside builds, reloads, locks, cursors and foreign keys; 155 chains of two retypes; extreme bounds on `_time` and `_position`; `INSERT ... AS OF` forms.

### Not tried
Clock shims, partitions, restored clusters under faults, power cuts, full disks, and stores of more than a few hundred MB.

## The `links2` tester

- Once each, in three clusters that ran at the same time under handovers, one or two lockers got `YD003` after 5 s; in two of them one got "waited 5s for the record of this statement". It did not come back in about 800 more handovers. It may have been the shared disk.
- A late `TakeOver` carries a lock that has since lapsed and been granted to another. If the log has not grown, the first holder may commit, and the second get `40001` (P18).
- A lock released just after the bequest stays at the heir for up to 1 s, so `NOWAIT` may get `55P03` with no holder.
- The sieve ignores a hash table's rows whose key failed, and `join.whole`. A concurrent row that would have caused an error goes unnoticed.
- `CREATE INDEX` needs several changes of schema, and each may wait 3 s for a long writer's hold (P59). A loser's schema claim that waits for `LOCK TABLE` may hold up a `REVOKE`.
- `Source::stays_until` survives a return to the preferred source, so it may stay with a slow one for rows under 1.2 MB too.
- Once two of three replicas stand back, a slow third is not voted out for ten minutes.
- Below about 1.2 Mbit/s a 16 KiB TLS record outlasts the 110 ms timeout, so "a message may take any time to arrive" probably fails there.
- Not tried: hung disks, partial partitions, mixed versions. My full-disk runs meant to drop markers too, but by a slip did not; only find 5 has a reboot.

### What held
- Scan watches: 11,000 random queries with joins, laterals and subqueries, and 3,600 UPDATE and DELETE statements, beside concurrent changes and against the serial result.
- Foreign keys: 1,000 committed races of `ADD FOREIGN KEY`, deletes and cascades left no orphan.
- Locks and identity groups through about 1,100 handovers (`lead`, SIGTERM, pauses): no two holders at once, lost update or changed identity value.
- Three and five replicas with disks filled, and leaders killed or paused: 128,000 reads, none stale; sampled `AS OF` agreed. The disks were truly full for only part of that time.
- `NOWAIT` and `LOCK TABLE` errors in one piece or a pipeline, with savepoints and request ids: 80 cases, the same as 0.4.0.
- Entries of 55 MB caused no election.


## The `mending` tester

- `check_room` runs straight after `Importer::new`, before the sweep removes a reset store's or an earlier donor's files. It may refuse a copy that fits, and then replays for 30 s.
- A damaged `manifest` is still erased in `open_store` without meeting the log, so a store that is ahead of the log is lost there.
- `has_met_log` checks only the length. A damaged store with another history may be reset before the feed finds that it diverged (P48).
- `Sealing::is_blocked` reads by the footer's index, and the copy by `index_frames`. A lone replica with a bad footer and a passing EIO may stay blocked until a restart.
- An unreadable label is rewritten with the oldest layout and skips `adopt_folder`. Try it during the step from 0.3.0.
- A `member replace` that fails before its list is saved leaves private keys in `keys/NAME.new`.

### What held
- `chaos_load.py SEED`, one run: 16 rounds of kill -9 with flipped bytes, missing segments or runs, wiped folders and lag, on 3 logs and 3 projections under load.
  All 32,000 or so acknowledged writes were at their positions on every projection, no read missed one, and every node came back.
- Both projections damaged and started with no quorum, then the quorum back.
- `member replace` killed 8 times once the list had changed, for a log replica and a projection.
- `DECLARE` with text parameters, `AS OF POSITION $1`, `AS OF TIME $1`, `LIMIT $1`, arrays, and `$` in strings and comments.
- The scripts `full_tmpfs_stops_replica`, `unreadable_label` and `repair_rewrites_for_ever` pass, though `open.txt` still lists them.

## The `operator3` tester

The `daybook` in my folder has the same bytes as `ffdf4f4`. `earlier-finds/` has no `backups` folder.

### Seen once, no script
- The changelog sends operators to `daybook.schema_changes` three times. As a relation it gives `42P01`. By reading, it is a function of a *live* table's name, and the manual never describes it,
  so "look in it for tables dropped then" cannot be done.
- `import` into an `INTERVAL` takes `7-10 days` as 7 years 10 months, .NET's `1.02:03:04` as 1 day 03:32:48, and `<5 days` or `(5 days)` as 5 days. PostgreSQL reads the first two so too, but `import` refuses such doubt elsewhere.
- With `--years-from`, `24-Jan-31` is read day first without a question, though `24-01-31` needs `--dates`.
- A one-column file with commas in its values (`address` / `Main Street, Springfield` / `12, High Street`) and `--create` makes its first row the header, with only a note.
- `up --base-port N` saves the new ports before it knows that they are free, so a mistake stays. It ignores an N up to 99 below the present one.
- A view from a dump works in the importer's time zone, not the source database's. That follows from roles.md, but files.md does not warn.
- An export whose only column is named `sep=;` does not import again.

### Not tried
- S3, power cuts during the commands, `member replace` of log replicas under load, and the console.
- By reading: a small file that 0.3.0 loaded should load twice after a column is widened, since only its binary values name it.
- By reading: two backups at once can move `head` backward, so the loss of the last part would then go unnoticed.

### Held
- 3 runs of 170 s on 3 logs and 3 projections, with removals, replacements, wipes, moves, kills and pauses: 310,000 reads in three modes.
  No `strict` read was lost, none was recorded twice, and each of 3,418 lost ones lay in a gap of reads. No acknowledged write was lost (18,000).
- A restore at each of the 102 positions of a log that went through 0.1.0, 0.3.0, 0.4.0 and two earlier restores: the same answers (but for find 10), and it takes writes, backs up and verifies.
- Restore of a 64 MiB entry and of 8 KiB keys. The pause of retention ends with the same period.
- 36 random histories of views, grants, owners and passwords across upgrades, and 37 role settings: no login changed. Access to the past changed in many; the three that I traced fit roles.md.
  About 40 awkward stored views and checks from 0.1.0 and 0.3.0 kept their answers.
- 46 real `pg_dump`s of unusual features were each refused, or matched PostgreSQL 15 but for the view's zone and the sign of `-0` under `--inserts`.
- 700 random CSV exports imported as the same rows, but for `sep=;`. Files loaded by 0.1.0, 0.2.0 and 0.3.0 are not loaded again.

## The `past2` tester

- Two of 252 generated views were answered by 0.4.0 and failed here on a hidden row. Alone, a script for them failed on 0.4.0 too, so it goes by estimates and I withdrew it.
- `('now' || '')::timestamptz` on an idle cluster was seconds old. 0.4.0 gave a fresh time. `ClockUse::Possible` does not ask for a tick (P37).
- `_position >= (SELECT min(_position) FROM history(..))` gets `YD002`, as in 0.4.0, but sql.md now says that comparisons with another version's position are not refused.
- Console, as in 0.4.0: `Tue,05/01/2027` is taken for 1 May without asking. `2026-03-03 EST-5` and `CET+1`, with no time of day, take the POSIX sign.
- `changes(p) WHERE table_name = 'rx'` is refused when the role has lost another table.

### Held
- 2,800 random joins with failing keys, with and without indexes: no wrong rows. Three differed in error or none by index, all with a subquery or an outer join, which sql.md allows.
- 2,800 more with correlated subqueries and `LIMIT`: the same as 0.4.0.
- 252 views by 10 questions: no wrong rows.
- Index builds beside `TRUNCATE`, `ADD PRIMARY KEY` and `DROP INDEX`. The clock functions under `AS OF`. New views of the feed through renames. The feed after `DROP TABLE`.

### Not tried
- The console in a browser (only its HTTP API was used). The wire's lookahead. Index builds during a repair. Load with node faults.
- Old receipts of statements that now get `0A000` or `YD002`. The cost of a join with many failing keys, each of which is tried with every row.

## The `retries` tester

### Seen, with no script
- psqlODBC with `UseServerSidePrepare=0`, autocommit, `executemany` under an id: the repeat saves all but the first row again (250 -> 499), or all but the first 100 with `fast_executemany` (400). 0.4.0 and 0.3.0 too. clients.md names only JDBC and psycopg2.
- With psqlODBC, an error in a catalog call (`columns()` while the log is away) fails the transaction, and `commit()` then succeeds with nothing saved. PostgreSQL may do the same.
- A read-only transaction gets 40001 when a YD003 costs a RELEASE or a SAVEPOINT (against P12, though documented).
- `LOCK u IN ACCESS SHARE MODE` in a writing transaction now succeeds after `u` was dropped, and it commits (0.4.0: 42P01). `ask_schema` records only errors.
- After a cursor WITH HOLD whose rows have changed, a DELETE of no rows gets 40001, where 0.4.0 committed.

### Not tried
- A portal whose `confirm_rows` fails for a while (YD003, cancel) already has its next batch. If it outlives ROLLBACK TO, the batch may leave unchecked.
- Find 4's stale stream on a SELECT's step: probably a false 40001.
- `earlier.rs` takes the tag SELECT for no write.
- A driver's own retry with arguments that differ, such as asyncpg's `executemany` over a generator.
- `now()` with wrong clocks; `late.rs` reading from the log; expiry of refusals; ids of 0.2.0 and 0.1.0; a 0.4.0 projection reading the new `Stored::Refusal`.
- No load with kills or partitions was run, only pauses of the log.

### Held
- Random transactions with savepoints, cursors, timeouts, schema changes and horizon moves (about 2,000, psycopg and psqlODBC): no undone write was saved, and none was lost without a pause of the log.
- ROLLBACK TO or RELEASE of an unknown name, and SAVEPOINT in a failed block, are as before.
- FOR UPDATE, a token or the horizon after ADD COLUMN in an open transaction give the right columns through psycopg.
- A repeated psqlODBC `executemany` with the default settings gets 55000, also with NULLs and `fast_executemany`.

### The driver's own bug, worth a line in clients.md
With `UseDeclareFetch=1` and autocommit **off**, which clients.md advises: insert; fetch past a cursor's first block; a statement fails; insert; commit.
Only the second insert is saved, since the driver sends a full ROLLBACK. PostgreSQL 15 gives the same, so it is no find.

## The `retries2` tester

### By reading, not shown
- `begin_fresh` (`transaction/script.rs:107`) marks a cursor's rows as taken before `begin` can fail. If it then fails with the old run kept, a commit would not check those rows. My try with a paused log did not make it fail; it seems to need the ten-second cut-off to fall between two calls.
- Each `Recheck` forks the run, for up to 100 cursors, with no `Claim` for the copy.
- `ask_schema` moves a READ ONLY transaction for the Parse of a bad write, which could give it 40001.
- `foresee_commit` does not check deferred constraints, so psqlODBC may lose that error too.
- A write after a held cursor can end another's lock even if it is later rolled back.
- Find 5's refused rows should also fail a later move of the horizon.

### Not tried
- Kills, partitions, several projections, pauses over ten seconds; JDBC beyond the diff's own script; suspended portals (only DECLARE was run); cursors of over a million rows; the read log's records after `forget_since`.

### Held
- About 2,600 random transactions with several cursors, savepoints, tokens, locks, schema changes and horizon moves: all rows were of one state, no commit was stale, and no write was lost. Only find 5 showed.
- About 500 psqlODBC transactions with short pauses of the log, with and without ids and server-side prepares: each commit that succeeded saved exactly its writes.
- 262 psqlODBC autocommit sessions with `UseDeclareFetch=1` and table locks, without FOR UPDATE: nothing lost.
- 126 shapes of a failed request, each tried three times, against 0.4.0. The differences that I read (the first half) were all find 2.

## The `status2` tester

- A projection whose syncs hang is "All is well". Strict reads work there. I did not try a `synced` role, a long hang or a full disk.
- With the newest sealed file unopenable on all three replicas, `status` says that they "have empty disks" and suggests `restore`. The disks are whole, and a restart without the fault mends it. Seen in three runs; no script.
- `member replace` in the states of find 3, and with a majority of full disks, where its only advice is `--disk-is-lost`.
- A projection whose key is revoked, or that is cut off, passes `--wait` for up to ten seconds, by reading.
- `Catalog::is_continued` still opens a sealed file with `open_if_present`.
- The README's known issues still list the `status` and scenario bugs that this diff fixes.
- `test_checker.py`: my 400 s limit ended it after 80 passes and no failure. Its new tests passed separately.

### What held
- Rolling restarts of 5 + 2 under writes; `member replace` of a live leader, a dead leader, followers and a projection. No write failed.
- The full-stop upgrade from `ffdf4f4`. That binary is of cluster version 4, so no rolling upgrade could be tried.
- A passing failure to open the newest or every sealed file at a start, on three replicas, and the newest on one, also after a reboot: nothing was set aside or lost.
- `unavailable`, `57P03` and recovery when the log loses its quorum. `stale_after_ms = 500`.
- Five whole CI fault runs. `polls` and `lost-candidates` on 40 fresh seeds each.

## The `tools2` tester

Seen once, with no script:
- `sql` with a full standard error exits with 101 (a panic). `--help` into a full disk exits with 0.
- `import` loads a grown copy's old rows again if their keys were updated since, or if the first file had one row. It loads a repeated header in a file of one column. It reads `1h30` as 01:00:30.

From reading only:
- A dump's `--dry-run` says "checked the dump's statements" when its first part was loaded earlier, though nothing is rehearsed then.
- A file that 0.4.0 or earlier loaded has no unordered mark, so its re-sorted copy should still load twice.
- Running a whole dump that 0.4.0 finished again writes a note, and says "nothing was written".

Tried, and sound:
- The store's new audit: about 70 `verify` runs on projections killed under inserts, deletes, hot keys, long keys and horizons, written by 0.1.0, 0.2.0, 0.3.0 and this build. No accusation, nor from the scrub after the upgrade.
- 0.4.0 to version 5 on 3+2 nodes: stopped, killed, and with a lost folder. A gap only for the lost one. Old receipts and backups verify. An old backup restores, and starts from its bundles.
- Receipts of `history`, `diff`, the read log and `AS OF TIME`, across a horizon, against a killed replica's folder. `export` of typed numbers in three formats (Parquet by exit code only). A frozen first projection. Full standard output.

Not reached: forged stores, `verify` during a copy from a peer, a real uncommitted tail, S3, kills inside `init` and `restore`, and a load with partitions and a history checker.

## The `values2` tester

- The upgrade's replay reads the log from entry 1 whenever any superuser's view (admin's too) last changed before the horizon: nearly every cluster with retention and a view.
  All projections do it, with no client served, and a restart or a failed commit begins again. Meanwhile `status` says "at position 3029 of 3029 ... Nothing, as long as the
  figure rises", with a figure that cannot rise (seen). Not measured at size. Not tried with an unreadable old segment, or after a restore.
- The changelog is stale or silent: it still says "unless the horizon has passed that change"; it names neither NULLIF, `DO UPDATE SET a = a + 1` (now refused), nor the new refusals.
- Small, seen once each: `pg_catalog.substring(b, '1', '2')` escapes the new refusal and still differs from PostgreSQL; `substring(bytea FROM '1' FOR '2')` and
  `(SELECT ... OFFSET 0) ORDER BY 1` were right and are refused; `'ᾼ' ~* 'ᾳ'` is now false; `real IN (1.1, outer_query.column)` still differs;
  `TRUNCATE ... RESTART IDENTITY` misses an owned sequence whose default was dropped; `import` takes `1h30 ago` and `30 min -1 hour`, and refuses the one-row file `4,""` after `4,`.
- A file loaded by `daybook-0.3.0` or `-0.4.0`, then sorted anew, loads twice under this build. They left no marks. files.md does not except them.
- `ffdf4f4` is cluster version 4, so it does not run beside this build: a full stop is needed.
- Not tried: COPY's line ends, URLs with several hosts, `export`, dumps with labels, the OID limit.

### Held
- Views' review: from 0.1.0 and 0.3.0 on 3+2 nodes with 8 kills during the start; 0.3.0 to 0.4.0 to this build, with adoption before and after the horizon; no false demotion by another
  owner's renames, TRUNCATE or replaced inner view (0.1.0 to 0.3.0); a dropped author.
- The sweep: 234 rounds of create, drop, TRUNCATE and index changes with kills of every node; all live and past counts right on both projections. That the keys went was not checked.
- About 400 joins that draw, against PostgreSQL and 0.4.0, but for find 2. IN, NOT EXISTS, WITH RECURSIVE, ON CONFLICT, sequences, about 60 patterns. `renew` with a node dead or paused.

## The `promises3` tester

- A leader that is cut from all projections keeps the lead for about 2.1 s (r1, r6, n2), so requests with a limit of 2 s fail. Just after an entry of 60 MiB, no write was acknowledged for 9.9 s (r3) and 7.8 s (r7).
  The projections wait out the announced grace (`cluster/src/network/channel.rs`, `beat`), and `better_leader` waits too. P71 allows 10 s for a silent leader, but P56 and P96 do not. No script.
- A transaction whose only statement, a `FOR UPDATE` in a savepoint, gets `YD003` then commits with no position, or an old one (`fresh`, once each in r4 and r7). It read and wrote nothing. `has_met_lock` covers only `55P03`. No script.
- Find 1: a repeat's privileges are checked under the catalog just before the record's entry. If a table is renamed or replaced before the `ROLLBACK`, that may be the wrong table, for `readers()` too. Not run.
- The refusal that ends a connection is recorded with no statement, so nothing ties it to its read.
- In r1, at a load average near 300, hot rows' queues stayed long for a minute after the leader was cut off. That did not recur in n2.
- `limits/one_read_stalls_readers` is in `open.txt`, and passed its one run.

What held is in `check.md`.

## The `votes2` tester

- With two slow sources of five, two moves may land on the second slow one, and find 1 then needs no spell of healing.
- If every link is slow, a full link now causes trial changes of leader, which lose locks.
- A transaction that loses twice to the schema still queues behind a waiting GRANT and a long run (links2's find 3).
- `obstacles` counts gains before `make_way`, so a gainer that dies just after the clearing round leaves fewer confirmed.
- The dropped story in `refusals.txt`: can a repeat show `23505` and then no such row?
- Not tried: hung disks, partitions, old disks, mixed versions, links2's scripts unchanged.

### What held
Five replicas, two projections, 45 s of reboots without markers, pauses and kills: 3,713 acknowledged writes, none lost; 3,949 reads, none stale.
Two disks were shrunk in each of six rounds, but `status` showed them full only in the first. Script: `chaos.py` in the tester's folder.

## The `core4` tester

- Find 1 on a distant link, where far smaller writes should fail; and through real psqlODBC.
- Find 2 through `join.whole`. Find 8 through a suspended portal.
- `confirm_rows` puts `seen` back on *any* stream whose check meets a transient error. With find 8, a writer's seen error could so be forgotten, and it could commit.
- After a handover that was given up, a holder's next lock ends all its locks (log.md says so; P19 does not).
- A schema holder against a migration that holds `LOCK TABLE`: a deadlock that the migration may lose.
- The rows marked "not tried" in `old-leads.md`, above all full disks, hung disks and power cuts.

## What held
- `chaos.py SEED SECONDS LOGS` (here; run it inside `unshare -n`): each node in its own network namespace, 3 or 5 replicas and 3 projections. Splits, one-way and random cuts, handovers under cuts, kills, pauses, SIGTERM, lost markers and wipes,
  beside a moving horizon and index builds. Transfers by locks, cursors, held cursors, merges and request ids. The checker replays the ledger in position order against every value shown.
  About 51,000 writes and 44,000 reads through 440 faults: none lost, doubled, stale or out of order. The checker was not tested on a planted fault.
- 24,000 random queries (history, feeds, top-N, indexes, joins, added keys) beside one concurrent change: each commit's result was still true.
- `ADD FOREIGN KEY` over a transaction's own children, beside a delete of the parent.

## The `clients4` tester

- **Prisma 6.19 with adapter-pg loses a pooled connection at each failed `COMMIT`.** With a pool of 3, three conflicts stop the application for good ("timeout exceeded when trying to connect"), and the error is no `P2034`.
  It is Prisma's bug, and a deferred key causes it on PostgreSQL too. But here an ordinary conflict does, where PostgreSQL's default isolation commits. Worth a line in clients.md. Repeated, no script kept.
- A view over `current_setting('TimeZone')` follows the reader's zone. Arguably right.
- By reading: the upgrade's review of views (`catalog/src/replay.rs:56`) uses `has_query_of`, so it shares find 3's blind spot.
- Not tried: Npgsql (no NuGet here), pgx 5 (Debian has 4), postgres.js 4 (3.x was used), Prisma's migrations and native engine (no download here), the console, pgx under faults,
  and what old-leads.md marks so.

## Held
- Two 100 s loads of postgres.js and Prisma on 3+3 nodes, with kills, stops, pauses, wiped projections and schema changes: 3,197 saved writes and 848 reads; none lost, doubled or stale.
  Prisma's share fell off as its pool leaked.
- `outside/local.py` with eight faults, four of them partitions: 42,604 entries. The only rule broken was `known-error`, and each case printed was the known `55000` after a repeated batch.
- A replaced view's past, for 7 kinds of source by 8 kinds of statement, live and dropped. The same text in another zone, for about 65 expressions.

## The `operator4` tester

### Seen once, no script
- A role that is dropped and made again under its name loads a stopped file from its first row: 4 rows twice, exit 0. files.md says "the same role".
- `export --position 55 '... AS OF POSITION 56'` exports 56 with exit 0, and says so. `receipt` refuses that conflict.
- After a load stops, an `UPDATE` of its rows and a later horizon leave only `--again`, which loads them twice.
- For a lone log replica that is down, `status` suggests an empty folder or `member replace`. Neither can work.
- With `tree-head` unreplaceable, a replica warns every ten seconds, and `status` says "All is well".
### Not tried
- A corrupt inode for `sealing.new`, `spare`, `vote` or an open segment; by reading, the first two end the start (settle.rs).
- The donor's disk while a full projection pins its files. S3, power cuts, partitions, systemd. No rolling upgrade exists to try: `daybook-0.4.0` is of version 4.
### Held
- Two runs of 110 s (3 and 5 logs, 2 projections, each in its own folder), with 87 `member replace`s, kills, pauses and `renew`: 87,802 acknowledged writes at their positions,
  3,763 backups none short, 713 imports exact, and every folder verified. Nine backups failed through a race in my harness. Script: `w/chaos.py` in my folder.
- A passing error on the newest sealed file of one or three replicas loses nothing. A second damaged segment is mended beside an unreplaceable one.
- A stopped import resumes after an added key, a horizon or a retype. Other `COPY` data under one id gets 22023. `export` cannot write.

## The `past3` tester

- A sample in FROM inside a correlated scalar subquery, or under `EXISTS ... OR`, is drawn again for each outer row. Before too. sql.md's new sentence reads as if it were not.
- A query of a grouping view that draws gives 0A000 with "a view's query failed on a value", where it named gen_random_uuid().
## From reading
- Stored lineages hash the binder's tree and Debug text, so a later change to the binder could close pasts on a same-text replacement.
- has_read_of scans the read log from a role's creation to its GRANT. Not timed.
## Held
- 1,500 random joins with always-true draws equal their plain forms and `41c00ba`.
- 1,200 history joins with nothing expired: the same with a horizon, without, and before.
- 40 failing constants, with and without indexes. UPDATE and DELETE by samples.
## Not tried
- Load with node faults, upgraded views, the feed's cost over many schema changes.
## Tests
- feed_numeric_bound_gap still fails on `41c00ba`. It now takes the refusal, so no second part with a NUMERIC bound is tried.
- revoke-dropped.test still proves no leak, but no longer checks that an answered feed leaves the table out.
- view_secrets.txt: `paired` is loosened on purpose, and checks only a count. `taken` keeps its 42501.
- constant_error_by_index: docstring only.

## The `memory1` tester

- Open cursors' 2 GiB: sessions were first ended at 4.7 GB resident (about 235 cursors, 16 MB written between each, `store_memory_mib = 64`); an earlier run reached 4 GB with none ended.
  Guess: `Segment::memory_bytes` counts used bytes and not what was allocated. Not compared with `41c00ba`. `lead_pins.py.txt`, `lead_common.py.txt`.
- `SET CONSTRAINTS` gives `40001` to a reader that the horizon has passed (`41c00ba` too).
- Not run: a cursor in a transaction has no `hold_plan`, so a volatile one would keep its plan uncounted; `hold_plan` checks and then takes any size; a shared text stays charged to the first role after it has left;
  an evicted tree parsed again at a commit's replay under memory pressure; no review while blocked in `send`; the message and COPY pools; the catalog's limit; pinned disk (over my disk allowance); renewal during a rebuild; pauses and partitions.

## Held
- About 130 pairs of statements around an idle gap, with and without the horizon, against `41c00ba`: only find 1 differs (and where `25001` comes, from the `LOCK` change).
- Renewed snapshots across flushes, TRUNCATE, DROP, index changes and a moving horizon: 770 comparisons, no different rows (the rest were `YD002` for history up to the horizon, and its `25P02`).
- Eviction under load with savepoints, cursors, ALTER and deep trees: no wrong answer, lost write or crash.
- Catch-up of 500 MB with 64 MiB of store: right sums, peak 300 MB; a second restart during log kills too.
- The bystander saw no error or wrong count in any run that had one.

## The `retries3` tester

### Seen once, no script
- Under an id, `LOCK ... IN ACCESS SHARE MODE` now takes the snapshot: the next query missed a row written after the lock, and the commit got 40001. `41c00ba` committed.
- That lock's own error (42P01) after a write is no outcome, in both builds; in SHARE mode it is. So a later try could be saved.
- With a serial, a later try of a request that left off gets 40001 at its first statement past the error, and the next try gets another serial.
### By reading
- `would_write_entry` compares only user spaces that the rehearsal touched. I found no way to a wrong acknowledgement.
- `skip` (wire) ignores a skipped simple Query, and an Execute of a portal that was bound before the error.
### Not tried
- Older releases' records on a running cluster; kills, pauses and partitions; cancels; repeats past the horizon; the read log on an earlier snapshot.
### Held
- 2,537 random requests, six interleaved tries each, on two projections, with dropped connections, serials, COMMENTs and five ways to give up:
  none saved twice, lost, or both failed and saved.
- 11 kinds of statement after a try that left off, and 7 after an earlier snapshot, with DDL and locks: saved once at most.
- 12 kinds of skipped non-write keep the id; a skipped WITH ... INSERT uses it up.
- psqlODBC's arrays with default settings, and JDBC's two-statement batch with keys, get 55000.
### The changed tests
- `ended`: the same assertions, but a narrower trigger (a bare ROLLBACK). It gives up that ROLLBACK TO, ROLLBACK ends a request. `off` checks 22023 only before any try has gone on (find 6).
- `left`: f became NULL. The same promise is given up; the changelog says so.
- `nothing_that_a_batch_may_hold...`: (2, None, OTHER) went from refused to allowed. That gives up P4 in find 1; no row has a COMMIT inside a batch.

## The `answers2` tester

- psqlODBC with autocommit **off** now gets `0A000` for a write after a one-row lookup whose handle is still open, even after `fetchall()`; and after a closed lookup while a result of an earlier transaction is open. An explicit `BEGIN` does not help. Documented, but common.
- In autocommit that refusal cuts the open result short (100 of 250 rows) with no error of its own. Documented.
- `TRUNCATE own RESTART IDENTITY` does not restart a sequence `OWNED BY own.k` that another table's default uses (next value 3). Same before.
- `src/README.md` lines 81 and 99 still list fixed bugs.

## Tests
- `label_taken_by_next_write`: weaker. (b) accepts one `40001`; the original now fails. The check for a lost write stays.
- `settled_read_differs`: same assertions, by the new procedure. `replay_in_other_zone`: stricter (no fallback to UTC).
- `cursor_write_lost`: fails on `41c00ba` in all three forms, and the original passes with the real drivers. It omits Describe and sends Execute and Flush together, unlike pg-cursor (find 4).
- psqlODBC scripts: not in the diff. `odbc_autocommit_write_lost`, `_write_races`, `odbc_write_lost_at_lock` and `_after_for_update` accept any error, so the new `0A000` satisfies them before their triggers matter.
  They no longer test `note_held_cursor`, which still guards named cursors and find 3. Nor do their controls assert that the write is saved.

## Held
pg-cursor and postgres.js, 320 rounds with conflicts and request ids; REVOKE, horizon, ALTER and idleness in a suspended write; JDBC fetch size, max rows and batches; asyncpg fetchrow, executemany, fetchmany; a psycopg pipeline;
15 joins x 6 failing rows; OWNER TO on tables and views; settling about 20 reads with types and zones; INSERT with WITH or LIMIT; DDL, CALL and EXECUTE beside an ODBC result.

## Not tried
The console in a browser; upgrades with old read batches; newer JDBC; Skunk, r2dbc and epgsql for find 1; faults under load; the pg_stat_activity change; ON CONFLICT's records under load.

## The `imports2` tester

- `daybook-0.4.0` says that a backup of this build, even of a fresh cluster, was "altered, dropped, added or moved", not "upgrade". It says so of `41c00ba`'s too. Probably an early build (version 4); cause not traced.
- `24-Jan-31 --dates mdy` is stored as 2031-01-24; the error offers `mdy`, which means nothing for it.
## From reading only
- Dumps that an earlier build loaded have no sample. `ON CONFLICT DO NOTHING` rows are not sampled even if the table has no key. A dump's rows that were emptied and put back (`Refilled`) hold no copy back.
- The search wants equal counts, so a table that has the rows twice takes them a third time.
- `sampled` is read and written before anything is saved: a failure there (another owner, a policy that lets only `head` be replaced) stops the backup. Deleting it forgets silent damage.
- Two exports through one link into an unwritable folder have no lock; a full disk empties the old file.
## Held
- Loads of up to 900 columns, odd names, and extreme values of 19 types through the new search.
- Export and import of 32,098 rows of floats (all powers of two) and intervals.
- A resumed dump's dry run leaves sequences alone. `COMMENT ON CONSTRAINT` is unsupported, so dropping a foreign key from the rehearsal does not break it.
- Backups of 0.2.0, 0.3.0 and 0.4.0, alone and continued by this build, verify and restore. `41c00ba` verifies, restores and backs up beside `sampled`. Twelve backups at once.
- `init`, `up` and `restore` killed on either side of the last rename. `export` through a link as an ordinary user; a failed one keeps the old file.
## Not tried
S3, power loss, the horizon crossed with samples, node faults under load.

## The `limits1` tester

- 9,000 requests (scripts, locks, savepoints, COPY, request ids, streams) on 3 logs and 2 projections under random cancels, timeouts, lock timeouts and half-closes, half of them with leader pauses: each answer agreed with the stored rows, and a bystander saw no error or broken sum.
- About 2,000 index and constraint statements, interrupted at random beside a writer: no half-built valid index or false constraint; each `40003` of a lone statement was finished by its repeat; indexed and scanned answers agree, also `AS OF`.
- Savepoints after a cancel (27 cases); locks after a failed wait; long cursors and portals under a short timeout and others' cancels; a slow COPY FROM.
- Ten large patterns over 27 KB of text give the same answers as `41c00ba`.
## portal_ends_early
Same assertions; both versions show both failures on 0.3.0 and pass now. Case (a) really is canceled. But `pg_sleep` is volatile, so (a) now cancels only a query that keeps its thread; canceling one that stops and runs again is no longer covered. As before, an outer `suppress` lets any server error pass, and nothing asserts that the fetch failed.
## Leads
- Regex cliff (documented as "slower"): `~*` with 1,000 keywords takes under 0.05 s before; now 1.5 s on 100 KB, 4 s on 200 KB and over 12 s on 2 MB (debug build).
- `prepare.rs` `may_fit_later` keeps a `57014` from binding as an `AS OF` statement's description for good. Not run.
- `vouching.rs` runs brief steps under `on_thread`'s interrupt and reads errors as a mismatch: `22023` for a canceled retry of a 0.3.0 request? Not run.
- A client's going is not watched during Bind, Describe, or a small commit's catching up. Not run.
- Not tried: `daybook import` under limits; `Outrun`; kills of nodes.

## The `core5` tester

- All links between replicas drop to 8 Mbit/s after one quick row of 500 kB. A row of 4 MB, which needs 4.3 s, gets `40003` at 6 s, since the leader is deposed half way
  (`raft/slowness.rs:135`, `has_fallen`). daybook 11/12, before 2/11, control 3/10, at load 100-275. The control is not clean, so repeat `core5_slow_links_fail_large_row.py` on a quiet machine.
  the changelog admits a needless election, but no failed write; and this path has no ten-minute limit of its own.
- Beside a repeated bulk UPDATE of other rows, `FOR UPDATE NOWAIT` of a row that nobody locks or writes gets `55P03` hundreds of times (before too). Probably the scan's claim.
- Three `40001`s among 3,239 short lockers, with `daybook lead` and bulk writes at load 220. Not seen in a second run.
- `present_at` stops at the horizon, so once that is on a restore's genesis, the same `AS OF TIME` should name the genesis where it named the position before. Not run.
- Not tried: one-way cuts against the ten-second connection; distant catch-up; `packed.rs`; disk stalls under locks.
## Held
- Lockers, bulk writes and bystanders under `lead`, SIGTERM, paused heirs, kills and pauses: no lost, phantom or stale write, and exact counters. `lead` and SIGTERM with no bulk write gave no error at all.
- `AS OF TIME` after one and two restores, with 3 and 5 replicas.
## Tests (read, not run)
- `lose_with_the_disk`: as strict, less left to chance, and has a positive control now.
- Timed constraints: stricter. `--one-clock`: stricter; 25 ms rests on an estimated origin, so it may fail by chance under load.
- `run`: stricter (slack 4 to 1, catch-up 30 to 4). May fail by chance on a busy machine, the more so as `apply_rate` now reads higher.
- `logs.rs`: slightly looser, narrowly. `gaps.rs`: as strict, and a race is gone.
- The heir's test: as strict on safety, but it accepts any leader, so it does not show that the late order was obeyed or refused. Deterministic.
- The source's test: weaker. The 60 MB case is gone, and nothing asserts that an entry longer than the 24 s stay arrives. Deterministic.
- Scenarios: additions only. The bound gained `S/L + 16 r`, which is weaker in words; see find 2.

## The `disks2` tester

- A log replica whose `vote` has a corrupt inode exits at its start (`41c00ba` too). operations.md excepts only an open segment.
- With 3 of 3 disks blank, `status` advises `backup` of "what the others know". It fails harmlessly.
## Not tried
- A join or a rival enforces another copy's failed `member replace logN` with no check that a sound majority is left.
- Two separate joins with opposite winners leave a log name with no key; `member replace` then finds no such member.
- The advice to delete stuck files lacks the condition that `.aside` files have ("once status is well").
- A jam empties the store, and then the donor is lost for good: only a replay, which does not fit, is left.
- Slow disks, cut links, five or more replicas, and `up` itself.
## Held, with a bystander
- Corrupt inodes: old and newest sealed, label, tree-head, manifest, run, read-log files; deleting as advised; `verify` after.
- Jam: plain, with the projection killed as it empties, and with the donor killed then.
- Rolling restart, `--wait` and `member replace` under 12 writers at 80 and 240 ms round trips.
- (No bystander) backup and restore as advised with 2 of 3 disks blank.
## The three scripts
Their assertions are unchanged. one_slow_clock and dead_peer_vouches still fail on 0.3.0, as the originals do. leader_keeps_refusing passes
on 0.3.0 and 0.4.0 in both forms, so it was only read. `settle_with_wrong_clock` omits the old wait's check of the leader's links, and passes if `sound` is absent.

## The `third3` tester

- `daybook.changes(0) WHERE position > p` now gets 55000 if a table with rows at p was granted later. `41c00ba` answered in full, and `changes(0)` and `position + 0 > p` still do. It seems intended; the changelog speaks only of lost tables.
- Silent past the horizon outside views, in `41c00ba` too: `_position = ANY(i.ats)`, `= (correlated subquery)`, `(_position = i.at) IS TRUE`, `coalesce(...)`, `(_position, 0) <= (i.at, 0)`.
- A held cursor over `to_regclass('new')` after CREATE TABLE reports its snapshot's position (`41c00ba` too). `shows_own` ignores `uses_names`.
- Not tested: import takes an operator's cancel for a timeout, and searches fewer rows. A feed with LIMIT never reaches `finish`.
- full_join_unfences_view uses a plain SELECT, where gen_random_uuid() is refused, so it could pass by 0A000. It should use INSERT ... SELECT.
- No time or no run: load with faults; the interrupt commit; spent rechecks; views' lineage and the stall before Flush (both read only).
## Held
- Nine forms of a second write after a labelled early commit. 18 psqlODBC cases after a failed fetch. Folding of failing constants, to 900 deep.
- No new leak through 11 views over history(), or 13 sampling views under FULL JOIN. 272 horizon questions outside views: none worse than `41c00ba`.
- An idle reader's request id, raced six ways. import after a migration in place.

## The `retries4` tester

- Seen, in `41c00ba` too: `BEGIN READ ONLY` under the id of a request that left off gets its recorded, stale answer, then 22023. The manual says "A READ ONLY transaction is no try".
- By reading: `has_moved` passes over a statement that is sent twice, so find 7 should need no serial then.
- By reading: after `is_on_way_to_refusal`, `may_commit_unheard` stays false, though the commit may still fail.
- Not tried: load, kills and partitions, JDBC batches, REVOKE and withheld errors. By reading, batches.rs only refuses more.
- Held: queries outside BEGIN under a failed id are fresh (plain, script, FOR UPDATE, streamed).
## The changed tests
- Invariant 4: weaker than its comment needs. After one excused `Slot(_, false)`, no later answer is checked. Require there that all answers but `Slot(_, true)` hold in one state.
  `read_under_id` accepts any stale answer if COMMIT gives 22023, also in READ ONLY, so it passes find 1.
- `commands_...`: as strict for the new rule, and adds scripts and COMMIT. Its last write is no longer prepared; 1 and 254 do not pin the limit of 100.
- `nothing_that_a_batch...`: stricter. Two rows went from allowed to refused.
- refusals.txt: only additions. `alike` expects the stale `| 0`; `past` tries only a write that never meets the error, so it misses find 6.

## The `limits2` tester

- 915 random patterns x 8 texts x 7 functions (15 patterns with 45 large groups): the same as `41c00ba`.
- 166 cases of expired readers with request ids, savepoints and concurrent tries: nothing saved twice.
- 16 writers on a hot row, 3 logs and 2 projections, lock_timeout 0, 20 ms, 1 s: sums match acknowledgements. At 20 ms, writers behind a bulk UPDATE get 55P03, as in PostgreSQL.
- Slow and idle cursors under query_limit_seconds = 3: none worse than before.
## Leads
- An expired reader does SAVEPOINT; another try of its id errs in a savepoint and commits; the first does the same. Its COMMIT sometimes gets 40001 (2 of 3; 0 of 3 before). The manual allows it, and the retry is acknowledged.
- Not run: COPY cancels, a client's going, the pools at their limits, dropped rechecks, kills and partitions; a resumed cursor whose skipping of sent rows outlasts one stretch.
## Tests
- scripts_and_settings_are_counted is weaker: both loops now use long names, so no test has long values refused by the statements' pool. Keep the old first loop too. Long values in a transaction are covered by the new a_setting_counts_..., with no bound on when the refusal comes.
- pins.rs after_the_horizon keeps every old case and adds 12.

## The `promises4` tester

- Find 2's overflow in `ask_log`'s other callers: a committed write's late `RETURNING`, which would lose its connection, and the upgrade's replay (`session/src/version.rs:79`). Not run.
- In r3, writes with a limit of 2 s waited 10 s, and got "the wait limit passed in the queue". They ended 3 s after the large entry was applied, so find 3 may not be the whole cause.
- In r6, one later try went on past its *own* earlier error after that had become untrue, and saw newer rows. Its commit got `40001`. No script.
- Under slow syncs on a busy machine, a write with a limit of 2 s took 4.4 s.
- The refusal that ends a connection is still recorded with no statement.
- `operations/wait_passes_unreliable` is in `open.txt`, and passed its one run. `recovery/majority_survives_unserved` and `lone_stale_cluster_folder` still show, but are not among `the changelog`'s "Still open".
- `outside/` is out of date in `known-error` (`YD002`), `ledger-serial`, `ledger-repeat` and one P78 probe, and `Rig.ended` races with a start.

What held is in `check.md`.

## The `last3` tester

- FULL JOIN to a view that draws anywhere keeps the whole view: 160 MB gets 54000, where LEFT JOIN works. the changelog says that only the items that draw are kept.
- A held cursor reports a position at which its rows are false after any later write, even one that is rolled back or matches nothing (documented).
- Past the horizon, under a request id, FOR UPDATE after a changed read gets YD002, where LOCK gets 40001.
- The feed's parts across nine schema and grant changes; LOCK past the horizon, saved once; four patterns of 1,000 groups.
- Load with faults; own tests of elections, pace, clocks and rival lists (only the diff's scripts were run).

## The `last4` tester

- Two tries left off; a row changes and an unrelated table is created; the true retry branches to one more write and gets 22023 for good (`begins_as`). Seen once. `41c00ba` refuses too.
- Find 1 with the wrong error handled: the retry is told 23505 for a free key, and then gets 40001.
- Held: retries after leaving off whose serial goes into literals, parameters, UPDATE, scripts, 400 rows or COPY; a lock that only the first try got.
- Not tried: load, kills, partitions, ODBC and JDBC, records of older builds.

## The `promises5` tester

### Seen, with no script
- **Catching up after a saturated link heals (P64).** `outside/`, `--bench 6000 --faults narrow-projection`: 2 of 6 missed the bound, 3.11 s against 1.09 and 1.44 against 1.31, at a load average of 45 to 90.
  In the first, `replayed_position` stood still from 0.9 s to 3.0 s after the healing, then gained 45,000 entries in 0.4 s. From 2.2 s the source changed about every 0.2 s.
  So it was waiting, not applying. Suspects: the doubled `patience` in `fetch/src/fetch.rs`, which only `finish` resets, and TCP's backoff on the bulk lane.
- **A slow leader stayed for over 15 s** (400 ms against 2 ms) though four of seven replicas were quick, after an earlier change of leader. Once. Probably failover.md's "while a change is in doubt":
  there `slight` is 0 (`raft/slowness.rs`, `judge`), so after a spell with no commits any load at all counts as rising.
- **With no free inode,** a projection whose `manifest` or `label` is damaged exits at start, where a sound one waits for space. The message is clear, and it starts once there is room.

### Read only
- The sweeper's race needs only that its blocking thread start late. Reads that hang on a failing disk take threads from the same pool (`step_aside`), so the disk that causes the repair might open the race too.
- Others take `projection.view()` with no check that it is serving, and a repair makes that view old: `witness/repeats.rs` (`withhold_quoted_rows`, `denial`) would judge by old grants;
  `local_read_log_mode` by an old mode; `fill_stamps` would give `40003`. Each needs a repair to begin within one statement.
- `follow_up` (`transaction/commit.rs`) also takes a blocking thread with no permit.

### Held
See `promise-check.md`. The harnesses are in its own folder: `o/walk.py`, `o/pwalk.py`, `o/mid.py`, `storefuzz.py`.
The leads of `bugs/core.md` and `store.md` that I met again held: elections with full disks, a damaged `label`, a damaged donor.

### Not reached
Real power cuts, 25,000 writes a second, entries over 4 MiB under faults, more than 64 projections, lone-replica leads, torn tree files, upgrades, and positions past 2^32.

### `outside/` is out of date
It flags the documented `55000` after a repeated batch, looks for a connection-ending `YD003` under the statement's name (its record has none), and expects a retry after a schema change to show one state.

## The `clients5` tester

- Read only: behind PgBouncer 1.21+, clients share a statement's `Told`. Once two have been sent different descriptions it is `Unsure` for good, so all get `0A000` inside transactions.
- Read only: a query described under `daybook.as_of_position` and cached by asyncpg could feed a later binary COPY, if its text is asyncpg's own `SELECT * FROM "t" LIMIT 1`.
- Read only: `DECLARE ... WITH HOLD ... FOR UPDATE` at the start of a pipeline commits at once, which would end its `SET LOCAL`s.
- Read only: an argument of `EXECUTE` that calls `daybook.request_succeeded` or `table_id` reads the projection's latest state, which is neither fresh nor the transaction's (`session/bind.rs`, `evaluate`).
- Seen, and documented: `indkey[generate_subscripts(indkey, 1)]` drops an index's first column. From memory, that is how Rails finds primary keys.
- Not reached: pgx (its `CopyFrom` describes as asyncpg does), Npgsql, Node's drivers, tokio-postgres, Django's and Alembic's migrations, psqlODBC, the sizes in the manual's tables of limits, network partitions.
  clients.md's retry examples were read and not run.

### What held

- Two-session interleavings of random queries, writes, savepoints and DDL, also on tables of over 1,000 rows, against PostgreSQL in commit order: about 3,700 commits, with the feed's copy and `AS OF` checked.
- `history()` and `diff()` with conditions, across added, dropped, retyped and indexed columns and `TRUNCATE`: about 180 random tables.
- About 2,300 raw pipelines whose held results met another commit, against PostgreSQL: they differed only in which error came, or where a deferred key's stood.
- 120 s of COPY, pipelines, deferred keys, cursors, DDL and a follower under kills, stops and pauses (3 logs, 2 projections): 4,810 acknowledged, 39 refused, 12 in doubt, none wrong.
- Functions and casts on edge values, type modifiers through every kind of expression, key bounds across types and zones, binary input, COPY's text and CSV, role options and privileges of writes.

## The `operator5` tester

Seen, with no script:
- `readers()` leaves out `SELECT * FROM t WHERE current_role = 'aud'` if the key column is named `"current_role"` (or `"current_schema"`): evidence/src/read_log/reach.rs takes the word for the column.
- Once in 12 upgrades from 0.2.0 under kills, a gap "a file of records was damaged or missing" was committed, though no disk was touched and no read was missing.
- From 0.1.0, a kill or stopping the log first loses the last 15 to 44 records of reads with no gap. That is 0.1.0's own loss, but the changelog's advice names only 0.3.0's cases.
- `export --position 30 '... AT LEAST POSITION 20'` is described by today's schema and run at 30, and so fails with `0A000` if the columns have changed.
- With an added key, the timeline of a record that one entry truncated and put back is a delete and an insert, whose order was not checked further.

From reading only:
- The first claim of an upgraded folder has `since = now`, perhaps before the inherited batches commit. Losing the folder just then could leave no gap for them (read-log/src/custody.rs, `take_custody`).
- `raise_cluster_version` reads the whole log again after any failed try.


Not reached: a real browser, S3, real power cuts, early builds of 0.4.0, the systemd unit, `demo` (its port was taken, and I did not try again), and five log replicas with twelve projections.

### What held
- `restore --position` at each of 78 positions of a history with DDL, index builds and a large `TRUNCATE`: the same answers, new writes, and `verify`.
- 38 upgrades from the three releases, after load and under kills and lost markers: no lost write, no lost (from 0.2.0 on) or doubled record of a read, and `verify` passed. The same for upgrades made one node at a time by mistake.
- About 3,600 receipts and 580 stored views from each release, before and after the upgrade. Beyond the finds and `manual.md`, only answers that the changelog names, or wrong or odd forms that are now refused, differed.
- The mending of borrowed views: 176 cases from each release, with and without a horizon.
- `member add`, `remove`, `replace`, `join`, `renew`, `lead`, backup and restore, before and after the upgrade, with old receipts. Restore and backup from the least sets of keys.
- About 900 receipts of `history()`, `diff()` and `readers()` under random DDL and horizons replay. So do receipts of 15 MB.
- `verify` on 37 folders that were killed while refilling. 131 rounds of three backups at once, with one killed, and the leader killed in every fourth.
- `export` under writes is true at its position, and exits with 1 if its projection goes.

## The `keys6` tester

### Seen, with no script
- A receipt that `4f9294d` made of `readers()` with a `current_user` read now fails `receipt verify --log`: "the log does not bear out its `answer`".
  The position became NULL, in the same cluster version 5. It matters (P42, P89) only if a build that records time zones has been released.

### From the code, not run
- `readers(...) WHERE position >= p` now drops these answered reads, and any reader can arrange that with `AND user = user`. An unquoted alias `user` does it too.
- A cluster.toml that is replaced while the node is stopped loses revocations, since only those that it lacks are kept as files.
- If only an empty `revoked-*` file is left, the key is refused, but `status` and `member join` know of no rival.
- A node now needs to list the folder of its cluster.toml, so mode 0711 stops it.
- `restore --dir` calls an existing empty folder named like `drill1:a` a backup.
- S3 was not tried: a server that answers 501 to `If-Match`, or gives no ETag, would now fail every run.
- Not tried: `up --base-port`, `verify` on damaged folders, a really full disk, the power-cut gap, load under node faults.

### Held
- 1,620 overlapping backups to a folder, beside 212 that were sent SIGKILL: none failed, no draft was left, and all seven backups verified.
- Folders and backups of 0.1.0, 0.2.0, 0.3.0 and `4f9294d`: `verify` gave no false note, `restore` no false warning, the upgrade no gap, and `backup` added to them.
- Records from 0.1.0 to 0.3.0 keep their position in `readers()`.
- A NULL position is given through PREPARE, a cursor, `public.view`, and a quoted or qualified `current_user()`.

## The `imports6` tester

Held: resuming files and dumps that `4f9294d` began, and that 0.3.0 began before a real upgrade; a stopped load after a change of type, a new key, an update of every row or a rename;
drop and create after a stop; four runs at once of one file or dump; six files side by side; 105 loads into one table (the last took 1.8 s, against 0.7 s); years BC and after 9999 in JSON Lines, in arrays too.

Lead: the 0.3.0 *client* against a 0.4.0 server, stopped by a constraint, cannot be resumed. `request_succeeded` is NULL for the failed part, and the new client gets 22023 each time.
`4f9294d` does the same, and the changelog says to replace the client. But the failed try now notes the load, so it then holds back every other file too.

Not tried: node faults during a load; the horizon with `has_parts_after`; roles that may only insert; the output of a real `pg_dump` (my dumps are written by hand in its form); the `sep=;` change.

## The `lead6` tester

- Seen, new, no script: a statement first prepared in a transaction that has already read (or changed the schema) is `unconfirmed` for life. After a later `int` to `bigint`, its next run in `BEGIN` gets one `0A000` where `4f9294d` answered. It errs on the safe side.
- Read only: `witness_late` and `witness_refusal` take the read log's mode from `projection.view()` after the statement has run. If a repair starts within the statement and the replay stands where the role was `off`, the read has no record. The same window is in `withhold_quoted_rows`, `denial` and `Caller::admit`.
- Read only: the comparer's `RemoteLog` (node/src/projection_driver/comparison.rs) still gives a whole answer `OWN_WAIT_LIMIT`, the mistake that was mended in the upgrade. A large entry on a slow link may keep a dispute from being settled (P92).
- Read only: behind PgBouncer, binary *arguments* and asyncpg's cached COPY types, described on one server connection and used on another after an `ALTER`, are checked by nothing.
- Not run: over 512 waiting commits (the 4,096 threads), the sweep under a real rebuild, a real PgBouncer 1.21+ (neither Debian nor conda-forge here has it), load under kills and partitions.

### Held
- The console's timeline against `AS OF`: 1,254 random tables with late keys, defaults, drops, renames, retypes and horizons.
- Eight open transactions and cursors across a `REVOKE` and a repair that emptied the store, repeats under request ids included: the same answers as without the repair.
- By reading, an older view does no harm to the sweep, the sweep of request ids, retention, lockouts, `follow_log`, the catalog cache, revalidation or `renew_snapshot`.
- 55 SQL forms against 0.3.0: only the intended refusals, and `'ǅ' ~* 'ǆ'` going from true to false. Eight receipts of 0.3.0 over `history()`, `diff()` and types with modifiers pass after the upgrade. Forged rows fail, also after a restore.
- A named, cached COPY description is refused inside transactions, after the transaction's own `ALTER`, and after a table or column is replaced.

## The `views6` tester

### Leads (no script)
- The whole-view check's cost is documented, but is the view's full *join*: one patient of a view with a one-to-many join took 11 ms before and 6.9 s now (30,000 rows), with nothing expired.
  Even `WHERE at > horizon` in the view does not skip it (4 ms to 37 ms). I did not try memory limits, or its read set in a transaction that writes.
- `check_spans` refuses a grouped view for a constant span in a column that the statement does not use, for a role that may read the tables too. Before, it was answered.
- A view `... ORDER BY patient LIMIT 1` over a lookup is now refused for a row that the limit drops, for every role.
- A view with `GROUP BY ... HAVING min(_position) <= at`, joined to a staff table in a view above, is still silent for a wholly expired record (as before).

### Held
- 29 lookups x 17 wrapping views x up to 14 questions x 3 roles, against the answer with no horizon and `4f9294d`: no crash, no leak beyond the one reported.
  With one expired row at a time, no silent answer that `4f9294d` did not give too.
- `daybook.reads` and `daybook.changes` in an opened view still need the caller's own grant.
- A feed's part by `AS OF POSITION` in place of `WHERE position <=` does not get round the new check.
- Not tried: faults, load, cursors across a move of the horizon, views of several owners.

## The `retries6` tester

Held:
- The 67 scripts of `transactions/` that name a request id, and `positions/held*`: only five of open.txt and held_cursor_between_writes_of_its_table fail.
- 32 tries (serial or not, lock busy or free at each try, lost, rolled back, committed or failed) stored by 0.3.0 and by `4f9294d` and retried here, and stored here and retried on `4f9294d`:
  none saved twice, and no failed one saved.
- Long results and DECLARE under an id (they are not streamed, so `has_strayed` always has a run). Named ODBC cursors with spaces, capitals and 69 bytes.
- Repeated ODBC `executemany` with UseDeclareFetch, Protocol=7.4-0, RETURNING, two statements and arrays. Only rows that have their own BEGIN and COMMIT are saved again.
- Held cursors over views, subqueries and SET NULL, before TRUNCATE, COPY and undone writes: none wrongly reports the commit's position, but for the next lead.

Seen, not followed:
- A held cursor that shows `_position` of its own write gives NULL at the commit's position, where AS OF gives the number.
- After a try that got a lock and left off, a retry that finds it busy gets 55P03 outside the savepoint that handles it. `4f9294d` does too.
- A cost of the change: one handled error in a branch, a changed row and any unrelated CREATE TABLE now give 22023 for good (later_skip_retries_for_ever under CONTROL=1). The manual says so.

From reading only:
- `failed_id` is cleared by a `SET LOCAL` or a `RESET` that is rolled back, though the failed id then comes back.
- `is_odbc` outlasts DISCARD ALL, so PgBouncer's next client inherits it. `Hold::AsPsqlodbc` does not ask for `is_odbc`.
- Under `is_other_work`, `has_met` takes any error of the same statement, so a try with another, handled error may commit.

No time for: JDBC, Django and SQLAlchemy themselves; kills and partitions under load.

## The `avail6` tester

### Held (debug build, short runs)

- Eleven kinds of writer with a 200 ms wait limit beside large entries, with and without pauses of the leader and others: none told "failed" and saved, none lost or doubled, no lost update. Without faults no wait passed 0.6 s.
- 1.5 million rows, or 50 MB, in one entry, with bystanders on two projections: no election, no `YD003` or `40003`. One locker got `40001` beside a 3.6 s stall.
- 30 MB over 150 Mbit/s with a 2 s queue: no election. Bystanders fail on both builds (known: `large_write_fails_others`).
- The leader cut from two or all three projections, under repeated 12 MB writes: handover in 3.0 to 3.4 s, no failed request. Cut from one of three: no handover.
- The only log replica paused for 3.2 s at six moments of a 40 MB commit under a lock: each committed once.
- Every node on a stopped terminal, and on a closed one: SIGTERM, restarts and failover work.

### Not followed up

- A 250,000-row insert got `YD003` with a 60 s limit beside several schema and role changes a second. Probably `hold_schema`'s 3 s cap on a slow build. Not compared with `4f9294d`.
- `lock_timeout` begins anew after each `Unheard` in `claim_writes`.
- With over 2,048 unrelated locks ahead, `claim_writes` trims away its first keys, so busy lockers there could overtake it.
- A handover just after a large entry, to an heir that is still receiving it on a slow link.
- `Scribe` holds standard error's lock while blocked, so `remark!` on a fatal error, or the panic hook, would wait for the terminal.
- On a release build with a slow disk, an apply of over 5 s now gives bystanders `YD003` or `40003`, where they used to wait (P54 against P57).

## The `audit7` tester

### Seen, no script
- Caused by the change: with a read-only folder for `cluster.toml` and any retired member, a node warns "cannot save a revocation yet" at start, and serves. `4f9294d` was silent. The unit in deploy/ has a writable folder.
- A restore also gives each projection a gap "its data folder was lost" (logins and refusals only). Same on `4f9294d`.
- The console reads `14:05 UTC1` as an hour behind, and refuses `SELECT current_setting('TimeZone')` as "only a query can be run here". Not compared with `4f9294d`.
### From the code, not run
- The sign's folder is opened once. If it is deleted (logind's RemoveIPC, for the default under /dev/shm), the sign fails silently; a log replica has a metric for that.
- `--marker-dir /dev/shm` (mode 1777) suits a log replica, which makes a subfolder, but makes a projection warn and go without the sign.
- A copy of a data folder on the same machine has the same id, and so shares the sign.
- An `admin.url` whose password was removed, or given as `?password=`, still gets the first password back from `up` and `member`.
### Not tried
The systemd unit itself (read only), `admin.url`, `status` during a long upgrade, PgBouncer, load under node faults with a checker.
### Held
- Upgrade from 0.3.0 with three removed members in a shared folder, umask 002; replace of a log replica and a projection; renew; full restart; kill and start; backup and restore: no new warning or gap.
- Console, query and CSV: `pg_terminate_backend` and `pg_cancel_backend` (in FROM, a subquery, EXPLAIN ANALYZE), FOR UPDATE, setval and set_config are refused. regclass, its arrays and NULL are right in the CSV. 27 typed times.

## The `imports7` tester

Held: a file and then real `pg_dump` output of its rows (COPY in New York time, and `--inserts`) for timestamptz, timestamp, date, boolean, float8, numeric, bytea, jsonb, char, interval and text with escapes;
`--column-inserts`, `--rows-per-insert`, `--quote-all-identifiers`, odd names; a real dump of 3 MB with a foreign key, stopped and resumed; two runs at once, killed 29 times;
a role that may only insert; a dump that drops its tables first; `ON CONFLICT DO NOTHING`; both ways out that `LoadedSince` names; a dump of data that `4f9294d` began or loaded; 17 odd instants (no panic).

Seen, with no script:
- An edited dump that starts with `TRUNCATE t` is refused if a file had loaded its rows; `4f9294d` loads it. That is by the manual.
- A dump with a column that is then dropped, followed by a dump without it, loads twice, on both builds. Its rows do differ.
- A dump of 150 tiny tables took 21 s to its first rows, and 20 s to resume, against 5 s and 9 s. The builds' profiles may differ, and the machine was busy.

Not tried: node faults during a load; the horizon between a stop and its resumption; dumps that 0.3.0 began (`Rows::fill`); dumps of gigabytes; `Rows::places` is quadratic in the columns for each INSERT.

## The `views7` tester

### Leads (seen once each; the scripts are in its own folder)
- Under a horizon with nothing asked of expired history, `o LEFT JOIN view ON k = x + 1`, or a join to a grouped view, takes 0.5 s against 0.02 to 0.05 s on `4f9294d` (20,000 rows, `t6.py`).
- `count(*)` of a grouped view with `FILTER (WHERE _position = at)` silently misses a wholly expired record, as before (`fz.py`).
- For the admin too, one retained row of a view with `DISTINCT ON`, `LIMIT`, `FULL JOIN` or recursion is now refused when another row asks for an expired version, mostly of a wholly expired record. So is `shop = (SELECT ...)` over a union (`fz.py`).
- A view whose column has a constant expired span in a two-table subquery is refused even if that column is not used (`t2.py`, `twoold`). `4f9294d` answered.

### Held
- 308 views x 8 questions x 2 roles against the answer with no horizon and `4f9294d`: one new silent answer, the reported one.
- 12 one-table column subqueries: no refusal that tells a hidden row.
- 18 views of 0.3.0 whose same text takes up a new column, each replaced three times: their past stays shut. One that does not use it stays open.
- The replay with all history gives the true `history()` after TRUNCATE, dropped, added and renamed columns, an added key and a re-created table.
- The feed: 60 random histories, every span read under a grant and after its revoke: no part was silently shorter.
- Not tried: faults, load, mixed versions, views of several owners, catalogs written by 0.1.0 or 0.2.0.

## The `mixed7` tester

### Held
- 45 slow or stopped readers past `statement_timeout`: simple, pipelines, portals, COPY TO, savepoints, request ids, rows of 1 KB to 3 MB. Streams were whole and in order, and writes matched the replies.
- 500 random scripts with `RETURNING _position`, savepoints and errors, simple and pipelined, some repeated under ids: no row was saved without its position having been given.
- Bulk updates beside 1,800 to 6,000 busy locks, short and long keys, two projections: they commit in about 2 s, and sums are exact.
- 168 asyncpg loads after seven migrations: the new build gave the same as the old, or `0A000`, which replaced every 0 that the old one saved for 60.
- 0.3.0's receipts of `history()` and `diff()` replay, also through views, `WITH` and subqueries.
- 5,000 ISO durations of six places equal their plain spelling; `age()` in five zones differs from before only where clocks went back.
### Seen, and known
- A bulk write among busy lockers ends a bystander's overdue lock between its rows, as on `4f9294d`.
### Not run
- `revoked-*` names, `status` of a stopping node, settling of `history()`, and the refusal's record during an outage: read only.
- No nodes were killed, paused or cut off under load.
- By reading, a refusal during an outage can now wait `MOST_TRANSIENT_WAIT` beyond the wait limit if the disk hangs too (P54).
- By reading, `readers()` goes by the horizon when it is asked, so a move between listing and settling still loses rows of `history()`.

## The `retries7` tester

Held:
- 1,648 random requests (28 kinds of statement in savepoints; serials; busy locks; DDL within and between tries; lost or rolled back), compared with `4f9294d`. None was saved twice, or saved without success, or lost.
  Those with a bad `SET TimeZone` prove nothing, since its own code is 22023. Five that `4f9294d` commits now get 22023 for good. All have a serial, a refused lock and DDL, which looks like the stated cost.
- A catalog answer or a 42P01, with the DDL between tries (22023) or inside the first try (40001 before the error is sent).
- 40 repeated psqlODBC batches (dotted and quoted names, two statements, WITH, arrays, BatchSize, no server-side prepare): none saved twice. `4f9294d` saves 19 twice. Four never ran (42725).

Seen, not followed:
- `may_be_on_detour` turns `foresee_commit` off for the whole transaction. In psqlODBC's autocommit, the 0A000 guard still refused the write, also after a failed fetch. That guard is now all that stands there.
- With the id left set by a try that skipped a lock and then failed at a query, that session's next, unrelated write gets 22023.
- A request that failed at a query before its first write: after any DDL, other work under that id from a new session gets 22023. `4f9294d` commits. The manual says so.

Not run: JDBC, Django and SQLAlchemy themselves; kills and partitions under load; mixed versions; the new `has_followed` in `resume` with pipelines.

## The `promises7` tester

- Run 1 refused writes with no fault at a load average of 46 to 74; run 2 did not. Compare the candidate and the earlier build at 25,000 a second under equal CPU pressure.
- Among large entries, `pg_terminate_backend` returned 0.4 s before its sessions ended.
- Two `fresh` flags on the earlier build only: a transaction whose one statement was a failed lock reported an old position at `COMMIT` (P95?).
- After failed syncs I saw the gap's log line, but did not query its rows in `daybook.reads`.
- Not run: upgrades, `lead`, SIGTERM, full disks, reboots of all, distant sites. What held is in `promise-check.md`.

## The `last9` tester

Worse than `4f9294d`, seen once each, probably meant:
- After a failed try, a corrected request under the same id gets 22023 if it has an `AS OF TIME 'now'` query and anything was written since. Before, or without AS OF, it commits.
- `SELECT * FROM (SELECT DISTINCT who, max(n) FILTER (WHERE h._position = at) OVER (PARTITION BY who) FROM inc JOIN history('rx') h ON id = rx) s JOIN one USING (who)`
  gets YD002 for rows that the outer join drops (also with ORDER BY who LIMIT 1). Before: the right answer. The GROUP BY form is refused on both; WHERE and IN forms work.
- Two LEFT JOINs of history, the first with `a._position <= at` (at after the horizon), now give the retained versions where the build before gave YD002. docs/sql.md allows a bound with no start.
Held: 362 history questions on both builds, around a horizon (select-list IN, windows, two lookups); 24 retry cases saved no more than before.
Unexplained: at 05:22 all of one batch but one cluster stalled until my 30 s timeout, on both builds (load about 27); the rerun took seconds.
Untested: receipts, binary COPY, import's sample, hidden rows, load with faults.
