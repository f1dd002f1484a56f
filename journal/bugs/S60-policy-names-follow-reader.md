# S60: a policy that spells a type's name follows its reader

**Found by** the `namefix` tester, a model. **Open.** `access/policy_names_follow_reader` shows it.

**How it shows.** Under `USING (ty::regtype::text <> 'hiv_result')`, a plain `SELECT` shows the hidden row, and so does an `UPDATE` under an empty path. 0.5.0 has it too. That reads and writes disagree came with [W183](W183-numbers-saved-for-names.md).

**Cause,** read from the code. A policy is evaluated with its statement's names, which a read has only if its own text needs them, and which follow the reader's path. `CREATE POLICY` refuses `uses_names`, but not `uses_type_names`.

**What was tried.** No fix was built. Refusing `uses_type_names` would also refuse sound policies that name only built-in types, and would leave those that are stored.
