# W91: `diff()` was empty across a change of type that shows in every row

**Found by** the `clients4` tester, a model.

**How it showed.** `AS OF` showed 0.1 become 0.10000000149011612.

**Cause.** A change of type rewrites no row.

**Fix.** A diff across `REAL` to `DOUBLE PRECISION` is refused, as one across an added default is. At first every change that spells a value otherwise was, but `the_past_agrees_with_itself` rightly takes 5 and 5.00 for one value.

**Test.** The regression `diff_misses_retype`.

**Cost.** Such a span takes two diffs.
