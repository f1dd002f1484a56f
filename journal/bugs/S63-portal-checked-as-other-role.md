# S63: a portal was checked as the role of its first fetch

**Found by** the `clients2` tester, a model.

**How it showed.** asyncpg opened a cursor as one role and fetched as another. It got rows that the first had lost, or `42501` though nothing was revoked.

**Cause.** A short result got its permit only when it was set aside, from the session's role and last query at that moment.

**Fix.** Each run of a statement makes its permit before it starts, and the result carries it.

**Test.** `access/portal_checked_as_other_role`.
