# When a result may leave, and what a repeat is told

## The problem

A projection runs a transaction on its own snapshot, which may be stale, and learns only from the
leader whether it stands. Three things pull against each other:

1. The main job must cost one round trip to the leader, not one to get fresh and one to commit.
2. No client may see a result or an error that was never true.
3. A conflict should not reach a client that has seen nothing yet.

## One rule: the first run may be stale, and every other is fresh

A transaction keeps its statements, arguments and results. The first run uses the local snapshot and
its results are held. If the commit arrives first, the leader's check is the only one. If anything
must leave earlier (the client waits, a statement fails, a statement is long), the transaction gets
one fresh commit point, runs again there, and from then on everything it says is true.

Considered and not built:

- **Confirm the reads before each result leaves** (`Attempts::confirm`). It saves the second run,
  but the snapshot stays stale, so each later statement needs a check of all reads again. A fresh
  snapshot pays once. Running a short statement twice costs microseconds, and a long one goes fresh
  before it starts.
- **A fresh point for every statement inside BEGIN.** It adds a round trip to each, and gives `40001`
  to transactions that only read. psycopg opens a transaction by default, so that would hit the
  simplest scripts. A snapshot from after BEGIN is already strictly serializable.

The price is that the first conflict also waits for a commit point. In return an error found on a
later run is final at once, and there is one loop (`settle`) in place of a case for each kind of failure.

## An error that appears only on a later run

Two clients pipeline `INSERT k; ...; COMMIT`. Both inserts succeed locally; the loser finds the key
when it runs again. By then the replies to its later messages have been written.

- Reporting `40001` at COMMIT is easy, but it is the wrong error, and sends out `INSERT 0 1`.
- Reporting `23505` at COMMIT, like a deferred constraint, still sends out that false result.
- Chosen: the wire layer keeps the input from the first held result on. It cuts the output back,
  writes the error at its own statement, undoes later Parse messages, and reads the client's
  messages a second time. They then get exactly what PostgreSQL would have answered.

Reading again has a trap: after `40003` the pipeline's COMMIT would find a failed transaction and
answer `ROLLBACK`, which says that nothing was written. The session remembers the doubt and repeats it.

A wrong guess: the first test of this sent half a pipeline and expected its results to stay held.
They must not. A client that has sent Sync may be waiting, so results are held only while more of
its messages are already in the buffer.

## Long results inside a transaction

Keeping them would bound every report run through psycopg by memory. So they stream, and a 128-bit
digest of the rows stands for them when the transaction runs again. A result that fits in the first
256 KiB batch is kept as usual, and so can still be replaced. If another statement comes while a
cursor is open, the rest of the cursor is read into memory first, because its query has the
transaction. The digest then covers rows that the client may never fetch: a needless `40001` at worst.

## Request ids store their results

The starting design had a repeat get its results by running again just before the first position,
which keeps results out of the log. It fails three ways, none of which needed a measurement:

- Ids last 30 days, but the horizon can pass that position at any moment. Then there is nothing to run on.
- Identity values are drawn outside the transaction, so `RETURNING id` would differ.
- `now()` would have to be recorded anyway.

So the record has each statement's tag and rows, with `_position` and `_time` left open. A write
without `RETURNING` adds about 25 bytes a statement, by the encoding. The cost is that a query's
rows under an id go into the log. Each statement has its own fingerprint, so a mismatch is refused
at that statement; the fingerprint is keyed because `ALTER ROLE ... PASSWORD` can be one of them.

Expiry compares the record's time with the snapshot's, so it is the same on every projection and
does not depend on deletion. Putting a 30-day bucket in the key would make deletion a range scan,
at the price of three lookups for each request; with a rare full sweep there is one.

A client's own ROLLBACK is not recorded. If it were, a client that gave up for its own reasons and
tried again under the same id would be told of a transaction that never happened.

## Lifting literals

A fast lexer turns literals into parameters. The result is used only if its tree has each where it is known to bind
the same ([W173](bugs/W173-lifted-literal-binds-otherwise.md)), and if it binds and is a write or a lookup. Otherwise the original text is planned,
so errors are always about what the client wrote. Lifting from the syntax tree would be exact, but
parsing is the cost to avoid.

## `now()`

"Same bytes" forces `now()` to be the time of the position read. On an idle cluster that would be
hours old, so a query about the present that mentions the clock asks the leader for an entry when
the last one is over a second old. The test for "mentions" is by words, through views, and errs
toward yes.

## Fine points of sessions

The manual gives the rules. These are their corners, as built for 0.5.0.

`RETURNING _position` and `RETURNING _time` work outside `BEGIN`. They are refused with `0A000`
when the row is wanted before the commit: inside `BEGIN`, or if the client sends Flush and waits,
as psycopg's `executemany(returning=True)` does. If a later statement of the request fails, such a write gives its tag and no rows,
and then that error comes. With a savepoint between them, the write gets `0A000`.

A short query with no clause does not wait for entries that cannot change its answer. So, like a write, it may
report a position that its projection has yet to apply. `SELECT 1` waits until the projection is current.
If the last entry is more than a second old by the log's clock, a query about the present that uses the clock first
has the leader append one. In a write or inside `BEGIN`, `now()` is when the transaction began.

A write's result includes its notices, shown or not, and the tables and columns that its names
and places stood for. So an answered write gets `40001` if one of its tables is replaced or has a column retyped, if its values
would go to other columns, if a column that it uses is renamed, or if a name or `*` would stand for others.

- A cursor, `COPY`, `PREPARE`, `DEALLOCATE` or a long query sends the results before it at once. An error that shows up only on a later run is reported at its own statement.
- A scan's filter includes subqueries that do not depend on the row, and the first join to a small table, up to 256 KiB of values each, but no condition from the first correlated subquery on.
- Any change of schema, such as `GRANT` or `setval`, makes every open write run again. One that has lost in that way, and runs for
  up to 3 s, holds further changes off until it commits. After one loss it does so only if no change is waiting. A longer one needs a gap between them.
- If the horizon passes a transaction's snapshot, it moves to a later one, or gets `YD002` if its results would differ there.
- A statement's error never costs the `SAVEPOINT` that was sent with it, even if the statement cannot be parsed. If one of
  the three commands itself cannot be carried out, the transaction cannot go on. It and all that follow but `ROLLBACK` then get `40001`, or `40000` if a retry would fail too.
  Only where nothing has been answered yet does the first error keep its own code. After any `40001`, `ROLLBACK TO` and `COMMIT` give it again.
- A cancel stops the whole request, at its next statement, during `COPY` data or at its commit, unless the leader has that and has yet to answer.
  It does not stop a cursor or portal that no statement is reading.
- Of two in a deadlock, the second to ask loses its locks at once, and fails in the same way. But a transaction whose client
  has seen no result under its locks just takes them again.
- A transaction that only locks and reads commits an empty entry, to prove that its locks held. It still reports the position read.
- A leader that needs room for locks ends the largest idle holder first.
- `pg_sequence_last_value` counts as a read of a transaction, unless that draws from the sequence and changes no schema.

If a pipelined `BEGIN ... COMMIT` fails to commit, the error stands in place of the first result
that had not been sent. The transaction has failed, and none of its later statements runs. `COMMIT` then fails too, and after `40003`
repeats that error. It answers `ROLLBACK` only after a statement's own error.

Parsed statements and plans count toward none of these. A projection keeps the latest 128 MiB of small ones and as much of large ones, and makes the rest again from their text.
Only a plan of over 2 MiB counts with the texts, once, while queries or cursors outside a transaction run it.
Results that a client has not taken count, beyond 2 MiB, with both its role's cursors and its transactions. What passes the role's limit refuses only that role.

An idle transaction keeps no old versions alive, unless it has a cursor or an `INSERT ... AS OF`, or the horizon has passed it and it has writes, locks or a request id. Past that limit, the role that keeps most loses
its sessions with the oldest, with `54000`.

Entries commit and apply in order, so other writes, and fresh reads, wait while a large one does.

Key lookups and small writes run on the connection's own thread. Every other statement gets a thread
of its own, streams at its client's pace, and can be canceled. It is canceled within about a second
if its client closes the connection, as is a wait for a lock. An index's build then goes on.

A transaction that scanned busy tables catches up before it commits, in passes that each judge what was written during the one before.
If a pass takes longer than the first by the whole wait limit, it fails with `YD003`.

A query whose client stops reading, as with an idle cursor, waits for as long as it has itself run, or 100 ms. Then it reads
up to 16 MiB ahead and gives up its thread. It later runs again on the same snapshot, and skips what was sent. One that calls a
volatile function keeps its thread. A transaction depends only on the batches of rows that its client has begun to read.
Once it has moved to a later snapshot, as for a lock, each further batch is first compared with the rows there. If they differ, it gets `40001`,
or `YD002` if it only reads and the horizon has moved it.
