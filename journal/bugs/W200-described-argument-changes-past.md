# W200: a described argument changed an answer about the past

**Found by** the `sqlfix` tester, a model.

**How it showed.** With asyncpg, `qty / $2` at one position went from 1 to 1.5 once `qty` was widened to `NUMERIC`.

**Cause.** Describe gave `$2` today's type, and the past was planned as if the client had declared that.

**Fix.** In a query of the past, an undeclared binary value takes that day's type, if its text goes there and back unchanged. Any other keeps its type, so `n = 1.5` still matches no integer.

[W207](W207-argument-still-changes-past.md) replaced that fix.

**Cost.** Two conversions through text, where the types differ.

**Test.** `statements/described_argument_changes_past`.
