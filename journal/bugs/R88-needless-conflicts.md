# R88: a needless `YD003` or `40001`

**Found by** the `core` tester, a model, and the last by the simulator.

## An insert into a table whose key was added later

**How it showed.** An `INSERT ... SELECT` of 200,000 rows got `YD003` beside one small writer.

**Cause.** Mending runs the statement again on the changed rows, to learn what it wrote for them. Such a table's rows have hidden keys, and each run makes up others. So it was never mended.

**Fix.** That run is made twice. The first gives the primary keys, the transaction's own index entries give their hidden keys, and the second stores its rows under those. Its writes must still equal the transaction's, byte for byte.

**Cost.** One more run over the changed rows in each pass. The shadow does not cover hidden keys.

**Tests.** `transactions/added_key_stops_mending`, and `an_insert_is_mended_under_an_added_key_with_all_of_its_indexes`, which compares with a serial run.

## A statement that was undone

**How it showed.** A large `UPDATE` got `YD003` if a later `DELETE` from another table was undone by `ROLLBACK TO`.

**Cause.** Reads do not say which sweep made them, so undoing one sweep forgot all.

**Fix.** They do say their space. An undone sweep's picks become reads that must hold, unless an earlier sweep went through the same table.

**Tests.** `transactions/undone_write_stops_mending`, and four cases of `a_run_is_mended_only_if_nothing_else_in_it_depends_on_the_changed_rows`.

## A cursor's unfetched rows

**How it showed.** A transaction fetched the first of ten rows and wrote. It got `40001` when another client added an eleventh.

**Cause.** A short result was compared whole.

**Fix.** For a writer, only the rows that were asked for are compared, and the end if it was reached. A fetch of rows that a later run has changed gets `40001` before they leave.
Portals go the same way. A cursor `WITH HOLD` or `FOR UPDATE` still counts whole, since it outlives the commit or has locked every row.

**Tests.** `transactions/unfetched_cursor_rows_conflict`, and `only_the_rows_that_a_writer_has_asked_for_must_stay_the_same`.

## A reader's savepoints (K60)

**How it showed.** `SELECT ...; SAVEPOINT s` got `40001` when the query's wait ran out, though the transaction had only read.

**Cause.** The run had performed a command that the error then skipped, and another run would have had another snapshot. A long result after `SAVEPOINT` lost its run too.

**Fix.** A reader keeps its run, whose savepoints are made again from the commands that were answered. The error is the query's, as in PostgreSQL.
If a transaction's very first savepoint fails, later statements repeat that error in place of `40001`.

**What failed.** With its excuse gone, the simulator's seed 1188446965021227 found a reader that lost its run to the horizon while a `ROLLBACK TO` was held. It keeps that run now, and gets `YD002`.
Seed 1188446965021256 found one whose `COMMIT` was skipped too. It now goes on from its savepoint.

**Not taken.** Making a reader's commands final at once, as the review advised. That needs the results before them to be final too, and a pipeline that goes on to write could then get `40001` for rows that it had not been sent.

**Tests.** The scenario `reader-loses-savepoint`, and `a_reader_goes_on_after_an_error_has_skipped_its_savepoint_commands`.

## A copy into a parent and its child

**How it showed.** The `sqlfix3` tester, a model, found that it was never mended, and so got `YD003` beside one small writer.

**Cause.** The child's lookup met the parent that the same row had inserted. Nothing said which rows had made that lookup, so any might have.

**Fix.** A lookup of a parent that the transaction inserted is noted with its number of children. Mending takes back those of the changed rows. If any is left, the transaction runs again whole.

**Not taken.** Ignoring the lookup where both runs insert the parent. A later statement might do so in the second.

**Tests.** `transactions/parent_and_child_stop_mending`, `a_parent_is_mended_with_its_children_unless_another_row_needs_it`, and a race that is compared with a serial run.
