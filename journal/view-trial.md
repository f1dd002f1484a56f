# A view's trial

A *restricted* reader may read a view, but not every row and column of its tables. If a condition of the view failed on a hidden row, her own conditions could reject that [doubtful row](deferred-errors.md).
So the queries that failed spelt it out ([S78](bugs/S78-failed-view-condition-probes-rows.md)). Four patches each left a form open, and `plan/steered.rs` had grown to 204 lines of cases.

## The rule

If a view leaves rows out and one can be in doubt, each statement of a restricted reader runs it whole once, with none of her conditions and no columns.

- If a row is in doubt, the view is one doubtful row of unknown values. Its sure rows are left out too, or `LIMIT` would tell where the bad row stands among them.
- If none is, the statement is planned as any other. No plan decides whether a row is in doubt, so her conditions can meet none.
- A view that draws values cannot be run twice. It gets none of her conditions, and its rows are held until the last is found.

Apart from that, a fence at the top of each view that can fail takes the values out of its errors, for her alone.

## What cannot be hidden

She learns one bit, whether finding the view's rows fails, and that failure's SQLSTATE. To hide it, the view would have to answer without the bad row, which may belong in it: a wrong total with no error.
The bit is for her settings, so a view that compares a column with a setting gives her one for each value. And where a column fails in a row that she may see, she learns that, as she would have learnt its value.

## Options

| Way | Result |
|---|---|
| Hold her conditions above the view | Built for 0.6.0, and undone. A subquery read the view for each outer row: 0.02 s became the time limit |
| The same, and keep the view's rows for the statement | Not built. It needs the rows in memory or on disk, and a hash table for each way of looking them up |
| A trial, and then the usual plan | Taken. It holds no rows, and lookups keep their indexes. `queries/view_read_for_each_row` does 2,000 lookups in 50,000 rows, five ways, and passes its 10 s limits in about 1 s in all, set-up included |
| Hide the doubtful row, as a policy does | A short answer with no error |

A query that scans the view anyway now scans it twice. That was not timed. A view that is named twice has two trials.

## What went wrong on the way

- The first build tried each view of a stack by itself. `queries/view_fails_for_row_it_leaves_out` failed: `SELECT * FROM low WHERE ward = 'a'`, as a view, lost its rows to another ward's bad one.
  What matters is whose conditions they are. An inner view is now tried only if the owner of the view that names it is restricted too, as when the reader wrote it.
- Policies had been exempt since [W232](bugs/W232-policy-on-view-hides-good-rows.md). On 0.6.0, a reader could put a policy on a table of her own, and read the hidden row from which of her rows it hid. The same test of the owner now covers them, and their trial fails the statement before it starts.
- `began <= now()`, on a `timestamp`, counted as a condition that can fail, and so it could, within hours of the type's last value. Such a comparison now answers, as in PostgreSQL.
- A cursor that was opened with a grant on the table quoted a value after the `REVOKE`. An error that keeps its value now counts as relying on that grant.
- Marking a view's top must not stop an outer view from lifting its columns, or stored lineages would change. So `bind/fence.rs` goes through the mark.

## The check

`query/tests/query/hidden_rows.rs` stacks up to four of 25 steps into views, and asks 31 queries of each in six worlds whose hidden rows differ, under false estimates.
Worlds in which the view shows the same must give the same outcomes, to the letter. No error may quote a bad value. Her rows must be the owner's, and she may fail where he does not only if a tried view fails whole.
