# `REVOKE` skipped a replaced table that had been renamed before it was dropped

**Found by** the `schemas` tester, a model.

**How it showed.** After the usual swap (`rx` to `rx_old`, `rx_new` to `rx`, drop `rx_old`) and `REVOKE ALL ON rx`, the role still read
`rx AS OF` an earlier position.

**Cause.** A revoke compared only a dropped table's last name, while `AS OF` goes by its name at that position.

**Fix.** It also covers each dropped relation that has the name at a retained position (`catalog::bearers`). A live table that was renamed
keeps its grants, as in PostgreSQL, and its new name reaches them.

**Test.** `crates/write/tests/scripts/revoke-dropped.test`.

**Cost.** A `REVOKE` scans the retained definitions once for each name.
