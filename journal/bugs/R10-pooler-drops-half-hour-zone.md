# R10: behind PgBouncer, a client in a half-hour zone was thrown out

**Found by** the `clients` tester, a model (clients-10).

**How it showed.** The server reported the zone as `<+05:30>-05:30`, and refused that name when the pooler set it again.

**Cause.** Daybook could not read a zone's name that it had itself written. The same fault made a view stored in such a zone unreadable (W21).

**Fix.** That of W21, in `35ea0cd`. Nobody aimed at this case: its script was found to pass afterwards, and to fail on 0.3.0.

**Test.** The regression script `pooler_drops_half_hour_zone`.
