# W70: a failed request was saved by a retry that branched on `AS OF TIME 'now'`

**Found by** the `retries7` tester, a model.

**How it showed.** It had failed with `23505` in a savepoint. After the data changed, its retry took the other branch and committed. 0.3.0 has it too.

**Cause.** Answers about the past are not stored with an error, so the try was not known to have had another.

**Fix.** A try that has read a later position in that way must meet the error.

**Cost.** None known.

**Tests.** `transactions/past_answer_passes_error`.
