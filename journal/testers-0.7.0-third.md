# What testers tried on replies, repair, `excuse`, sign-on, locks and destruction

Each is a model that wrote none of the code. These are their own reports.

## A test of repairs and excuses

A tester, a model, ran real processes on a crowded machine. Runs marked † used a debug build of main at `79847a9c`. The others used a build that has the repair, or for excuses a release build of their branch.

### Repairs: what held
No answer was wrong, no write had a wrong count, and no row was lost or came back.

- **Four random runs** (two †) had three projections, 2,408 writes and 13,988 reads, all checked against a model. The writes were inserts, updates and deletes, and most went to the damaged projection under request ids.
  The reads were of whole tables at old positions, an index, a reversed range, counts of history, and `_reason`.
- Those runs flipped bits in, cut or removed 106 files, killed nodes 114 times, and moved the horizon 55 times. At least 73 files were repaired alone.
  The receiver, a peer or the log was killed, or a peer paused, soon after the damage was found. One run had files of 64 MiB.
- After two of the runs, `verify --log` replayed the log against all three stores, and they matched. It was not run after the other two.
- Cursors and slowly read queries were held open across a repair †. While their position was retained, all gave the same rows as a sound peer, also from a donor that had cleaned up.

### Excuses: what held
- **38 random rounds** †, on three and five replicas under load, had 14,276 writes and 6,584 reads. They had cut links, reboots, killed commands, and old or empty disks within the allowed minority. No write or read's record was lost, and no read was stale.
- In 16 staged cases, it refused an old disk in the same boot, an empty disk that had rebooted again, a missing segment, damage before a later write, and a projection that was ahead, even after its restart.
  A lost `vote` file did no harm. With an old ring, or one damaged in the middle, `daybook.reads` waited, and every record came back with the excused replica.
- Another replica's disk, after a reboot and with no projection running, lost 20 writes. The excused replica then exited, as the manual says.

### What failed
1. **One flipped bit in a rebooted survivor's last write or last record lets `excuse` lose it** †. The replica takes it for a torn write, and the command gives no warning of it.
   The excused replica then returns, discards its good copy of the write without a word, and `status --wait` passes. The manual says that you find out, and that its folder keeps the write.
   For a write this needs every projection that applied it to be down. Without the excuse, nothing was lost.
2. **Two damaged files that the horizon has reached cause a whole rebuild** †, beside a sound peer. The manual allows eight. The random runs rebuilt 13 times, and their causes were not traced one by one.
3. A scan that is open across a repair gets `XX001` once the horizon has passed it †, if the new file differs from the old. The manual does not list that case.

### Leads
- Once, a projection's metric showed no damage for 60 s after a start with a flipped file. Its log was not kept, and three more runs found the damage.
- Twice, just after an excuse, a projection that had been cut off refused a login with "cannot answer in time". The next round's check was whole.

### Not tried
Repairs with caches, a cut's base, damaged dictionaries, full disks, old records of reads, or a peer on 0.6.0. Excuses with real power cuts, doubled processes or archives.

## Tester: access

I wrote none of this code. I ran the debug build 63afda81 on loopback, and read the code at 70d2e25f. The provider was a small mock that publishes one RSA key.

### What failed
Each had a script that failed on that build.

1. **Two migrations both commit when the server ends the lock's idle connection** (`advisory_lock_freed_by_server.py`). A client holds an advisory lock on one connection and has a transaction open on another, as Active Record 6.1 does. A SIGTERM to its projection, or the expiry of its token, ends only the idle one. That frees the lock with no takeover, so nothing is fenced. A rival took the lock and committed, and then the first client committed. I used psycopg, not Rails.
2. **A revoked certificate logs in** if `ssl_crl_file` has an earlier, unexpired list of the same authority before the new one (`revoked_certificate_with_two_lists.py`). In the other order it is refused.
3. **`pg_monitor` sees a constant quoted as `$1$...$1$`** (`monitor_sees_digit_tagged_string.py`). The lexer takes it for a parameter and the parser for a string. Few clients would send it. 0.6.0 accepts the form too, but has no `pg_monitor`.

### What held
- **Duties.** Each of the four roles tried 27 statements that read rows or take other powers. Only the steward's read of its group's table worked. About 50 more statements aimed at one duty each gained nothing. After each of 14 kinds of grant or ownership, `CREATEROLE` could no longer set up its new role. Of 37 statements shown to `pg_monitor`, only the one above leaked.
- **`readers()` under row security.** About 20 queries showed no statement or parameter, and no guarded or partly granted table. They had conditions on hidden values, lateral arguments, a receipt, `AS OF`, and two tables with swapped names.
- **Tokens.** About 40 tokens with bad claims, keys or algorithms were refused, and so were two by `OAUTHBEARER`. A good RSA-PSS token logged in. Six connection options and 22 statements could not change the person. A second person got none of three stored answers, and could not see or end the first's session. An expired token's idle session ended. No token was in the records, the events or the projection's log, even when it was sent as the user's or the database's name.
- **Certificates.** Eight were refused: another name, two names, a zero byte, expired, another authority, for servers only, signed by a client's certificate, and revoked.
- **The database's name.** Five other names were refused, and `postgres` and the role's own worked.
- **Row locks.** In 40 races past a lease of 300 ms, the first holder always got `40001`. They had all four lock modes, savepoints, request ids and read-only holders. A `FOR SHARE` holder also got it after the leader was killed.
- **Advisory locks.** Twelve holders were frozen and taken over, and all got `57P01` and wrote nothing. They had six kinds of write, on the lock's connection and on a second. After the log was paused for 14 s, a holder still had its lock.

### Leads and wording
- A holder was frozen during `CREATE UNIQUE INDEX CONCURRENTLY`. Eight entries with its actor came after the takeover. It got `40003`, and the index did not come into force. I did not read those entries. transactions.md says that none of its commits can come after the takeover, but an index's build has no fence.
- duties.md says that only a superuser removes a member that has `ADMIN OPTION`, or changes a superuser's members. `CREATEROLE` dropped a steward, and locked and dropped a member of a superuser role. The table above it allows that, so the sentence should say "by `GRANT` or `REVOKE`".
- A token whose `iss` is a list that has the issuer is accepted. It must still be signed by the provider.
- `daybook.request_succeeded()` tells one person the outcome of another's request in the same role, though not its answer.

### Verdicts on the changed checks
- **`test_hidden_rows.py` and P181: accepted.** They follow the intended feature, and the guarded table must still be refused. The new assertion passes if `readers()` gives no row at all, and it does not look at the hidden columns. It should also demand a row. I saw 13 rows, with all those columns NULL.
- **P270: accepted, but wider than the product.** It says that `CREATEROLE` sets either option. On any role but its own new one, it can only tighten them, as I saw. The promise should say so.
- **`test_zones.py`: accepted.** Only the number of brackets is free. The test still adds the shown text again and compares the rows that it accepts. Demanding the exact form would be stricter.
- **One SQL seed in 25 races migrations: accepted, with a cost.** The ordinary story loses 4% of its seeds, and the others are unchanged. Running 1/24 more seeds would make that up.
- **`advisory-lock-is-fenced`: accepted.** No expected answer, seed or earlier wait changed, and a third block is stricter. log1 leads first, so the leader still dies, and the lock must still hold 40 s later. `world/logs.rs` does give a time service to only three of five replicas, so with log1 dead the old scenario asked for more than is promised. Seeds 1 to 20 pass. I could not run the old text, so I did not see its three failures myself. Renewals while a replica stays dead are no longer covered there. Giving every replica a time service, as `sites.rs` does, would have kept that.

### Not tried
The console's sign-on (only read), the real npm provider, an issuer over HTTPS, ECDSA, key rotation, the extra hour for a busy session, a real partition, restores, a mixed cluster with 0.6.0, and any of this under load.

## Tester `answers`

A tester, a model, tried the debug build of `63afda81` on real processes, with one log replica and one projection. It found no wrong answer, leak or hidden commit. It found one cost that the journal understates.

### What held
- **Conditions.** 12,259 generated queries, updates and deletes gave 0.6.0's rows or error code. About 1,050 of them named a missing table or were refused as unsupported by both. They had constant arms, ORs over keys and indexes of eight types, failing terms, all joins, subqueries, views, policies and open transactions.
- **The newest rows.** 12,510 queries of `history()`, `diff()`, the log, feeds, events and views of those gave the answer or error code of the same query over an `OFFSET 0` subquery, before and after a horizon move. Another 8,349 ran on 0.6.0, and gave the same after the projection was restarted on the new build. Some ran under a policy, in a transaction or `AS OF`.
- **By hand,** against 0.6.0: a counted index in and out of a transaction, seven races of a read with a write, `nextval` beside a constant, parameters that change between NULL and a value, and `WHERE false` past the horizon or without rights. `EXPLAIN` showed no count or bound to a role under a policy, behind a view or without the privilege. A timeout stops the planner's count.
- **The catalog.** 8,380 random statements (2,304 succeeded) ran against 0.6.0, and 7,870 (2,101) against main at the start of the round. There were savepoints, 29 kills and restarts, and comparisons of `pg_catalog` now and `AS OF`. Nothing differed from main at the start. Three things differ from 0.6.0, and were set aside: `42809` for a name of the wrong kind, more brackets in a domain's check, and `ALTER TABLE ... RENAME` finding an index by its name.
- **Replies.** 1,728 random batches waited during `REVOKE`, `NOLOGIN`, a horizon move, a cancel, or a paused or killed log. 672 had request ids, and over half of those were repeats. No withheld row left, no acknowledged write was missing, and each first try whose commit was not acknowledged but took effect got `40003`. Eight large results to a client that had stopped reading all stopped.
- **Pipelines.** 1,848 random batches with lookups, `Sync`, `Flush`, portals, savepoints and errors gave the same messages as 0.6.0, and the same past position, or the present, at each `ReadyForQuery`. All 1,636 lookups that returned a row had a record.

### What failed
If too few rows pass, the newest rows of `history()` take about four times 0.6.0's CPU, and six to seven times in a join. The journal says twice. The likely cause is that a span treats `>` as `>=`, so each stretch reads one more run.
A feed under `WHERE false` with `ORDER BY position DESC LIMIT 1` is still read while it is planned.

### Leads
- A repeat under a request id gives its stored `AS OF` rows even if the horizon passes them while it waits. A first try's are withheld. This agrees with `docs/retries.md`, but `docs/roles.md` does not name the exception.
- A client that had stopped reading, with a write and 300 large lookups in one batch, saw its connection end after `REVOKE` with no error message. Nothing had committed. The cause was not looked for.

### Not tried
Any later build, a release build, several replicas or projections, a trimmed log, stores with more than a few runs, catalogs of over 200 relations, and the straight path's prepared batches.

## A test of `daybook destroy`

A tester, a model that wrote none of the code, used the branch's debug first build. It checked the fixes on a later one.
It broke five promises. In the cluster that made the cut, it failed to lose a retained row, change a retained answer or break a checkpoint or receipt.

### What failed
| Find | Script | State afterwards |
|---|---|---|
| A cluster restored with `--leave-log` from an archive that is later cut goes on taking writes. Once its replica restarts, it cannot be backed up or archived, and an emptied projection stays at position 0. The manual says only that it loses the destroyed entries | `destroy_leave_log_heir.py` | Open |
| A deleted row's value outlasts the certificate in the keys of a dropped index that was not swept by the cut. With a retention period set and time for the sweep, nothing stayed | `destroy_dropped_index_keys.py` | Not fixed. The manual and `plan` now say so |
| An approval in an open transaction outlived `cancel`, and approved the next proposal, which had no wait | `destroy_approval_outlives_cancel.py` | Fixed, and checked. The script now accepts a refusal of the call |
| `cancel` was refused while `finish` ran, before the cut | `destroy_cancel_during_finish.py` | Fixed, and checked |
| `backup` into a backup that ended before the cut made it refuse its old positions. It kept the records, and gave no warning | `destroy_unnamed_backup.py` | Fixed, and checked: `backup` now refuses |

### What held
- Four runs drew 76 faults during `finish`: killed and paused nodes, emptied projections, all nodes killed, and the command killed. Some hit a second command that had already exited. None of 7,472 acknowledged writes was lost, and about 3,000 queries of retained history had no wrong answer. Both archives and the backup restored, and old checkpoints passed the outside verifier. One of these runs used the fixed build.
- In four runs, `propose` was killed eight times, and two `finish` commands ran from two folders. Up to three projections were emptied before the vetting. The certificate said truly whether an old store had confirmed.
- A hold raced the cut 22 times, and `cancel` raced it 50 times on the fixed build. Each acknowledged `cancel` stopped it. The first 21 holds stopped it. The last was acknowledged with the cut made; their order in the log was not checked.
- `admin`, `SET ROLE` and a plain role could not approve. A longer retention period stopped an approved cut.
- After a certificate, old disks of a replica and of all projections came back, and then an old copy of an archive. `finish` cleared them again.
- These changed no answer: swapping archives during `finish`, rotating the key, a spoilt base in one archive, a paused cache, a new member, open cursors and transactions, backups during `finish`, a second cut, a restore in the middle of a cut, data from 0.6.0, and a horizon that moved by age under 13,807 updates.
- Of 28 marks planted in different ways, with a retention period set, four stayed: a live row, the reason and person of an entry with a stored request id, and the reason of a live table's `CREATE TABLE`.

### Mistakes of the test
Two comparisons differed for reasons that are not bugs. A restored cluster's checkpoint has a new name, with the same root. A `history()` query that was not pinned saw later updates; pinned with `AS OF`, it was equal.

### Leads
- An archive that is left between the cut and the certificate keeps the records. The certificate covers that only by its general words on unlisted archives.
- From the code alone: `finish` has no `--scratch`, so it cannot remove what a killed `plan --scratch` left elsewhere.

### Not tried
Buckets, power loss, full disks, wrong clocks, network partitions, removed members, and more than 100,000 rows. Marks were sought by plain search of nodes' files and of restored archives, which can miss compressed data.

## A test of four fixes and two changes for speed

A tester, a model, who wrote none of the code, tried a debug build of main at about `83457e35`, on small clusters of real processes. It also read the changes to existing tests since `f52c32dd`.

**No write or record of a read was lost, and no answer was wrong.** There are five small leads, and some tests are looser than they were.

### What held

| Subject | What was tried | Result |
|---|---|---|
| W248, the log | Nine cases on three replicas. They included a flipped bit in a frame's salt, a wiped start of a header, a file cut short, damage after a clean stop, a restart before the reboot, and `--accept-torn` with the wrong name | `excuse` refused eight. It went on after a flip of the file's first byte. All nine ended with all 20 rows |
| W248, the ring | A flipped bit in the last record, eight times | It refused each time |
| W248, needless refusals | Every node was killed under load six times, and `excuse` ran without `--accept-torn` | It went on each time, and the table never had fewer rows than were acknowledged |
| W248 and 0.6.0 | 0.6.0 opened a folder at version 7 in which the new build had written `torn` | It verified the folder, started and had all 20 rows. The upgrade afterwards worked. So it did with `torn-ring`, but that empty file had to be made by hand |
| W249 | Six other connections wrote while the holder's projection was stopped (seven times), killed or paused. In three stops the log was paused, so that writes were on their way. In one the holder was in a transaction, and in one it waited for a second lock | No write came after the rival had the lock |
| S97 | Four sets of lists, each in both orders, once with CRLF: a later date, numbers 255 and 256 in one second, an expired old list, and three lists | The revoked certificate was refused, and the good one logged in |
| S98 | 47 forms of quotes, comments and spaces | No constant of a statement that ran was shown |
| Spare witnesses | Eight rounds with 24 strict readers and five log replicas. Two replicas were paused, killed with the leader among them, paused in turn, or wiped. Each round ended by killing the projection and deleting its folder | All 56,082 answers were right, and each had its record on the other projection |
| Larger flushes | Two bursts, of 9.5 and 11.1 million rows, in transactions of 10,000. A projection was killed six times and paused once. In the second burst, its status showed that flushes were put off, and 117 to 234 entries were unsaved just before each kill | Both projections had the right count and sum. None of 344 scans of a small table missed an acknowledged row |

### Leads

1. **`idle_in_transaction_session_timeout` frees a holder's advisory lock without the fence.** The client's other connections committed 5,266 rows after a rival had the lock. The manual promises no fence here, but it does not name this exception.
2. **Revocation lists are ordered by date before number.** List 1 hid list 2 when list 2 had the earlier date, and the revoked certificate logged in. That needs an authority whose clock went back, or that backdates some lists.
3. **`status` can miss a ring's dropped write.** The witness opens only when a projection or `excuse` asks for it. With no projection running, `dropped_write` was false in eight of eight cases, and `excuse` then refused. The refusal is the safe side.
4. **`pg_monitor` sees parts of some statements that fail.** A no-break space before `5551234` or `$$Jane Roe$$` makes it a name, which is shown. `x'a\'Jane'` shows `Jane` too.
5. **`WITH_LINKS` now has a higher limit for returning (0.9) than for leaving (0.8).** Writers could move to and fro if sharing a thread saves less than expected. The test of a steady load cannot reach that band. This was read, and not seen.

### Changes to existing tests

| Test | As strict as before? |
|---|---|
| `cli/tests/cluster/excuses.rs` | **Slightly looser.** Every excuse that succeeds now has `--accept-torn`, so a needless refusal for a torn write would pass. The checks for lost writes and records, and of each refusal, are unchanged. The change is justified, since a kill can tear a write |
| The simulator's operator | Yes. It gives the excuses that it gave before. It accepts every torn write and still knows which disks are damaged, so the simulator could not find W248 again |
| `check/sql/refusals.rs` | The last commit is stricter: it needs the same attempt, 995 ms in place of 950, and a horizon that another entry set. The allowance for `40003` itself is new since `f52c32dd` |
| `excuses/check.rs` | Stricter. It now reads every committed entry, also in runs without an excuse |
| `upgrade/test_gate.py` | Yes. The assertion is the same, and 0.6.0 now gets as far as the folders |
| `query/rewrites.rs` | Yes, in its assertions. Fifteen forms share the 600 seeds that twelve had. `NewestRows` is exempt, and `newest.rs` requires it over 150 times |
| `client_threads/line.rs` | **Two bounds are looser,** since a turn grew from 6 writers to 24. A reader may run at place 48 in place of 12, and the margin for overdue writers is 8 turns in place of 33. The test of how turns are counted is stricter |
| `client_threads/need.rs` | Yes. The loads follow the new limits, and the comparisons are still exact. See lead 5 |
| Nine scenarios at `version=7` | Their expected output is unchanged. **They cover less:** none of these nine rebuilds now runs at the version that new clusters have |
| `projection/tests/recovery.rs`, `caching/planted.rs` | Yes |
| `sim/tests/sim.rs`, `sim/build.rs` | Yes, for all that they required before. Two new paths of repair and three new planted bugs are left to the store's tests |
| The simulator's later flushes | Yes. They are off only at tiny sizes, which most seeds use. `third-failure` has the default sizes, so `burst_intervals` is 6 there, and seeds 1 to 3 pass and reach their cleanup. No simulated tail borrows memory |
| The allowance for `XX001` in `tests/faults` and `tests/outside` | **Looser in effect.** The code is unchanged, but the allowance ends only at a rebuild. After a repair of one file it lasts for the rest of the run, so a false `XX001` on that projection would pass. It should end at a repair too |

### Not tried

- A real power cut, a full disk while a torn write is noted, and damage with five replicas.
- A holder that is dismissed for an expired token. One try at dismissing a holder by pausing the log for 13 seconds did not end its connection, so that case is untested too.
- Bursts of small transactions, historical queries during a burst, and whether the tail borrowed memory.
- Witnesses at distant sites, and release builds.
- The changed tests were read, and only `third-failure` was run.
