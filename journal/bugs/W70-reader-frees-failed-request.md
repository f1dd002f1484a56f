# W70: other work that began with a failed request's lookup freed it

**Found by** the `retries3` tester, a model. The fix of W68 had caused it.

**How it showed.** A `READ ONLY` transaction read an old snapshot and got `40001` at its commit. The request's next try was saved.

**Cause.** Any transaction under the id followed the failed try, and its commit took the refusals back.

**Fix.** A read-only transaction follows nothing. Any other that has an untrue answer, and has not met every standing error, gets `22023` at its commit and frees nothing. A `40001` frees the request only if its try has met an error.

**Test.** The readers in `tries.rs`, the story `alike` in `refusals.txt`, and the regression `reader_frees_failed_request`.

**Cost.** A plain `BEGIN` with that id and that lookup still reads the old snapshot, since it cannot be told from a try. It is told so only if it commits.
