# W39: a session with a token did not see its own last write

**Found by** the `races`, `clients`, `record` and `store` testers, models.

**How it showed.** With `daybook.min_position` or `AT LEAST POSITION`, up to a quarter of the reads after a write showed the row from before it.

**Cause.** A write is acknowledged before its projection has applied it, and a lone query waited only for its token.

**Fix.** The session keeps the highest position of the present that it has been given (`position.rs`), and raises every such wait to it.
A transaction needs nothing, since its results are confirmed at a fresh commit point.

**Test.** `crates/session/tests/session/tokens.rs`, which holds back the projection's feed. Regressions: `token_hides_own_write` and `token_read_misses_own_write`.

**Cost.** A token read just after a write waits for that write to be applied.
