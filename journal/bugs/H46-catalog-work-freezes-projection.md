# H46: work on the catalog froze a projection

**Found by** the `stress` tester, a model. Other roles stood still for 4 to 17 s.

| How it showed | Cause | Fix |
|---|---|---|
| A role in 1,500 groups, after any change of schema | To learn whether it has any privilege, each session walked all its groups for each relation | One walk of the groups. A session first tries the relation that settled it last time |
| `diff()` of one row, after 800 comments | It decoded every past definition on the shared thread, with no check of memory or time | Past definitions are read through one cursor that counts both. A lookup that passes 2 MiB runs again on its own thread |
| The console's list of tables | The same, for every table, with no account | It has a thread and an account. A timeline reads only its own table's past |

Counting alone could have turned answers into `54000`. So a lineage leaves out definitions that changed only a comment, and `schema_changes()` holds two at a time.

**What is left.** A wide table's other past definitions must fit in a statement's memory, and each statement decodes them again.

**Tests.** `limits/many_groups_freeze_projection`, `limits/old_definitions_freeze_projection`, `limits/console_tables_freeze_projection`, `crates/session/tests/old_definitions.rs`.
