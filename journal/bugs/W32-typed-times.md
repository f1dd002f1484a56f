# Days with a zone, "today", and dates with spaces were misread

**Found by** the `console` tester, a model, in Chromium.

**How it showed.** `2026-03-03 UTC+1` found 2 March, and `... UTC+5:30` searched one minute (console-8). `today` was UTC's, and `05 01 2027` was May (console-9).

**Cause.** The date was cut from the UTC form of the instant. Any colon counted as a clock's. Only a date in one word was tested for two meanings.

**Fix.** The reader finds the clock and the zone first, and judges the numbers that are left, whatever divides them. It returns the day as typed,
reads relative days in the typed zone, and ends a day at that zone's next midnight.

**Test.** The tests of `crates/console/src/times.rs`, `console_guesses_month`, and "a day in a zone ..." in `tests/console/console.test.js`.

**Cost.** None.
