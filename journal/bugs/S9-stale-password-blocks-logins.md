# Clients with an old password keep out those with the new one

**Found by** the `known` tester, a model (known-12).

**How it showed.** The right password waited 30 s behind a pool that kept trying the old one, and was told nothing.

**Cause.** The queue had no bound.

**Fix.** An attempt that has waited three seconds, with wrong passwords still being judged, is refused with `57P03` and the reason. A bound on the
queue's length would have refused a pool of right passwords that came just after one wrong one.

**Test.** `access/stale_password_blocks_logins`, and the tests in `turnstile.rs`.

**Cost.** While such a pool runs, the right password from the same address gets in only by retrying. Judging it sooner would judge guesses sooner.
