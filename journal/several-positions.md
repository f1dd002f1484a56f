# Several positions in one query

[Earlier](past-beside-present.md), a query whose clauses differed was refused. Now it is answered if every table names its own, so no text that had an answer gets another.

## It is a query of its latest position

One view of the store has every retained position. So waiting, pinning, the reported position, the record and the receipt all stay as they are for the latest clause.
A receipt needs no new field: its chain hash covers the earlier entries, and its statement says where they are read.

| Option for the earlier tables | Why not, or why |
|---|---|
| Rewrite to `history()` with conditions | It has the later day's names and types, and no dropped tables or views |
| Run each as a query of its own | A join could use no index of it |
| An environment for each position | A subquery in a scan's condition may be of any other, so they would all refer to each other |
| The scan carries its snapshot | Chosen. Every kind of join and path works unchanged. The plan cannot be shared, or it would hold the store's files |

What the executor or the host works out from the query's position is refused at an earlier one. A view with `now()` is the case that matters:
it would have shown the earlier rows by the later clock, which matches neither day.

## `readers()` and repeats

Both judge a statement by the catalog at its record's position. If two tables swapped names in between, that would clear a reader of the wrong one.
So the record is marked with its earliest position, and its ids alone decide until that schema expires. The text could not tell, since `$1` and `$2` may be equal, and such old records must keep their answers.
A repeat is planned again with all its positions. At first its rows were withheld once the role had lost anything since the position read, which refused even an immediate repeat.

## Tests

`reach.rs` generates where clauses stand. `several_positions.rs` compares 600 queries with the same ones on copies made at each position, across
swapped names, `TRUNCATE`, changed indexes and a replaced view, and under a later policy. It also checks that the plans used each way of reading a table.

A second round, on real processes, found six faults, each with a script in `tests/regressions/scripts/positions`. Two came from enums, which were written apart.
The worst was that the old refusal of two positions had also been catching a clause after a column or a call, which the tokens cannot tell from a table.
