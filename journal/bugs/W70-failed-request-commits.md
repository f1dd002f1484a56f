# W70: a request that had failed in a savepoint committed when it was sent again

**Found by** the `retries` tester, a model. The fixes of W70 and W68 had caused it.

**How it showed.** The repeat got `40001` in place of the first `23505`, and the manual's loop then committed. psqlODBC puts every error on this path.

**Cause.** After `ROLLBACK TO`, a `ROLLBACK` no longer recorded the outcome. And a repeat whose earlier answers differed, as a serial value always does, took the refusal back.

**Fix.** Both are undone, so P14 and P15 hold as in 0.4.0. The digest of answers goes too: it freed a request whose client had the error and closed its connection. No release has stored one.

**Test.** `crates/session/tests/stories/refusals.txt` has the story `ended` as it was, and `left` in place of the three that asserted this bug. The regression is `failed_request_commits`.

**Cost.** W70 is open again, and so is a part of W68. Their files say why.
