# W170: a transaction that made a role and took it committed as another

**Found by** the `names` tester, a model.

**How it showed.** `CREATE ROLE north; SET ROLE north; INSERT ...` committed as `south`, if another connection made `south` first. 16 of 20 rows went to another shop.

**Cause.** `SET ROLE` kept the id that the role had in one run of the transaction. The next run gave that id to `south`.

**Fix.** The settings hold a shared `ActingRole`. If its role has not committed, each later run looks the name up again, at the place of the `SET ROLE`. That reaches every copy of the settings at once:
the statements', the savepoints' and the session's. A query that goes on reading an earlier run keeps that run's id.

**Not taken.** Comparing the role in `Binding` would give `40001` whenever two shops are set up at once, and would leave the session wrong if no statement followed the `SET`.

**Cost.** One allocation for each `SET ROLE`.

**Tests.** `transactions/set_role_becomes_other_role`, and `transactions/new_role_in_later_runs`, which makes the other role before each statement.
The second showed that a held cursor was also checked as the other role.
