# W239: a shown definition means something else in another time zone

**Found by** a tester, a model, in 0.6.0.

**How it shows.** `seen >= '2024-03-11'` is saved in New York. A session in UTC saves what `pg_get_viewdef` shows, and the view gains a row. Checks, defaults, policies and indexes were shown the same way. A dump had the offsets, but its `seen::date` moved.

**Cause.** The zone was stored beside the text, and only the text was shown. `CREATE OR REPLACE VIEW` even had a case that gave the same text the new zone.

**Fix.** Every place that shows a definition goes through `Portable`, which [spells the zone out](../time-zones.md). That case is gone.

**Test.** `tests/differential/test_zones.py`.
