# Queries and schema changes that cost more than their answers

**The problem.** A review of 0.6.0 left scripts for six shapes whose time followed the size of a table, of the log or of the catalog.
Each script compares its shape with a plain spelling of the same question, and allows three times as long.

## Conditions that constants decide

Parameters were folded, but `false OR patient = 77` stayed an `OR`, which no path can use.

The obvious place for the rule is `Expr::fold`. It is wrong there. In a value, `1 / x = 1 OR true` must still fail for a zero, and NULL is not false.
In a condition on rows, an arm that decides overrules another's error, and NULL rejects. So `plan/settled.rs` runs only where a join takes a condition, and leaves alone any arm that follows one with an effect.

For `WHERE false`, an empty list of keys would have served one table. It would not have stopped a join from hashing its other side. The join is now planned as usual, so that its refusals stay, and is put under a limit of no rows.

## A page by `OR`

`day > a OR day = a AND id > b` now gives the loose bound `day >= a`. Requiring the same expression in each arm would have missed the usual form, which has two parameters for `a`.
The bound is the least of the arms' own, so it needs no such test.

## An index of waiting rows

Estimates count versions, so an index that 400,000 rows have passed through looked as large as its table. Subtracting deletes in the estimate would need a count of them for each range in each run, which is a change of format.
The planner now counts the index's live entries, up to 1,000, and only if the best other path costs at least half as much as crossing the dead ones. The store remembers such gaps, so the second count is short.
It counts on the snapshot, and not through the transaction, so that a path which is not chosen causes no conflict.

## The newest rows

Neither the log nor a history can be read backward by position. Three designs were weighed.

| Design | Why not, or why |
|---|---|
| Each system table and the store gain a backward reader | Four readers, and the feed's rows depend on the entry before |
| Windows that grow fourfold, for all | The store reads a run whole, so several windows would each read the same large run |
| **Count back until enough rows pass, then add that bound** | Windows grow fourfold for the log, and are the store's own runs for a history |

The last only adds a condition that the query could have had, so its answer is right whatever the bound is. It reads the newest rows twice. If too few rows pass, it reads everything up to twice.
A tester, a model, measured 3.5 times the CPU of a plain scan where no row passed, on 600,000 versions in twelve stretches. Two guesses were wrong.
A bound of `>` made each stretch read the run before it too, and mending that changed nothing. Nor did counting the rows in no order. A profile shows threads being woken and spinning, so the cost is probably about 4 ms for each stretch. That is not mended.
One actor's newest changes cost what has been written since that actor's last ones. All of an actor's changes still cost the history: an index of stamps by actor was not built.

## Changes of the catalog

With 3,000 tables, in a debug build on a busy machine, `CREATE ROLE` took 7.3 ms of CPU and `CREATE TABLE` 34.5. The review named two walks. A profile found eight, and half of `CREATE TABLE` was the search for free names for its key, index and sequence.
Skipping the walks when no table had changed would have mended only roles. So the catalog now lists relations by kind and tables by their parts (`directory.rs`), and a statement's copy notes what it edits (`edits.rs`).
A debug build checks those notes against a full comparison, in catalogs of up to 200 relations. Roles, schemas and policies are still compared whole when one of their kind changes.

## The newest rows, at ten times the history

This is the projection's CPU time, as the median of nine, in a release build on a crowded machine. It includes the projection's background work. Each entry wrote 100 rows, and the questions came 40 s after the last.

| Question | 2,000 entries, in ms | 20,000 | Ratio |
|---|--:|--:|--:|
| A table's newest ten changes | 38 | 43 | 1.1 |
| The newest ten of an actor who wrote every twentieth entry | 30 | 35 | 1.2 |
| All ten changes of an actor who wrote only at the start | 93 | 671 | 7.2 |
| The log's last ten entries | 0.9 | 2.3 | 2.5 |

Straight after the writes, the ratios were 0.4, 0.4, 7.1 and 2.2. Why the log's end cost more was not traced.

## One table's columns

`information_schema.columns` listed every class, column, type and default, and then kept one table's. Now a system table can declare keys, by which it makes only the rows of one class or type, and a join can run it once for each outer row.

| Option | Verdict |
|---|---|
| Keys, wherever the planner's guesses favour them | Built twice. With 1,500 tables, one table took 1.8 ms of CPU in place of 87, but a whole schema took 288 in place of 83. The planner takes a schema for a few tables |
| The true sizes of the system tables | Not built. `EXPLAIN` would tell any role how many objects there are, and the guess for a schema's share would be as wrong |
| **Keys, only in a join that starts from a table which is itself found by a key** | Chosen. In a debug build, one table takes 1.1 ms and a whole schema 79. Any other join hashes whole listings, as it did |

A subquery that joins two system tables is never run for each outer row, since it might find one by its key and list the other each time. So the view now has `pg_class` inside its subquery.
A list of names, as in `table_name IN ('a', 'b')`, still lists all tables.
