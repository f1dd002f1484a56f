# A receipt signed another answer than the page showed

**Found by** the `console` tester, a model, in Chromium.

**How it showed.** For a role with its own `TimeZone`, the page had one row and the receipt none (console-5).

**Cause.** A receipt is worked out in UTC, and the page ran in the role's zone.

**Fix.** Every query of the console runs in UTC. That also makes a link give each role the same answer, as the manual promises.
Putting the zone in the receipt would have changed its format, and left links wrong.

**Test.** "a page, its CSV and its receipt agree, ..." in `tests/console/console.test.js`.

**Cost.** Such a role now sees times in UTC.
