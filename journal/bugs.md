# Bugs found by fault tests

## The log

"Log test" seeds are for `LOG_SEEDS` in `crates/log/tests`; the others are `daybook sim` seeds. A seed
replays only at the commit where it failed.

| Found by | What happened | Cause | Fix |
|---|---|---|---|
| Log test seed 14, on the code of 567ce04 | A follower never caught up | Its "hashes differ" answer was overwritten, in the same step, by the "gap" answers to the appends behind it, so the leader rewound to the wrong place for ever | The first answer of an attempt wins (6aa5345) |
| Scripted: a missing segment | Never repaired under load | The scrub chased the growing end of the log and never began again | A pass has a fixed end (6aa5345) |
| Scripted: a full disk | A client stopped seeing commits | A follower that was sent nothing new kept its feeds alive | It falls silent (6aa5345) |
| Log test seeds 619, 1235, 2441, 2725 at 6aa5345 | A refused proposal committed | A deposed leader had its own uncommitted link at the same position, and judged the proposal too | Only a link that has committed at that leader is honoured (before 0df5658) |
| Seed 2848 just after 6aa5345; also stuck seeds such as 2552 | **The log forked** in a cluster of three | A replaced process drew a new incarnation at once and displaced its replacement, which fell behind and so was an old disk again, unnoticed. One more fault passed the bound | A leader keeps an incarnation that still answers, and a retired one returns only after three seconds alone (before 0df5658) |
| Seeds 1533 and 3532 after that fix | Failover took over 1 s | Delayed appends from a leader already cut off reset the election timers | Only the newest round counts (0df5658) |
| A 35 MB `COPY` on real processes; `experiments/large-entry` | Election after election, then `40003`. With a 60 MB entry, **writes did not resume** while the run lasted | The leader queued every piece of an entry in one step, and a connection's queue drops what passes 32 MiB, so the follower rewound for ever. The test networks have no such bound. Also, work on one entry outlasted the election timeout | Pieces are paced by the follower's answers, and large work is announced ([large-entries.md](large-entries.md)) |

## The projection

Seeds are `daybook sim` seeds on the simulator of that hour. None of these gave a wrong answer.

| Found by | What happened | Cause | Fix |
|---|---|---|---|
| Seed 520, once the bound ran from the healing | A projection 2 entries behind was not current in 1 s | It chose to copy a peer at an assumed 100 MB/s, stopped following the log meanwhile, and never looked at the real speed. Each copy left it far enough behind to start another. | A copy that proves slower than replaying is dropped, and none is tried for 30 s (63b1ee6). Scenario `copy-slower-than-replay`. |
| Scenario `donor-dies` | When its first donor died, a damaged projection **emptied its store and replayed from position 1**, with a good donor in reach | The wait for a donor was counted from before the copy began, so any copy longer than the wait had used it up | The wait starts again when a copy ends (63b1ee6) |
| Scenario `slow-rebuild` | A paused projection gave up a healthy donor | Its own pause counted as the donor's silence | Time away is excused (63b1ee6) |
| Seed 10075 | Not current in 1 s | Patience with a source doubles after each move that brings no entries, to allow for a huge entry. In an idle log that is every move. It then stayed 480 ms with a cut-off replica that plainly said it was behind, twice. | A source that speaks resets the patience (a942357) |
| Seed 15228 | The same, with a source that answered once and was then paused | That fix covered only a source that was behind | Any message resets it (b11dba6) |
| Seed 13706 | No write for over 10 s | Both projections were damaged, and each waited 10 s for the other, to save replaying 45 entries | The wait is the time that the replay would take, from 1 to 10 s (b11dba6) |
| Reading, then a unit test | Every `REVOKE` and `advance_horizon` would take 10 s, until a restart | A projection removed during one roll call stayed in all later ones | It is dropped once nobody waits (a942357) |
| Reading; no seed has shown it | The durable position could fall, and the projection stop serving | A donor rolled back between its answer and its manifest would be installed although it was behind | Such a manifest is refused (63b1ee6) |

## Liveness, in 100,000 fresh seeds at 018cc8c

Eleven seeds missed a bound after healing. None gave a wrong answer. Causes were read from the traces at that commit.

| Seeds | Cause | Fix |
|---|---|---|
| 90013862 | A file was recorded as damaged, but read back sound when a copy checked it. It was kept, and so was the record, so the projection rebuilt 328 times and never stayed in service. | A file that passes that check loses its record |
| 90010829, 90039427, 90094416, 90048231 | The source was cut off from the leader. A copy began before the 120 ms of patience with it ran out, and each copy started the patience again. | No copy for speed begins while the source has nothing more |
| 90077711 | A replica with a hole, needed for the election, had backed off to asking every 2 s while its peer was cut off | A poll cuts that wait to the shortest |
| 90054216 | A split vote after several leaderless terms waited out a back-off of 0.8 to 1.6 s that is meant for slow disks | A candidate that has every answer tries again within a few heartbeats |
| 90080715 | A damaged projection copied for 6 s from a donor that knew one of the lent files to be damaged, and then began again. | Such a donor refuses at once. The seed still failed, because many damaged projections shared donors limited to 100 kB/s: see the next section. |
| 91003488, after the fixes above | A projection stayed for ever with a source that could not read the next entries, was cut off from the peers that could repair it, and kept sending heartbeats | A feed whose read fails goes silent, so the projection moves |
| 90050427; 91002657 looks the same | **The log waits for ever.** Three replicas, none confirmed, so all are needed. One has a hole over 13 and 14, and knows that 13 committed. The others hold 13 without knowing that, and lack 14, so they send nothing; and a hole is never given up below the commit point. | See the next section |
| 90062687; 91000475 after these fixes | An append from the lost leader, delayed 0.4 s past the healing, made a needed voter refuse polls for 412 ms more. In the first, a split vote followed. The old leader had committed just after the healing, so the bound ran from then. | See the next section |
| 91004813 | Not current in 1.02 s: no leader yet. It fails at 018cc8c too. | Not traced |
| 90039362 | The quorum needed a displaced replica, which takes 3 s. One entry committed at the healing, and the simulator allows those 3 s only before the first commit. | See the next section |

## Liveness, in 100,000 fresh seeds at 950fea9

Four seeds missed a bound. Each scenario was written first and seen to fail. The choices are in [elections.md](elections.md).

| Seeds | Cause | Fix | Scenario: before, limit |
|---|---|---|---|
| 92096831, like 90050427 | **The log waited for ever** on a hole over 110 to 116. Part had committed, and no peer knew it or had entry 116. | The hole is dropped if a peer's log reaches the commit point. The replica starts unconfirmed. | `unprovable-hole`: never, 1 s |
| 92027285 | After six leaderless terms, a candidate died. Its voters waited out a back-off of 1.6 to 3.2 s. | No back-off. A replica refuses polls until its vote is on disk. | `lost-candidates`: 1.7 to 2.5 s, 0.4 s |
| 92016433, like 90062687 | A restarted follower took a lost leader's old append for a sign of life, and refused polls for 412 ms | Appends carry the leader's clock, and polls pass it on | `late-append`: 559 ms, 250 ms; `late-append-after-restart`: 428 ms, 300 ms |
| 92095585, like 90039362 | The quorum needed a displaced replica, which took 3 s. Then four replicas, having made way for one poll, all polled in the same millisecond. | 200 ms while there is no quorum. Those that make way line up again. | `displaced`: `40003`, 0.8 s |
| 90080715 | A damaged projection never gave up a slow copy | It replays once the copy has taken, and will still take, longer than that | `slow-donors`: over 120 s, 4 s |
| A test of the log, on the first of these fixes | Replicas that kept making way for each other never finished a poll, so status did not say why there was no leader. By the same rule, a replica that alone could win might never have polled. | A poll that ends early keeps its answers, and only the first rival in each round gets a long wait | `star` |

## Fuzzing

Seeds are for `DAYBOOK_FUZZ_SEED`. Each needs a member that sends something wrong but well formed.

| Found by | What happened | Cause | Fix |
|---|---|---|---|
| Requests to the log, seed 61 | **Every projection stopped for good**, and a rebuild or a restore past that entry would have too | The leader committed a write to the store's reserved key space. Only the store refused it, after the commit. A horizon of the wrong length would have done the same. | `Body::decode` refuses both, so the leader answers `Malformed` |
| Messages between replicas, seed 23 | The next election overflowed | A term near 2^64 was believed and saved, and terms never fall | A jump of more than 2^32 is ignored (1d0823f) |
| Manifests, seed 4565 | A sum overflowed in opening the store | Impossible counts under a good checksum | The figures are checked (1d0823f) |

## The independent check, on real processes

| What happened | Cause | Fix |
|---|---|---|
| A lone statement got `40001` under packet loss and slow disks, though its client had seen no result (142 times on separate machines) | Running out of time between conflicts was reported as a conflict | It is `YD003` |
| A wiped projection took 4.58 s to replay what its reported rate promised in 3.46 s (1 of 2,352 catch-ups) | The rate counted only time spent applying, not waiting for a busy source | Waits count while the source has more |

## Sessions and retries

| What happened | Cause | Why the tests missed it |
|---|---|---|
| A correct retry got `22023`, with advice that wrote twice | The fingerprint hashed the text after literals were lifted, which depends on the protocol and on today's schema | Every test sent both tries in the same way, to an unchanged schema. They now cross five ways with four schemas |
| `42704` for a transaction that had committed | Errors after the commit were sorted by SQLSTATE class | Builds were tested alone, never after another statement or beside a `DROP`. The build now says whether it was undone |
| A refusal came after twice the wait limit | Each layer started its own budget from the setting | The simulator checks the limit below SQL, where there is one budget |
| A cursor showed a rolled-back row; a portal's insert committed in the next transaction; `READ ONLY` could be lifted in four ways | Portals ended only at ReadyForQuery, and the mode was an ordinary setting | The comparison with PostgreSQL sent single statements through libpq, which cannot name a portal. It now sends random protocol messages. 0.2.0 fails every seed |
| An old password logged in on a projection that was cut off, or during a slow exchange | A failed fresh read was ignored, because statements check the role again. They do not check the password | No test logged in during a fault |
| The manual's examples crossed over behind a pooler | They used session settings, and a `SHOW` after the commit | Each was tested on a connection of its own |

## Locks and turns

| What happened | Cause | Why the tests missed it |
|---|---|---|
| A panic in `format` or `std`, under the desk's lock, did not stop the process | The hook judged by the panic's file. It now also asks whether the thread holds a shared lock | No test had a node panic. One now does, in a child process |
| One long `INSERT ... SELECT` stopped every writer of the table | A turn lasted twice its run's time, whatever that was | Statements take no time in the simulator, and the SQL tests' tables were small. They now sleep |
| At a round trip of 50 ms, a reader of a busy row never committed | A turn lasted 100 ms, and needs 2.5 round trips | The simulator passes any refusal that comes after the wait limit, and its links were fast |

## Schema changes in the past

Found by a random script of writes and `ALTER TABLE`s, some in one transaction, that compared `diff()` and the feed with
the tables as they had been read at the time. `AS OF` and `history()` agreed throughout. [leaks.md](leaks.md) has what
the same reading found about privileges.

| What happened | Cause | Fix |
|---|---|---|
| `diff()` gave an update for a row whose values had not changed | It compared stored bytes, and a row written after a column is added, dropped or converted has others | It compares values when the shapes differ |
| The feed showed a deleted row's integer 300 as 3158067 | A delete carries the row in the schema that its transaction has by then, here text. The feed read it with the schema before the entry | Old rows come from the store |
| The feed failed for good at one position, and called the store damaged | One entry converted a column, updated a row and dropped the table, so no position had a schema for that row | No position has the row either, so it is left out |

## Evidence and the console

| What happened | Why the tests missed it | The check now |
|---|---|---|
| A false root was signed | Every flipped bit was in a file, where a checksum or a parent tile caught it. The tree was outside the simulator, and no test compared two replicas' roots | The simulator spoils hashes under good checksums, and checks each signature and proof against RFC 6962 |
| A typed time meant another | The one test typed back what the page had shown. SQL's rules agree with PostgreSQL's, and differ from people's | A table of what people type, and a browser test without Enter |
| A timeline lost a change | No test altered a table. The page compared neighbouring rows of one `history()`, which has today's columns | A browser test across drop, add and rename |
| "All is well" outlived its source | Nodes were killed, which fails a request at once, and never paused | The serving projection is paused |
| The Cluster page outlived its role | Only a page that opens a session was tried after a change of password | The role is dropped under that page |
| S3 redirects were followed | The real test server never redirects, and the library's default was assumed | Two mock servers on loopback |

## Records of reads

| What happened | Cause | Why the tests missed it |
|---|---|---|
| A power cut lost the last 0.2 s of records | The spool was a mapped file that was never synced | It was documented, so no test asked. The spool also went round the `Disk` trait, so no simulated disk could cut its power. It now goes through it |

## Times that a driver cuts short

| What happened | Cause | Why the tests missed it | Fix |
|---|---|---|---|
| With node-postgres, `AS OF TIME` of a version's own `_time` gave the version before | JavaScript keeps milliseconds, and entries had microseconds | Every test handed times back as text, or through a driver with microseconds | Whole milliseconds: [entry-times.md](entry-times.md) |
## Files

| What happened | Cause | Why the tests missed it |
|---|---|---|
| Five tab-separated lines loaded as three rows | Quotes always enclosed a field | Every test file was a CSV file with its separator changed, so its writer always quoted |
| Three codes became one number; `5.92E+10` became a drug's code | A value was checked against its column, never against its neighbours or its own precision | The tests asked whether each value survived alone |
| PostgreSQL stopped at `\.`, and read `\N` as text | The export was written for our own import | No other reader had been given an export. `COPY` now is |

## "All is well" on unchecked grounds

| What happened | Cause | Why the tests missed it |
|---|---|---|
| `status` saw nothing wrong after running replicas' markers were deleted | `keeps_marker` was decided once, at start. Writes to the deleted file still succeed | Tests lost markers only while nodes were stopped. It now checks that the file is the one that was opened |
| It said "All is well" beside "rows agree up to 1421", at 78 million entries | The words meant only that no rule had fired | The tests checked each rule, and never what silence claims. The sentence now states its grounds |
| A replica that ran, but heard no quorum or was far behind, was `serving` with no advice | Only closed connections were reported | No test asked `status` about a fault that leaves connections open |

## A reader's zone in a view

| What happened | Cause | Why the tests missed it |
|---|---|---|
| A role with only a view of February set `TimeZone` and saw rows of January | The view is stored as text, and was bound in the reader's settings | No test read a view in another zone than its creator's |
| After the first fix, `at::date BETWEEN ...` and `extract(month FROM at) = 2` still leaked | That fix pinned constants, as PostgreSQL does. Casts and calls still took the session's zone | Its test was the reported query. An independent check tried others of the kind. Each cast, call, aggregate and frame in a view now carries the zone |

## The past through today's schema

In this section and the next, the causes and the gaps in the tests were worked out afterwards, from the fixes (`5579aef`, `cc49d32`).

| What happened | Cause | Why the tests missed it |
|---|---|---|
| `diff()` and the feed gave changes that never happened, across a table that was dropped and made again or swapped | They read only the table that has the name today | The random script altered tables, but never replaced one |
| A `diff()` lost its update once the column was dropped; `history()` showed a default that a row never had | Old rows were decoded with today's columns | The script never asked an old question again after a later change. It now checks every span against `AS OF` as it was answered then |
| A span of `history()` below the horizon gave no rows; an open transaction still saw expired versions | Only `AS OF` and `diff()`'s ends were checked, against the snapshot's own horizon | Tests of the horizon asked for whole histories, in new statements |
| Below the horizon, `history()` showed NULL for a default that was added in the entry that wrote the row | There, only a row's own cells tell whether it had the column, and it was written before the `ALTER` | One seed in twelve shows it, and the twelve fixed seeds did not. Such rows are now widened. For those that 0.2.0 wrote, `history()` asks the log whether the row's entry added the column. No test had stored data with that shape; one now does |

## Other values than PostgreSQL's

| What happened | Cause | Why the tests missed it |
|---|---|---|
| `to_timestamp` and `to_date` misread quoted text and separators in a template | Their rules for skipping input were not PostgreSQL's | The comparison with PostgreSQL had no such templates |
| `DISTINCT ON` dropped rows of a set-returning function | It ran after the function, where PostgreSQL runs it before | No compared query had both |
| `interval(0)`, `'\101'::"char"` and `\s` beyond ASCII gave other values | Each spelling was accepted, and a part of its meaning ignored | None was among the compared values. They are now |

## Serving with a durable position of zero

The fault runner's short form failed its `monotonic` rule once, at 5103fb5. A projection found damage, emptied its store, replayed 4,797 entries
and served again, all between two samples 50 ms apart. It then reported a durable position of 0 while `serving`. No answer was wrong.
The rule allows one fall after damage, but only while `recovering`, and earlier runs had always caught it in that state.

Letting the rule accept any state would have been looser. Now a repaired projection flushes as soon as it has replayed to its old durable
position, and serves only after that (4f6ff38).

That still rested on a loosened rule: 0.2.0's allowed no fall once the fault had healed. A projection now reports no durable position while it
mends (ac6429e), and the rule allows none on a disk that was kept.

## An entry dated before its request

A leader that woke from a pause dated one entry 376 ms early, so `AS OF TIME` showed it too soon. It took late replies for slow clocks.
The simulator checked entry times only against clocks that jump, and no outside rule compared them with when a request was sent. Both do now.
[entry-times.md](entry-times.md#a-late-reply-made-a-right-clock-look-fast) has the fix.
