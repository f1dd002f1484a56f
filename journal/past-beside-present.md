# The past beside the present, and answers across an upgrade

## Which tables an `AS OF` reaches

One clause governed the whole statement. So `WHERE pharmacist NOT IN (SELECT id FROM licence AS OF POSITION 17)` put the outer table in the past too, and found nothing.

| Option | Why not, or why |
|---|---|
| Read each table at its own position | It needs a catalog and a reader for each table, and gives old text a new meaning. It is a later feature |
| A notice | The answer stays wrong |
| Require a clause on every table | It breaks the manual's own join |
| Refuse unless a clause stands in the table's `FROM` or an enclosing one | Chosen. Every statement that is still answered has its old answer |

A `WITH` query counts where it is used, as a view does. The older refusal of one table both with and without a clause stays, since the new rule alone would answer such a comparison with "no change".
`crates/session/tests/session/reach.rs` runs 3,000 generated statements against a model that reads each table where its text says.

Pairing by place is refused only if a relation's columns have changed since the position. Refusing all crossed names would have broken `INSERT INTO edge SELECT b, a ...`, which PostgreSQL allows.

## `diff()`

There are three ways to compute one: the store's, across a `TRUNCATE`, and by an added key. Each now walks back over writes that left the row as it was.
The first guess was that the store's way covers a table that was created inside the span. The test of twin tables showed that it missed the spaces before a `TRUNCATE`.

A recorded read that picked rows by a diff's `_actor` could be settled wrongly by the corrected answer. So such reads of positions before version 6 have no `position` in `readers()`.

## Editions

Plans are shared and outlive the rise of the version, so the edition is asked of the host at run time. It follows the projection's newest state, not the position read.
A receipt's version says which edition made it. Signers that are on different sides of the rise are asked again, as when the horizon moves.

## A view's shown definition

| Option | Why not, or why |
|---|---|
| Spell `*` out when the view is stored | It does nothing for stored views, or for later renames |
| Print the bound tree | It needs a printer for every expression |
| A subquery with the old names for each changed table | It loses hidden columns, and grouping by a key |
| Respell the stored syntax from what the binder found | Chosen |

Renames and new columns can capture a name in many ways. Instead of a case for each, the result is bound against today's tables and its lineage compared.
If today's names fail that, each changed table gets a list of aliases. Saving the shown text keeps the stored one, or a grant would stop covering the view's past.

## What testing afterwards found

- Pairing knew a column only by its output's name, so `coalesce(quantity, 0)` or a view's alias still swapped two columns. Where the target is laid out as
  the changed table is today, such an output now stands for the column that had its place. Refusing every insert from a changed table would also have refused
  `INSERT INTO licensed SELECT id ...`, the manual's way on.
- `readers()` as of a position before the rise looked for the rise in its own snapshot, and found none. It now asks the edition.
- Saving a shown definition kept the stored text only in the author's time zone. It now does in any, and only a view that depends on its zone closes its past.
- About 12,000 generated diffs, with conditions on keys, indexes and `_position`, all named the right entry.
