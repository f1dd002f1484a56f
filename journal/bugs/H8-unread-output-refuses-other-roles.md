# H8: one role's unread results refused other roles' queries

**Found by** the `memory1` tester, a model. An earlier fix of H8 caused it, and no release has it.

**How it showed.** With three large results of one role unread, another role's `SELECT` of 3 MB got `54000`.

**Cause.** Output is counted when it is too late to refuse it, so one role passed its three quarters and filled the projection's total.

**Fix.** In every pool, a role adds at most its own limit to the total.

**Tests.** `a_roles_unread_output_refuses_only_that_role` in `crates/session/tests/session/holdings.rs`, and the script `unread_output_refuses_other_roles`.

**Cost.** The projection can pass its total by a role's excess, which is the results that were under way when the role reached its limit.
