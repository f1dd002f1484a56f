# S46: after a change of type, `AS OF` showed rows that a policy hides

**Found by** the `access` tester, a model.

**How it showed.** A column went from `int` to `text`, and got the policy `v >= '5'`. At an earlier position the role saw the row with 10. A policy that did not fit the old type gave `42883`.

**Cause.** A policy's text was bound with the column's type at the position read.

**Fix.** It is bound with today's types. The old value is cast through each type that the column has had since, as a stored row is. One that does not convert hides its row, like any failure of a policy.
A plan under a policy now always names the definitions that it was bound with. Otherwise the same policy, dropped and made again around a change of type, would have kept the old plan.

**Dropped tables** have policies but no definition in today's catalog.

| Option | Verdict |
|---|---|
| Store the types with the policy, or at the drop | A new format, and no help for tables that 0.5.0 dropped |
| **Read the last definition from the catalog's own history, as the catalog is loaded** | Chosen. If that has expired, so have the rows |

**Cost.** Loading a whole catalog reads one more record for each dropped table that has row security. A plan of the past under a policy is bound again after any change of schema. Neither was timed.

**Tests.** `access/policy_uses_old_type`, and `a_policy_judges_every_past_in_todays_types` in `crates/session/tests/session/policies.rs`.
