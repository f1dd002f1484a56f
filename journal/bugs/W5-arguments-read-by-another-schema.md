# W5: arguments were read by another schema than the one that ran

## Found by

The `sql`, `past` and `txn` testers, models (sql-1, sql-2, past-1, past-3, txn-1, txn-2).

## How it showed

After an acknowledged `ALTER ... TYPE`, an insert through a projection that lagged saved `'007'` as `'7'`, and 14:30 as midnight. `AS OF POSITION $1 WHERE quantity = $2` with 1.5 found the row with 2. A prepared `DELETE` took the wrong row.

## Cause

Parse inferred the parameters' types from whatever catalog the projection had. Bind parsed the text into those, and the run cast the result to its own plan's types, by assignment. Each step could lose digits. `EXECUTE` did the same, and so did a Describe that came later than its Parse.

## Fix

`session/src/arguments.rs` keeps the arguments as they were given.

- Undeclared text stays text until the plan that runs reads it, with the zone and clock of its Bind.
- A binary value keeps its type. If the plan infers another, the statement is bound again with that type declared. If that does not bind, or if the
  type came from a catalog that may have lagged, the client is told to prepare again.
- A Describe of a statement that was prepared from the local catalog prepares it again from a fresh one.
- `EXECUTE` keeps each expression's own type. It is assigned to `PREPARE`'s type, as in PostgreSQL, only while the plan still wants that type.
- A request's record (version 3) has the types that each step's arguments were read as, and a repeat is read by those. Text such as `now` counts as its word.
  The read log also has the values as they were read.

## Tests

`crates/wire/tests/wire/schema_changes.rs`, and `tests/clients/test_schema_changes.py`, which changes the schema between any two messages of psycopg, asyncpg, JDBC and psqlODBC.

## Cost

A bad text argument fails at Execute and not at Bind. Like a bad literal, it is then a request id's outcome. A call keeps both the text and the value. A record grows by about a byte for each argument. A late Describe waits for the log. Speed was not measured.

## Other ways, and what is left

Hashing the text as it was sent would have needed no stored types, but a retry with `t` for `true`, or in binary, would have got `22023`. Refreshing the statement at Bind was no answer for binary values: the client may have meant the earlier type, so only a refusal is safe.
