# W68: a second try sees that a key is free, and then gets `23505` for it

**Found by** the `retries2` tester, a model. 0.4.0 has it too.

**How it shows.** The first try finds a key, gets `23505` in a savepoint, and loses its connection. The key is deleted. The second finds no key, and gets the same error.

**Cause.** A refusal holds the error alone, so the statements before it read today's state.

**It is open.** A digest of the earlier answers gave `40001` there, and is undone: it let a failed request commit (`W70-failed-request-commits.md`).
Storing the answers with the refusal needs a new stored form, and a rule for a try that goes on from them. That was not tried.

**Test.** The regression `repeat_contradicts_itself` shows it. The story `looked` in `crates/session/tests/stories/refusals.txt` covers a first try that rolls back, whose answers are kept.
