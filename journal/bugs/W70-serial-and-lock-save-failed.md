# W70: a failed request is saved after a refused lock, if its statement uses a serial

**Found by** the `retries4` tester, a model.

**How it showed.** The request got `23505`. Its next try got a lock that the first had skipped, was not given the error, and was saved.

**Cause.** A refusal was matched by its place or by its values. The lock moves the one and the serial changes the other. 0.3.0 has it too.

**What failed.** A match by shape at any later place [gave the error to another row](W70-error-moves-to-other-row.md). The `last4` tester, a model, also showed that it missed the second statement of a shape.
No match can be whole, since the lock may keep a try from the failing statement altogether.
Counting any error of the same shape and message as met saved a failed request at seed 375 of the random test.

**Fix.** The commit decides (`transaction/sameness.rs`). A try that may have branched must have met every standing error. Otherwise it gets `22023` and frees nothing, even if a conflict gives it `40001` first.
It may have branched if it has had another answer than an earlier try, or if either went on from a timeout or a refused lock. A refusal now stores the places of those, and a shape matches only where they are the same.
Other work that finds the id still set has none of these, and commits as before.

**Test.** The second test of `crates/session/tests/session/tries.rs`, whose programs branch on a lock, and the regressions `serial_and_lock_save_failed` and `second_of_shape_saved`.

**Format.** A refusal has a few more bytes at its end, which 0.4.0 ignores. One that 0.4.0 stored has none ([what follows from that](W68-old-refusal-never-met.md)).

**Cost.** A true retry is refused for good if its first try had handled the error, and a lock or a change of schema now takes it past that statement. So it is if the statement's place and values have both changed, unless it fails again on the same key.
The server gets the same messages from a client that gave up.

**What is left.** A program that makes new values for each try, or branches on something outside the database, is still not stopped.
