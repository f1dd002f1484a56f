# W141: a dump that 0.3.0 began trusted a key that it does not fill

**Found by** the `imports6` tester, a model.

**How it showed.** The rest of a stopped dump's rows were added by SQL to a table with a serial key. After the upgrade the dump added them again, with exit 0.

**Cause.** `check_rest_is_new` had been eased for any table with a primary key. A key that takes its default refuses nothing.

**Fix.** Every row of the dump must give a constant for each of the key's columns (`Rows::fill` in `import/dump/contents.rs`).

**Cost.** A key of empty text, or one with a bracket in an `INSERT`, counts as not given, so such a dump is refused.

**Tests.** The script `old_dump_trusts_unfilled_key`. `old_dump_cannot_finish` shows that a filled key still lets a dump go on.
