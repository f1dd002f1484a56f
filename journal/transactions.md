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

A fast lexer turns literals into parameters only where that cannot change the meaning, and the
result is used only if it binds and is a write or a lookup. Otherwise the original text is planned,
so errors are always about what the client wrote. Lifting from the syntax tree would be exact, but
parsing is the cost to avoid.

## `now()`

"Same bytes" forces `now()` to be the time of the position read. On an idle cluster that would be
hours old, so a query about the present that mentions the clock asks the leader for an entry when
the last one is over a second old. The test for "mentions" is by words, through views, and errs
toward yes.
