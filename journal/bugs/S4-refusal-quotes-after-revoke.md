# S4: after `REVOKE`, a later try was given an earlier one's error, which quoted a row

**Found by** the fixer of W70, a model, by reading.

**How it showed.** A cast failed before the request's first write. After `REVOKE`, the same request got that `22P02` again, in place of `42501`.

**Cause.** A refusal's error took the place of any result. Only a record's errors were checked against today's privileges.

**Fix.** A statement that today gets `42501` keeps it.

**Test.** The story `quoted` in `crates/session/tests/stories/refusals.txt`.

**Cost.** None.

**What is left.** Only what the statement names today is checked. If a view was narrowed or a name now means another table, the role is still given the error that it has had before.
