# Schemas

Four of six real dumps failed first on a schema. Names were flat, and 28 lookups in six crates each tested for `public`.
Now `catalog/src/names.rs` resolves every name, and `decision.rs` decides every use of a relation. Nothing here was timed; the choices rest on the reasons given.

## A definition holds its schema's name, and its grants hold the schema's id

With only an id, a rename would write one record. But the feed, `diff()`, `readers()` and `REVOKE` all ask which table had a name at some position, from the history of
definitions alone. Each would have had to merge a second history. So a rename rewrites its schema's definitions, and those readers see an ordinary rename.

## Which schema guards the past

By the schema of the position read, moving a table to a closed schema would leave all its past open. So it is today's, or the one it was dropped in, as with grants.
That is why a dropped schema keeps its record. The random comparison with PostgreSQL stopped on just this: a grant on a dropped schema succeeds here.

## `public` has no record until it needs one

An upgrade entry could have written it. Without one, old positions, old receipts and version 5 need no second reading, and a cluster with no schema records skips the test of `USAGE`.

## Plans

A plan depends on the path in effect, not on the role. `"$user"` drops out unless such a schema exists, so 3,000 roles still share one plan.
The first version kept 16 plans a statement over all paths, which more than 16 shops with their own schemas would have evicted in turn. It is now 16 a path, within the same memory limit.

## Records of reads

`readers()` judges a statement's text, and the same text now reads other tables. The ids go at the end of the record's last text, its types.
A new field would have needed a new batch version in the spool, the witnesses and the archive. A flag in the kind's byte would not do, since voiding a record overwrites that byte.
A batch keeps each text once, so a record is no longer. A word that merely equals a view's name no longer makes a reader possible.

Refusals have no ids, and nor do the late records of a repeated or rebased write. They count for every table of that name, which can only list too many.

## Repeats

A repeat's privileges are judged by planning it again. Under today's path, a role that had lost `USAGE` would be judged on the next table of that name, and be given the stored rows.
So that plan uses the first try's grants for its path.
