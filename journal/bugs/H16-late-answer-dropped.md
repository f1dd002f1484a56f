# H16: the change feed could not get past a large entry

## Found by

The `ledger` tester, a model.

## How it showed

At 200 Mbit/s, a feed over an entry of 60 MB got `YD003` at each try, after moving 347 MB.

## Cause

`ask_log` gave up each question after 100 ms, then 200 ms and so on, and threw late answers away.

## Fix

Every question stays open, and the first answer is taken. No other replica is asked while a long answer is arriving.

## Tests

The scenario `large-answer`, and `availability/feed_stuck_at_large_entry`.

## Cost

None.

## Other ways, and what is left

The time still counts toward the wait limit, which no request may outlast. An entry that the link cannot carry within it needs a longer `daybook.wait_limit`.
