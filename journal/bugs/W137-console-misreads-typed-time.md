# W137: the console misread two typed times

**Found by** the `operator5` tester, a model.

**How it showed.** `14:05.30` was read as 14 minutes past midnight, and `2026-03-03 CET+1` as an hour behind UTC.

**Cause.** The first met SQL's rule for minutes and seconds. POSIX zones were looked for only in words after a time of day.

**Fix.** Both are refused. Every word is tested for a name before a sign, also one joined to the time. A month, `am`, `pm` and a name with `/` are not such zones: the finder's plain test of every word would refuse `Jan-5-2027`.

**Tests.** `time/console_misreads_typed_time`, and those in `times.rs`.
