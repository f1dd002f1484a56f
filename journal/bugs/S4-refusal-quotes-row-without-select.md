# S4: after `REVOKE SELECT`, a stored error still quoted a row

**Found by** the `retries3` tester, a model. The first fix was incomplete.

**How it showed.** A later try's `UPDATE` got "Failing row contains", which a new request did not.

**Cause.** The stored error was withheld only if today's was `42501`.

**Fix.** If the role can no longer read all that it could at the error's position, the error keeps its code and loses its values.

**Test.** The regression `refusal_quotes_revoked_row`.

**Cost.** An unrelated `REVOKE` takes the values too, and so does a schema change that the horizon has passed. A try that handles such an error gets one `40001`. Refusals that earlier releases stored have no position, and are as before.
