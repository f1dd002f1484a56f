# The upgrade made a sound view unreadable, even for the administrator

**Found by** the `second` tester, a model. The mending of S2's stored views caused it, and no release had it.

**How it showed.** A superuser made a view under 0.3.0 and was later dropped or demoted, and the horizon passed. After the upgrade every reader got `42501`.
A member's `GRANT` on a superuser's view did the same.

**Cause.** The upgrade guessed where history had expired. It took a record's oldest retained version for a change of query or owner, judged its
author by the roles at the horizon, and took a missing role for a member.

**Fix.** A view changes its reader only on proof: the change lies after the horizon, and its author was a role without `SUPERUSER` just before that
entry. The second part also spares a view whose author stepped down in the same transaction. Trusting the definition's stamp below the horizon
would not do, since a member's rename leaves one too.

**Test.** `a_view_changes_its_reader_only_if_*` in `crates/cli/tests/cluster/first_release.rs`, on a cluster that 0.3.0 stored.

**Cost.** No view is mended whose change the horizon has passed, though the guess was right for some. Those read as they did in 0.3.0, and need a
review: see `S2-stored-view-borrows-superuser.md`.
