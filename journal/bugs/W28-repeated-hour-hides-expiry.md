# W28: the hour that a clock repeats hid an expired span

**Found by** the `scale` tester, a model.

**How it showed.** With the horizon at 01:10 winter time in New York, a question about 01:20 to 01:40 left out a change at 01:30 summer time, with no error.

**Cause.** The check took local time to rise with the position, and tried a bound on the horizon's entry alone.

**Fix.** It takes the furthest value at the horizon and just before each quarter of the three hours before it. A fixed margin would have
refused good questions all year.

**Test.** The script `repeated_hour_hides_expiry`.

**Cost.** None known.
