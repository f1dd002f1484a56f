# S20: a cursor on `pg_stat_activity` outlived `NOSUPERUSER`

**Found by** an earlier round of testers, models, by reading.

**How it showed.** A role that was no superuser any more could still fetch other roles' statements. So could its repeat of a request.

**Cause.** Rows that leave later are checked against the relations that their query names, and this table needs no privilege.

**Fix.** Such rows are refused if the role was a superuser when they were read, and is none now.

**Test.** `the_sessions_of_others_are_shown_only_while_the_role_is_a_superuser` in `crates/session/tests/session/revocations.rs`.

**Cost.** Once the horizon has passed a later change of roles, only a superuser is given such a repeat's rows.
