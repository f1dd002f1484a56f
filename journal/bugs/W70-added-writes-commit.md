# W70: other writes commit under the id of a request that rolled back after an error

**Found by** the `retries4` tester, a model.

**How it showed.** Two tries rolled back after a handled error. A third, with an added write or with another write after a serial, was saved.

**Cause.** `check_is_same_request` looked only for a subsequence, and once a try had followed, any step stood for one that gave no rows. The fixes of W68 and W70 caused it.

**Test.** The regression `added_writes_commit`.

**Fix.** The writes that a try keeps before the recorded error must be in the record, in its order. A record has the shape of every statement that succeeded, and only one of that shape can stand for it. The format is the same.

**Cost.** 12 bytes for each recorded statement that gave no rows.

**A refused lock.** The `last4` tester, a model, showed that one in the record skipped the whole check, even for the writes before it (`added_write_after_busy_lock`).
Now only the writes after such a statement are exempt, and only in a try that has had its result.

**What is left.** A write that is added there still passes. It cannot be told from one that the lock had kept the first try from.
