# W6: results were decoded under another description

## Found by

The `edges` and `past` testers, models (edges-2, edges-5, past-2).

## How it showed

JDBC read 60 as 0 at a position after a widening. asyncpg showed the past's values under today's names, and read `'ABCD'` from a prepared `FETCH` as 1094861636.

## Cause

A result was compared with the statement's columns at Parse, which JDBC never sees. Only types were compared. `FETCH`, `EXECUTE` and results from a request's record were not compared at all.

## Fix

Each statement and portal keeps the description that was sent for it, and each call carries what its client expects (`session/src/description.rs`).
Names and types are compared before anything runs. A repeat is described with its first try's columns while that schema is retained, and is refused after that unless it describes its portal.

The design said to keep the description last sent. Instead, a statement that has had two different ones takes no result without its own. A description that was written may
yet be dropped with a held result, and a pooler shares one statement among clients, so the last is not always the one relied on.

## Tests

`crates/wire/tests/wire/schema_changes.rs` and `tests/clients/test_schema_changes.py`.

## Cost

A renamed column now gives `0A000` to a cached statement, as in PostgreSQL. A pipeline that relies on a description that is still held back has its results released first.

## Other ways, and what is left

Noting a description when its plan is made, and not when it is written, would have counted the stale first run of a projection that lags.
