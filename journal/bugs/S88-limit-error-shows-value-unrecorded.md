# S88: an error of class 54 showed a stored value before its record was safe

**Found by** the `core4` tester, a model. 0.5.0 has it too.

**How it showed.** With the log down, a `strict` role asked for `chr(ssn)`, and the error quoted the number. The projection's folder was then lost, and `readers()` listed neither the read nor a gap.

**Cause.** One list said which errors leave a request's id free, and was also used for those that say nothing of the data.

**Fix.** An error waits for its record if it may quote a value, by the test that already decides whether its statement is kept. That adds the classes `54` and `XX`. `XX001` is left out: it names a file, and its client must go elsewhere at once.

**Cost.** While the log is away, a `strict` role gets `YD003` in place of such an error.

**Tests.** `read_log/limit_error_shows_value_unrecorded`, and a case in `a_strict_role_gets_no_answer_until_its_record_has_committed`.
