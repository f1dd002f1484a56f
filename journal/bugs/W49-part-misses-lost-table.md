# W49: a part of a backlog silently dropped a table

**Found by** the `guard2` tester, a model.

**How it showed.** `SELECT` was revoked before the second of three parts and granted again after it. That part lacked the table's rows, with no error.

**Cause.** Only the grants at a part's start were compared with today's, but a backlog is answered under later ones.

**Fix.** A session remembers where its last part ended and which tables it could show. A part that starts there is refused if the role has since lost one,
or gained one that had rows. This memory can only add a refusal.

**Tests.** The scripts `part_misses_lost_table` and `new_follower_gap`.

**Replaced.** That memory left gaps, and [a rule that needs none](W49-gap-by-shape-or-connection.md) took its place.
