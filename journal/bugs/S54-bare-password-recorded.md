# S54: `CREATE USER c secret` recorded the password

**Found by** the `suspects` tester, a model. It was known as what S17 had left.

**Cause.** A role's first unknown option was taken for a misspelt `PASSWORD`, and only what followed it was cut. Any small number counted as an option.

**Fix.** The text ends before that word, unless it is `IDENTIFIED` or has only the letters of `PASSWORD`. A number is an option only after `LIMIT`. Old records are cut the same way as they are shown.

**Cost.** The record of such a refusal does not show which option was misspelt.

**Left.** The log's own entries keep what 0.5.0 stored, so such a password must be changed.

**Tests.** `access/bare_password_recorded`, and `a_refusal_ends_before_a_value_that_is_no_string`.
