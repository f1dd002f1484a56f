# The pause after a wrong password can be skipped

**Found by** the `access` tester, a model (access-14).

**How it showed.** 199 guesses were judged in 4.9 s, each sent just before the limit on a login.

**Cause.** The pause was a sleep under a lock, so dropping the attempt ended it.

**Fix.** The turnstile keeps the time before which nothing is judged (`session/src/turnstile.rs`). Each address and role has its own, so
wrong guesses at many names cannot hold up others through a shared hash slot.

**Test.** `access/guessing_skips_pause`, and the tests in `turnstile.rs`.

**Cost.** None.
