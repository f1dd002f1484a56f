# W68: a true retry that reads `AS OF TIME 'now'` can be refused for good

**Found by** the `last9` tester, a model.

**How it showed.** It handled an error whose message quotes a value of its own try, and lost its connection. After any other write, each retry got `22023`.

**Cause.** The fix of [a failed request that was saved](W70-past-answer-passes-error.md) compares the positions that were read, and not the answers.

**Fix.** **It is open.** That fix is kept, since the old bug was worse. Comparing answers needs their hashes stored with the error.

**Cost.** None.

**Tests.** `transactions/past_read_refuses_lost_retry`, which is expected to fail.
