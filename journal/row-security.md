# Row security

The manual is [docs/row-security.md](../docs/row-security.md) and [docs/roles.md](../docs/roles.md).

## A policy is part of the scan

It could have been a condition beneath a barrier, as for a view. But the planner moves and merges conditions, so every later optimization would have to respect it,
and a barrier makes a write by key a general query. Instead a scan has a test of its own, which runs as the row is loaded. No expression of the reader's is
ever given a hidden row, and indexes work as before.

A policy is bound to today's catalog, whatever position the statement reads. Plans are keyed by the policies that apply rather than by role, so that 3,000 shops
share one. Each execution checks that they still apply. A lookup by key is planned once, and its cells are dependencies of the proposal, as are those
that the policy reads of the row. The leader can still rebase an increment of any other cell.

## What would have told of hidden rows

| Route | Decision |
|---|---|
| The policy itself fails on a row, perhaps for a setting that the reader chose | That row is hidden. Parts that use no row run first, so a missing setting is still an error |
| `EXPLAIN` | No estimates, and no counts for steps. The generated test found that a shortcut for `LIMIT` made those counts depend on hidden rows |
| A receipt whose reader chooses the position of its policies | The server picks the earliest position at which they, and what they looked up, were as they are today |
| A stored repeat | Its rows are withheld if its policies or their lookups have changed, or use the clock. It holds only outputs, so they cannot be judged again |
| `TRUNCATE`, and `CASCADE` to a restrictive policy | They need the table's owner |

`tests/differential/test_hidden_rows.py` gives the same statements to two servers that differ only in other shops' rows. It looks for marked values,
and for any difference in the answers. The second check is the one that found a leak.

## Columns and SET ROLE

A grant on a column goes by its cell, so swapping two names opens nothing in the past.

`SET ROLE` changes what is allowed, and never who is recorded, so a pool's login cannot write under another name. Membership never gave `SUPERUSER`
here. Had `SET ROLE` given it, as in PostgreSQL, an upgrade would have promoted the members of every superuser. Request ids stay with the login, and the
role is part of a request's digest: a retry that forgets its `SET ROLE` is refused, and does not write twice.

## What it cost at `aebe04c`

With 3,000 logins and a policy that looks one up for every row written, the main job keeps 82% of its highest rate. The aim is 80%, and three of six pairs of runs fell just short (78% to 88%).
These are medians and ranges from `scripts/benchmark --rates '25000 300000 300000' --seconds 10 policies`, run three times at `aebe04c` on one machine of 32 cores. Nothing failed or was wrong.

| Writes offered a second | Figure | No policy | Policy |
|---|---|--:|--:|
| 25,000 | Write, median, in ms | 3.28 (3.25 to 3.39) | 3.69 (3.49 to 3.93) |
| | Write, slowest 1% | 7.67 (7.61 to 8.26) | 7.54 (7.53 to 8.2) |
| 300,000 | Acknowledged a second | 130,511 (124,222 to 137,318) | 107,157 (102,963 to 110,649) |
