# W202: ADBC read 60 as 1114636288 beside an ALTER

**Found by** the `connectors` tester, a model.

**How it showed.** About 5% of reads were wrong while an `INT` column was being replaced by a `REAL`, and back.

**Cause.** The driver has a query described, and then runs it inside a binary `COPY`, whose data has no types. Nothing compared the two.

**Fix.** A session keeps the description of its last unnamed statement, if that never ran. A binary `COPY` of the same text must match it, or gets `0A000`.

**Cost.** One hash of such a text.

**Test.** `statements/binary_copy_differs_from_description` sends the driver's messages with no race.
