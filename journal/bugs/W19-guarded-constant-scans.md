# W19: a failing constant in an arm that is never taken turned a lookup into a scan

**Found by** the `past3` tester, a model.

**How it showed.** `id = CASE WHEN $1 = '' THEN 7 ELSE $1::int END` read the whole table.

**Cause.** [A constant that fails](W19-constant-error-by-index.md) kept the terms around it from being folded, and no such term may be a key.

**Fix.** A term whose operands are constants, failing or not, is folded.

**Tests.** The script `guarded_constant_scans`.
