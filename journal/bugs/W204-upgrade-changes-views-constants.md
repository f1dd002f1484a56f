# W204: W184's fix changed or broke views that 0.5.0 stored

**Found by** the `namefix` tester, a model. No release had it.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A view with `'daybook'::regnamespace` got `3F000`, and stopped pg_dump | The binder had its own list of system schemas, without that one | It uses the catalog's list | `upgrades/own_namespace_breaks_view` |
| After the upgrade, `'state'::regtype` and `'{rx}'::regclass[]` silently meant public's | A bare name with no tie was taken for public's, and 0.5.0 stored no tie for these | A new view records every bare name of a type, public's too. One with no record, and any array, is looked up on the reader's path, as in 0.5.0 | `upgrades/old_view_constant_changes_object` |
| One view that named a renamed schema failed all of `pg_views` | `3F000` was not among the errors of a text that no longer fits | It is, so the stored text is shown | `upgrades/old_view_stops_pg_views` |

**Not taken.** A view's stored path cannot tell what its author meant: it has only the schemas of the view's sources.

**Cost.** `CREATE VIEW` binds its query once more under the default path. No format changes.
Those constants in 0.5.0's views keep W184 until the view is replaced: they follow no rename, and prevent no drop.
