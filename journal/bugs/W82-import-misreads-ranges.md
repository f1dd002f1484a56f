# W82: `import` saved `7-10 days` as seven years and ten months

**Found by** the `operator3` tester, a model.

**How it showed.** It exited with 0. It also read `<5 days` as five, and .NET's `1.02:03:04` as 1 day 03:32:48.

**Cause.** An interval was handed to SQL's reader, which takes these as PostgreSQL's does.

**Fix.** `import` refuses a mark that SQL passes over, a unit after `N-M`, and a point in a time's hours. The `tools2` tester, a model, then found `30 min - 1 hour` and `1h30`. So a dash must be a sign that touches its number and follows a space, and a last number needs its unit.

**Cost.** None.

**Tests.** The scripts `import_misreads_ranges` and `import_subtracts_range`.
