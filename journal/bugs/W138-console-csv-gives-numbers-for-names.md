# W138: the console's CSV had a number for a table's name

**Found by** the `operator5` tester, a model.

**How it showed.** The page showed a `regclass` as `rx`, and its download had `65536`.

**Cause.** The CSV writer spells values with no catalog. `export` refuses such columns for that reason (W43), and the console did not.

**Fix.** The console spells `regclass`, `regnamespace`, `regproc` and their arrays with the query's own context, as the page does.

**Tests.** `files/console_csv_gives_numbers_for_names`.
