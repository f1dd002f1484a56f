# H24: readers of an old large entry put off an election

## Found by

The `ledger` tester, a model.

## How it showed

With twelve readers of the feed over an entry of 5 MB, a frozen leader was replaced after 1.6 s, and not 0.2 s.

## Cause

An answer to a query counted as the core's work on a large entry, though another thread sends it on another lane. Each restarted the election timer.

## Fix

Answers no longer count. The script's write took 0.17 s.

## Tests

`answering_a_query_is_not_work_on_a_large_entry` in `crates/log/tests/log/distance.rs`, and `availability/feed_readers_put_off_election`.

## Cost

None.
