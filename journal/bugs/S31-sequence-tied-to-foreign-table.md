# S31: a role could tie its sequence to another's table

**Found by** the `audit` tester, a model.

**How it showed.** `CREATE SEQUENCE s OWNED BY rx.k` was accepted from a role that did not own `rx`.

**Cause.** `cell_named` looked the column up, and tested no ownership.

**Fix.** It needs the table's owner, for `CREATE` and `ALTER` alike.

**Cost.** None known.

**Tests.** `access/sequence_tied_to_foreign_table`.
