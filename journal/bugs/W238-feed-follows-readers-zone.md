# W238: a view of the feed follows its reader's time zone

**Found by** a tester, a model, in 0.6.0.

**How it shows.** A view saved in New York groups `daybook.changes()` by `(new ->> 'seen')::date`. At one position, Tokyo reads other days. So does a view of `daybook.schema_changes()` with an instant as a new column's value.

**Cause.** A view's zone was put on each cast and call, but the host wrote its documents in the statement's zone.

**Fix.** The binder gives such a function the view's zone, and the host writes in it. See [the rule](../time-zones.md).

**Test.** `test_a_view_of_a_system_function_works_in_its_authors_zone`, in `tests/differential`.
