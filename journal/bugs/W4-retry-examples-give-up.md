# W4: the manual's safe retry gave up on a write that had committed

**Found by** the `clients` tester, a model.

**How it showed.** When its projection died after the commit, the Node example ended with an unhandled `error` event. Through
PgBouncer, the psycopg and Node examples raised `08P01`.

**Cause.** The examples' lists of codes lacked class `08`, and Python's lacked `57P03`. Node's had no listener.

**Fix.** Every example retries the same codes, and Node's listens on the client and the pool. The manual says what class `08` means.

**Test.** The regression `retry_examples_give_up` kills a projection between the commit and its reply, direct and pooled.

**Cost.** None.
