# W240: a check follows each writer's time zone

**Found by** a tester, a model, in 0.6.0.

**How it shows.** `CHECK (seen::date <= due)` is made in Tokyo. A writer in UTC saves a row that breaks it there, and the author can then update none of that row's columns. PostgreSQL does the same, but the manual promised the author's zone.

**Cause.** Only a check's constants were read in its stored zone.

**Fix.** A check with the reading `sixth`, stored from cluster version 8, works in that zone throughout. An older one stays as it is, since its rows may break it in any one zone. See [the rule](../time-zones.md).

**Tests.** `tests/differential/test_zones.py`, and `old_definitions` in `cli`.
