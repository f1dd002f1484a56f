# S53: a reversed grant, or a mistyped role in a policy, opened rows

**Found by** the `access` tester, a model.

**How it showed.** `GRANT app TO north` was accepted though `app` was a `NOINHERIT` member of `north`, so north's members could take app's other roles. `NOT pg_has_role('Trainees', 'MEMBER')` was true for `trainees`.

**Cause.** The test for a cycle followed only memberships that inherit. `pg_has_role` gave false for an unknown name.

**Fix.** The test follows every membership. An unknown name gives `42704`, as in PostgreSQL. PostgreSQL's predefined roles still give false, since tools ask about them.

**Cost.** A policy that names a role fails once that role is dropped. A cycle that is already stored stays until it is revoked.

**Tests.** `access/noinherit_allows_role_cycle` and `access/policy_passes_unknown_role`.
