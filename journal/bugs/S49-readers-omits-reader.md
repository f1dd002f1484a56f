# S49: `readers()` omitted or cleared someone who saw the record

**Found by** the `names` and `access` testers, both models. The swap in the last row came from reading the code.

| How it showed | Cause | Fix | Script in `read_log/` |
|---|---|---|---|
| An upsert from the past met today's rows, unlisted | It was recorded only at the past position, which lacked its target | Such a record no longer stands for what the write learns of its target | `past_insert_hides_reader` |
| `dose = $1::numeric` found 0.3 by the float `0.1 * 3` | The sieve looked through the cast, which rounds | A number clears nobody if a float of that text would be cast or widened to the record's value | `float_cast_hides_reader` |
| Settling `shop = current_schema` gave no row once the schema had gone | The word counted as plain, though it depends on the role and on today's schemas | Such a read has no position | `settling_forgets_current_schema` |
| A refused `COPY "Patient"` was listed for `patient` | Its record lost the quotes | It keeps them, and an old record's name is also matched as it stands | `copy_refusal_loses_quotes` |
| A repeat gave rows under a name that meant another table at its commit | Its names were judged at that position | A repeat of an insert from the past, or of a request that changed the schema, is recorded as unexplained | `repeat_under_old_name_unlisted`, `repeat_after_own_swap_unlisted` |

**Weighed.** The float's type could be taken from the record, but early records have none. Trying the real cast serves them all.

**Cost.** Such a repeat is `possible` for every record of every table. A request's record would need its targets' ids to narrow that. An upsert from the past has two records.

**Records of 0.5.0** have no mark for the first and last rows' cases, so the sieve goes by their form. An insert from the past is judged by every name that the table has had, if it is an upsert or its record has no ids.
A record with no ids, just before a change of the schema, is `possible`. The script is `old_records_omit_readers`.

**An index** that failed on a row at `COMMIT` left only a refusal with no statement. The statement that built it now gets a read's record: `failed_index_hides_reader`.

**The check of the kind** is `random_lookups_list_their_readers`. It found a third form of [S65](S65-quoted-name-hides-reader.md), and nothing wrong with casts.

**Left.** A record from before cluster version 6 does not say whether it followed its transaction's write. One that saw the row and one that did not can have the same bytes, so both stay `possible`. `current_schema` at a past position still skips an empty schema that has since gone, unless the query needs the whole catalog.

**A `FETCH` that failed under 0.5.0** left a refusal with no statement. From cluster version 7, each earlier one whose error can quote a value is `possible` for every record (`old_fetch_error_hides_reader`).
The cost is that 0.5.0's bad arguments, which have the same bytes, are listed too. A query of an earlier position keeps its answer, so no receipt changes.

## In 0.7.0

**The last omission is closed by a refusal.** `readers()` at a position before version 7 gets `0A000`. The other way was to list there as at the present, which changes old answers just as much, and needs the position of a rise that the query's own position has not reached.

**Readers of other tables were listed** (found by a tester, a model, in plain use): every read once its catalog had expired, every feed, and every read after a change of schema in its transaction.
The sieve judged names under a catalog, and used the record's ids only to resolve them. So with no catalog it said `possible`.

The rule is now the other way round, in `read_log/exclusion.rs`: before any read is called `possible`, its ids may rule the table out.

| What could go wrong with bare ids | What guards it |
|---|---|
| A view over the log has only its own id, and its text may have expired | New records have the mark `t` if they used no system table. Without it, each id must be a table, or a view whose text of that day is retained |
| A view that was rolled back leaves its id to the next table | An unmarked read under its own schema counts only tables that were there at its position |
| The table that was read has since given its name to the one that is asked about, and that has expired | It is cleared only if one of the two has been unchanged since, or the text calls it by a name that it still has |
| A feed follows a name, so its table may be an earlier holder | Feeds go by the names in their arguments, against all that the table has had since the feed's start |
| A moved key cascades | An unexplained write counts for its table's children |

**Weighed.** A feed could record each table as it meets it. That is exact, but doubles the records and the waits of every poll. Listing every record without ids for every table was simpler still,
but would list each refusal, and each read from before version 6, for everyone, even while its catalog is there to judge it by.

**Left.** A refusal has no ids, so one that names any table is `possible` for all once its catalog has expired. So is a feed inside a view, at any age.

**Tests.** `a_read_is_listed_for_the_tables_that_it_used_wherever_the_horizon_is` and its neighbour in `crates/session/tests/session/readers.rs`, and `crates/cli/tests/cluster/old_readers.rs`.
