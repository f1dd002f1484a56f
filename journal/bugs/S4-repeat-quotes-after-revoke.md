# A repeat got a stored error that quotes a row after `REVOKE`, and was not listed

**Found by** the `guard2` tester, a model (guard2-7).

**How it showed.** A cast to `regtype` failed with `42601` and quoted a value. After `REVOKE`, a repeat got the same text, and `readers()` left it out.

**Cause.** [The fix for first tries](S4-errors-hide-reader.md) counted errors of classes 42, 54 and XX. The check of repeats did not.

**Fix.** It counts them too, both to withhold and to record. An error that binding the text gives by itself quotes no row, and is repeated as before.

**Test.** `access/repeat_quotes_after_revoke`, and `a_repeated_error_that_quotes_a_value_is_a_read_and_needs_todays_privilege` in `crates/session/tests/session/shown.rs`.

**Cost.** One more read record for such a repeat.
