# What real schemas have

**Problem.** Of six real schemas, four needed partial or expression indexes, three enums and two domains. OpenLMIS's dump stopped at three partial unique indexes.
The options below were weighed by reading the code. Only the chosen ones were built, and nothing was timed.

## Formulas

| Question | Options | Chosen |
|---|---|---|
| Where an expression's value lives | A hidden column, which needs every row rewritten; only in the entry | The entry. So such an index serves live rows only, at any position: an expression may fail on a version that is gone |
| How the leader's rebase stays right | A new kind of step; expect the cells | Expect them. An index's `columns` lists all that it reads, so the analysis needed no change for indexes, and one line for generated columns |
| Code that takes an index to have every row | Audit each use; hide the new kind from the old accessors | Hide it. Foreign keys, grouping and `history()` never see one |
| Adding a generated column to rows | Rewrite them; compute on reading; refuse | Refuse. The first forges `_actor`, and the second puts SQL in every decoder of rows |
| What is immutable | Our own marks; PostgreSQL's | Both. `concat` is fixed here, but a dump with it in an index would not restore |

**An error is an answer.** Projections have different estimates, so they choose different plans. `1 / x > 0 AND a + b = 5` fails in a scan, and would not through an index on `a + b`.
So a condition may use an index only if none before it can fail. The index's own expressions count as safe, since every live row has been through them.
A test puts random mixes of such conditions to a table and to its twin without indexes.

## Types

`Type` is a small copied value, and rows are decoded in many places that have no catalog.

| An enum's value is | Order | `ADD VALUE ... BEFORE` | Needs the catalog |
|---|---|---|---|
| Its text | Wrong in keys and indexes | Free | For each comparison |
| A number | Right | Needs gaps | For all output |
| A pointer into definitions that are kept for ever | Right | Rewrites each table's definition | Never, but memory only grows |
| **A rank and its text** | Right | Needs gaps: 2^40 | Only for input |

It costs up to nine bytes more than text, and rules out `RENAME VALUE`, which would change rows without a version anyway. Parameters and `COPY` fields stay text until the plan's own cast, so the wire,
the records of requests and of reads, and the import tool needed almost nothing.

A domain is no type to the executor. Its rules become checks of each column, which gave rebasing and validation beside writes for nothing. Casts to one are refused.
Stored text gives each type's schema, so no path can change its meaning. The price is that such a type cannot be renamed.

## What the tests found

- A cascade left a generated column stale. The comparison with PostgreSQL showed it.
- `readers()` missed an `UPDATE` that moved a generated primary key, since the statement names neither the column nor its new value.
- SQLAlchemy reflected an expression as `''`. `generate_subscripts` counted an `int2vector` from 1, which no plain index had shown.
- We guessed that a fifth of random updates would still be rebased with formulas over seven of nine columns. It was 419 of 3,000, so that test runs twice as many.
- Counting from 0 then moved JDBC's `KEY_SEQ`, which is built on the same function, and the rows of 0.4.0's views. It is now part of a fourth reading.
- "Stored text names a type, so the type cannot change" missed text that outlives its use: a dropped table's policy, and a view's earlier query. Both took up a later type of that name, and showed hidden rows.
  Refusing the drop would have kept a type for ever. So a policy stores the ids of its types, and a view's digest has them.

MIMIC-IV, OMOP 5.4 and OpenLMIS's stock schema, with made-up rows, load unchanged and come back with the same definitions and rows.
