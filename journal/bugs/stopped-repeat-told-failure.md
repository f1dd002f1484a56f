# The repeat of a committed request was told that it had failed

**Found by** the simulator's SQL sessions. 0.4.0 has it too.

**How it showed.** A `REVOKE` came in the middle of a repeat, and its next `FETCH` got `42501`. In another seed the horizon passed a repeat's snapshot, and its next statement got `YD002`. The manual's retry loop reports both as failures.

**Cause.** Only an answer that was withheld as it was looked up became `40003`. These two errors come from checks outside the record.

**Fix.** Under the id of a committed request, either code becomes `40003` with the commit's position, unless the first try got that error too (`session/abort.rs`).

**Test.** `a_repeat_that_is_stopped_is_told_that_its_request_committed` in `crates/session/tests/session/cut_short.rs`, and the script `repeat_denied_at_fetch`.

**What is left.** A stored error that may quote a row is still withheld with `42501`, as the manual says.
