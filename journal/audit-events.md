# Audit events: a stream for a log system, with nothing new stored

## The problem

A tester, a model, tried 0.6.0 as a compliance officer would. "Who made this role a superuser?" had no answer but the raw bytes of `daybook.log`.
Nor could a log system follow the trail. `daybook.reads` is ordered by time, so `WHERE entry > p` unpacked every record, at 1 s for 400,000, and each poll hurried the batches.
Its rows also hold what people searched for, which a security team's log system must not get.

## What was chosen

**Events are worked out from the entries.** Storing one beside each change would add a format and bytes for ever. It would say nothing about the log before the upgrade, and could disagree with the entry beside it.
The price is that an event says what a transaction did, and not which statement did it. `TRUNCATE` of a small table is only deletes, and a role that is made and dropped before the commit leaves nothing.

**An entry's events depend only on that entry and the state just before it.** That is what makes `(position, n)` an id. It ruled out two things that seemed natural:

- Naming a read's tables by the catalog that it ran under. That catalog can expire while the batch is retained, so the answer would change with the horizon. The names are those at the batch's entry, and the ids are given too.
- Leaving out the rows that a role may not see. Then `n` would have holes, and a hole could not be told from a loss.

**The walk keeps its own catalog,** and applies each entry's records to it. The shared cache holds 16 whole catalogs, so asking it twice for each change would have pushed out those that sessions use. I did not measure that way.
The entry's keys also say which objects to compare, so a change costs what it touches: 1,000 entries of DDL took 44 to 60 ms among 1,000 tables, and 41 to 56 ms among 2,000.

**What is shown is a list, and the rest is withheld.** Comparing the stored JSON and removing the known secrets would be shorter, but each new field would leak until someone noticed.
So each definition is taken apart field by field, and a new field does not compile until it is given a rule. Going through the fields found values where I had not expected them:

| Field | Why it may be a patient's |
|---|---|
| A sequence's start | `setval` is usually given the highest id in the table |
| A role's settings | `app.patient = '77'` is a common way to feed a policy |
| A hold's name | The manual suggests holds for a case. The position that placed it stands for it |
| An enum's labels, and the cell that old rows get for a new column | They are values |
| The tables that a refused statement names | A name that does not exist is whatever was typed |

Reasons are left out altogether. They may tell of any table, and no single grant covers them.

**The hidden columns refuse, and do not go NULL.** With NULL, `WHERE _statement LIKE '%Smith%'` would tell a role without the privilege that nobody had searched.
So the planner now tells a virtual table which columns are used. That also spares building `detail` where nobody looks at it.

**The hash is an argument.** My first plan checked the cursor's hash once for each connection, as the change feed's manual advises. But behind a pooler one connection can outlast a restore.
`daybook.events(position, hash)` checks it in the same snapshot as the rows, and keeps a poll to one statement.

**The follower polls at a fixed rate.** Each poll is a read, so one that asked again whenever it had found something would find its own last poll for ever.
An idle follower made 59 events in 60 s. They were in 11 entries, of 14 that the log gained, so its queries did not hurry the batches.

**Written is not safe.** Lines in a pipe go with its reader, so the cursor passes them only once the pipe's count of unread bytes says that they were taken.
And half a line from a killed follower would be joined to the first line of the next run, which is an event that may never come again. Writes to a pipe are therefore whole lines within `PIPE_BUF`, and a file's cut line is ended at the start.

## Speed

One log replica and one projection ran on loopback, from a build with debug assertions. The machine's 32 cores had a load of 55 to 70 from other work, so the processor times are the steadier figures.
`pgbench` made the logs, with updates and lookups by key. The large one has 2,000,000 updates and then 1,000,000 lookups. Each range is of three to five runs.

| Query | 2,135 entries, 2,376 events | 2,003,010 entries, 1,003,600 events | The servers' processor time, on the large log |
|---|--:|--:|--:|
| From the present | 2 to 5 ms | 2 to 5 ms | Under 0.02 s |
| `ORDER BY position, n LIMIT 10`, from the start | 14 to 22 ms | 36 to 78 ms | 0.03 to 0.08 s |
| The same from the middle | 6 to 12 ms | 1.4 to 2.0 s | 1.4 to 1.8 s |
| `count(*)` of the last 1,000 entries | 7 to 22 ms | 0.8 to 1.0 s, for 1,000,418 events | 0.8 to 0.9 s |
| `count(*)` of all | 19 to 25 ms | 4.3 to 4.8 s | 4.3 to 4.5 s |
| `count(detail)` of all | 16 to 29 ms | 4.8 to 5.6 s | 4.3 to 5.1 s |
| For comparison, `count(*)` of `daybook.log` | 12 to 19 ms | 5.1 to 6.8 s | 3.7 to 4.1 s |
| `audit follow --once` of all, to `/dev/null` | 0.14 to 0.27 s | 9.1 to 11.5 s | 11.5 to 12.1 s, and 2.6 s of its own |

So an entry with no event costs about 1.7 µs, which is the cost of fetching and hashing it, and a read's event about 0.8 µs.
From the middle of the large log, a million updates lie before the tenth event, and a `LIMIT` cannot skip those. That is why the follower asks for 100,000 entries at a time: its cursor moves even where there is no event.
The projection's resident memory was 540 MB before those queries and 495 MB after. A `statement_timeout` of 100 ms ended a query that gave no row after 127 ms.

One follower thus keeps up with about 100,000 events a second. I did not measure it on a release build, or beside the main job.

## How it is checked

| Test | What it does |
|---|---|
| `crates/session/tests/session/events` | Draws 1,200 statements, and compares their events with a model's, on two projections, from many starts and horizons. Every value in them is a mark that no visible column may show |
| `tests/regressions/scripts/read_log/events_reach_syslog.py` | Feeds rsyslog under load, while projections, the leader and the follower are killed, and a projection is frozen. One run had 16,719 events, with 652 repeats and none missing |
| `tests/regressions/scripts/read_log/follower_keeps_its_place.py` | Gives the follower failing outputs, bad cursors, a moved horizon and a restore |

No test asserts that a poll leaves the batches waiting, because on a busy machine slow witnesses hurry them too.
