# Old records that held no password were shown cut

**Found by** the `reads` tester, a model (reads-2). The fix of S11 caused it, and no release had it.

**How it showed.** After an upgrade, a refused `SELECT password_changed_at FROM staff WHERE id = $1` read `SELECT password ...`, and a
search for `('create user', 'reset password')` lost its key. A receipt that 0.3.0 had signed over them failed its replay.

**Cause.** Stored records are shown without passwords at every position, and the rules took the bare letters for one. The rule for stray
quotes had the same fault: it cut `SET a='...',b='...'`.

**Fix.** The word counts only whole, and only with a sign of a value: a string or a slot of `format()` after it, or the start of a role's
statement in a query that joins text. A refusal is cut only then, after a stray quote, or at a role's unknown option that has a value.
Operators and lists between two blanked strings are no stray quote.

Showing old positions by the old rule would keep every receipt, but would show the passwords to anyone who asks as of then.

**Test.** `records_without_a_password_stay_as_they_were` in `crates/evidence/src/read_log/passwords.rs`, and
`a_refusal_keeps_a_name_that_has_password_in_it` in `crates/session/tests/session/read_log.rs`.

**Cost.** No rule on text is exact. `'Your password ' || x` looks like a piece of `ALTER ROLE`, and what follows a stray quote in a
blanked script cannot be told from a password. Such old records are still shown changed, and a receipt over their text fails its replay.
