# S60: a policy that spells a type's name follows its reader

**Found by** the `namefix` tester, a model.

**How it shows.** Under `USING (ty::regtype::text <> 'hiv_result')`, a plain `SELECT` shows the hidden row, and so does an `UPDATE` under an empty path. 0.5.0 has it too. That reads and writes disagree came with [W183](W183-numbers-saved-for-names.md).

**Cause.** A policy is evaluated with its statement's names, which a read has only if its own text needs them, and which follow the reader's path. `CREATE POLICY` refuses `uses_names`, but not `uses_type_names`.

**Fix.** That of [W205](W205-check-follows-writers-path.md): a policy spells only built-in types, and a row with any other fails the statement.
Refusing `uses_type_names` would have refused sound policies too, and left those that are stored.

**Cost.** Such a table cannot be read under that policy until it compares OIDs.

**Test.** `access/policy_names_follow_reader`.
