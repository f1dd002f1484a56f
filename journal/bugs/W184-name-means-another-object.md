# W184: a name silently meant another object

**Found by** the `names` and `reports` testers, models.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After `GRANT USAGE`, two projections read different tables at one position | The path goes by today's grants, and a grant did not wait | Whatever can change a path waits for every projection, as `REVOKE` does | `schema/late_grant_reads_other_table` |
| `diff('stock')` gave public's changes once `north` was dropped | It looked only on the path of the position read | It asks the session for the path that `AS OF` has at each end | `schema/diff_misses_departed_schema` |
| A view's `'state'::regtype` followed its reader's path | Only a scalar `regclass` was tied to its object | One function in the binder sees every constant that names an object | `schema/view_regtype_follows_reader` |
| `DROP INDEX north.i, i` dropped `public.i` too | Each name was looked up after the last drop | The list is resolved first | `schema/drop_list_takes_namesake` |

`schema/stored_names_keep_objects` tries each stored name under each change and path.

**Constants.** In a view, a `regtype` follows its type through the map that `regclass` uses, so no format changes. A `regnamespace` keeps its view from binding once the schema has gone, so a rename or a drop is refused.
A new array constant is refused, since the view's shown text could not follow a rename inside it.
A default, a check and a policy have nowhere to keep a tie. A new one with such a constant is refused. An old one still fails at each use, and is not looked up on the writer's path now that writes have names.

**What failed.** The shown definition rewrote every string that had the old name, so `typname = 'state'` beside `'state'::regtype` made it NULL. It now also tries rewriting only the casts.

**Cost.** Those grants, `CREATE SCHEMA` and `DROP SCHEMA` take up to ten seconds while a projection is down.
0.5.0 did not store the author's path for a bare `regtype` or array constant. In its views, such a name still follows the reader's path ([W204](W204-upgrade-changes-views-constants.md)).
