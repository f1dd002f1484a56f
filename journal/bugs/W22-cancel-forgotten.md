# W22: a cancel was forgotten, and the work committed

**Found by** the `specs` tester, a model.

**How it showed.** A script or batch of 2,000 inserts, or a `COPY`, ran to its end and committed after a cancel or a terminate.

**Cause.** Each statement cleared the flag, and a short one never looked at it.

**Fix.** The flag is cleared only by an error, or when a request comes to an idle connection. It is tested before each statement that
reads or writes, at each piece of `COPY` data and before each proposal. `statement_timeout` counts the arrival of that data.
Session commands do not test it, so a `SAVEPOINT` or `ROLLBACK` always takes effect.

**Test.** `a_cancel_lasts_until_the_request_has_ended` in `crates/wire/tests/wire/endings.rs`, and the regression `cancel_forgotten`.

**Cost.** A `COPY` whose data takes longer than `statement_timeout` to arrive now fails, as in PostgreSQL.

**Went wrong first.** The stray `CopyDone` of a failed `COPY` made the connection count as busy, so a cancel at rest hit the next request.
