# W25: the feed gave different values as the same

**Found by** the `reports` tester, a model.

**How it showed.** JSON's `null` came as NULL, and a `JSON` column lost a repeated member. A float's `-0` came as `0` too.

**Cause.** A row's document is `JSONB`, which has one form for each of these pairs.

**Fix.** A document with such a value has a member `_exact`, with the value's text.

The finder proposed a new column, and `JSON` as text. The first would shift the columns of stored views and break
`INSERT ... SELECT *`. The second would silently turn `new -> 'doc' ->> 'a'` into NULL.

**Tests.** `session/tests/stories/changes.txt`, and the script `feed_blurs_json`.

**Cost.** A `JSON` value that is not spelt as `JSONB` would spell it is sent twice. A follower that takes every member for a column meets one more.
