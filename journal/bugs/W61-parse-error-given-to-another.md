# W61: a repeat gave a good statement the error of a bad one

**Found by** the `commits` tester, a model, in the fix of W23.

**How it showed.** With asyncpg, a repeat got `22008` for a row that had been saved, and then `22023`.

**Cause.** An error at Parse was matched by shape, without literals, and was not used up when the repeat failed at Describe.

**Fix.** It is matched by its text with its literals, and is used up by such a failure.

**Test.** `an_error_at_parse_is_given_to_no_other_statement` in `crates/session/tests/session/repeats.rs`.

**Cost.** None.
