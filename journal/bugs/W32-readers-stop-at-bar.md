# "Who saw it" stopped at the bar's position

**Found by** the `console` tester, a model, in Chromium.

**How it showed.** At an early version of a record with 21 readers, it said "Nobody" (console-4). Moving the bar back on page 2 gave "0 reads" (console-12).

**Cause.** It read the read log at the position shown, and used the bar to keep its pages still.

**Fix.** It reads at the latest position, under today's name. The pages of a role's reads have a position of their own.

**Test.** "who saw a record goes up to now, ..." in `tests/console/console.test.js`.

**Cost.** None.
