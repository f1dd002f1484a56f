# R123: `import` refused a dump made with `--use-set-session-authorization`

**Found by** a tester, a model, as a lead.

**How it showed.** `55P02` at the first `SET SESSION AUTHORIZATION`, with nothing loaded.

**Cause.** A session cannot change its login, and the line was sent as it stood.

**Fix.** It is run as `SET ROLE`, which gives the same owners. `pg_database_owner`, which owns `public`, is whoever loads the dump.

**A lead that is no bug.** `pg_dump --inserts` writes a float's `-0` with no quotes. That is the integer 0 in SQL, and PostgreSQL 15 stores `0` for it too. A dump with `COPY` keeps the sign.

**Test.** `files/dump_with_session_authorization`.
