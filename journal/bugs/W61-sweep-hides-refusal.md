# W61: deleting an expired refusal hid the later ones

**Found by** the `third` tester, a model, by reading.

**How it showed.** In a test, a request's second refusal no longer stood once its first had been swept.

**Cause.** Refusals are numbered, and the search stops at the first missing number.

**Fix.** A sweep deletes a request's refusals together, when the last has expired.

**Test.** `an_expired_refusal_does_not_take_a_later_one_with_it` in `crates/session/tests/session/limits.rs`.

**Cost.** None.
