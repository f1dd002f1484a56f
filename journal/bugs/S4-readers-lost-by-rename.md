# A rename and a replacement together made `readers()` forget

**Found by** the `audit` tester, a model (audit-5).

**How it showed.** A reader was listed after the table was renamed, or replaced by a copy, but not after both.

**Cause.** Only today's table counted, and one that had today's name.

**Fix.** Names and tables are followed back together (`evidence/src/read_log/kin.rs`). Each earlier table counts until it gave up the name. Following them without regard to time would have
joined all tables that were ever staged under one name.

**Test.** `crates/session/tests/session/shown.rs`, and the script `read_log/readers_lost_by_rename`.

**Cost.** Each call of `readers()` decodes every retained definition.
