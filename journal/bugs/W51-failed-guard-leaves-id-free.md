# W51: a request was refused before its first write, and an earlier try then committed

**Found by** the `drivers` tester, a model.

**How it showed.** A query that checks the stock failed with `22012` in the retry. The stalled first try committed afterwards.

**Cause.** Nothing was recorded until a transaction had reached a write.

**Fix.** Such an error is committed as a refusal, as one in a savepoint is: see W4. A whole record would have used the id up, though the manual keeps it for the next write.
`READ ONLY` transactions record nothing.

**Test.** The last case of `crates/session/tests/stories/refusals.txt`.

**Cost.** A transaction with an id appends an entry when one of its queries fails.
