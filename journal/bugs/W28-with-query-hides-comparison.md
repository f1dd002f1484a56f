# W28: a table was compared with itself through a `WITH` query, or in a receipt

**Found by** the `past2` tester, a model.

**How it showed.** `WITH w AS (SELECT * FROM rx) SELECT * FROM rx EXCEPT SELECT * FROM w AS OF POSITION p` gave no rows.

**Cause.** The clause counted for `w` alone. And `daybook.receipt` never made the check.

**Fix.** A clause on a `WITH` query stands on all that its text names. A new receipt is refused as the statement is. The replay does not make the
check, so a receipt that was signed earlier is still reproduced.

**Tests.** `session/tests/stories/expired_spans.txt`, and the script `with_query_hides_comparison`.

**Cost.** None known.
