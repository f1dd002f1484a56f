# W244: an offset's name hid every row on a projection of 0.6.0

**Found by** a tester, a model, in the fix that [spells out a definition's time zone](../time-zones.md). No release has it.

**How it showed.** In a mixed cluster, a policy made under `SET TIME ZONE 5.5` was shown with `AT TIME ZONE '<+05:30>-05:30'`, and saved again. The old projection then showed no row, with no error.

**Cause.** `AT TIME ZONE` had been taught that name, with no wait for cluster version 8. 0.6.0 fails on it, and a policy that fails hides its row.

**Fix.** It no longer reads that name. An offset is shown as the POSIX zone `'UTC-05:30'`, which every release and PostgreSQL read alike. A gate on the version would have had to find the name in computed values too.

**What failed.** I first showed the bare `'-05:30'`. `make_timestamptz` refuses that, and the generated check of time zones caught it.

**Cost.** As in 0.6.0, `AT TIME ZONE current_setting('TimeZone')` fails with `22023` in a session whose zone is a number.

**Test.** `upgrades/offset_zone_blinds_old_projection`.
