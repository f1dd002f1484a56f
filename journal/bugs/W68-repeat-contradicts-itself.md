# W68: a second try saw that a key is free, and then got `23505` for it

**Found by** the `retries2` tester, a model. 0.4.0 has it too.

**How it showed.** The first try found a key, got `23505` in a savepoint, and lost its connection. The key was deleted. The second found no key, and got the same error.

**Cause.** A refusal held the error alone, so the statements before it read today's state. A program that writes what it has read could so miss the error, and commit.

**What failed.** A digest of the earlier answers gave `40001` there, and freed the request (`W70-failed-request-commits.md`).

**Fix.** A refusal has a keyed hash of each result since the refusal before it. A result that differs now moves the try to the refusal's snapshot (`W68-try-sees-no-one-state.md`, which says what is left), and frees nothing.
A serial value differs there too. That does no harm, since hashes are compared only on today's state.

**Test.** `crates/session/tests/session/tries.rs`, the story `state` in `refusals.txt`, and the regression `repeat_contradicts_itself`.

**Cost.** About 30 bytes for each statement before a refusal. A retry whose earlier answers have changed gets one more `40001`, even if the error is still true.
