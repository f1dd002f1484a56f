# H50: dropped tables' policies filled the catalog for good

**Found by** the `stress` tester, a model.

**How it showed.** After 512 MiB of policies had gone with their tables, a cluster with no table refused `CREATE TABLE` and `CREATE ROLE`. Moving the horizon freed nothing.

**Cause.** Policies outlive their table, to guard its past. Nothing ended them when that past expired.

**Fix.** A statement that would be refused for the catalog's size first discards the policies of tables whose drop the horizon has passed. It needs cluster version 7.

The record stays, without its policies, and its first 512 bytes do not count. Removing it would make the table unguarded, and open `daybook.log` to roles that were under it.
It is marked `has_lapsed`, so that a snapshot from before the drop gets `42501`. With only an empty list, it would see an empty table.

**What is left.** Until the horizon passes the drop, the policies count, and no statement drops them.

**Tests.** `schema/dropped_policies_fill_catalog`, and one in `crates/session/tests/session/holdings.rs`.
