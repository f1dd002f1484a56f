# H8: a quote in a comment hid the rest of a statement from the limit on tokens

**Found by** the `stress` tester, a model (stress-7).

**How it showed.** `SELECT 1 /* it's */` and 16 million commas passed 3.5 GiB.

**Cause.** Tokens were counted beforehand by a rough scan that knew only of `'`.

**Fix.** The scan is gone. The tokenizer's own hook counts, and checks the statement's memory (`query/src/parse/tokens.rs`). It cannot return an error, so it leaves by unwinding.
A long comment or dollar-quoted string is now one token, where it could be refused before.

**Tests.** `tokens_are_counted_whatever_quotes_come_before_them` in `crates/session/tests/session/holdings.rs`, and the script `request_passes_memory_limit`.

**Cost.** The build must not set `panic = "abort"`.

**Other ways.** A better scan would have to agree with the tokenizer on every prefix of a string and every operator, and any difference is this bug again.
