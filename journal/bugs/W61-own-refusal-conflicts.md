# W61: a transaction that read its position and handled an error could never commit

**Found by** the `commits` tester, a model, in the fix of W4.

**How it showed.** With `daybook.applied` and a handled `23505` under an id, every try got `40001` on an idle cluster.

**Cause.** The refusal was written to the record's key, which the transaction had read. So it always ran again, at a later position.

**Fix.** Refusals have numbered keys of their own (`request/refusals.rs`). A try depends only on the first free one, which its own refusal moves on.

**Test.** The last case of `crates/session/tests/stories/refusals.txt`.

**Cost.** One more lookup and one more key hash for each request with an id. Not timed.
