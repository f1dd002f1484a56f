# `readers()` left out reads that 0.2.0 recorded after a change of schema

**Found by** the `audit` tester, a model (audit-9).

**How it showed.** A role made a view and read it in one transaction, on 0.2.0. After the upgrade it was not listed.

**Cause.** 0.2.0 had no mark for such a read, and a name that the catalog lacked was dropped.

**Fix.** A read whose `FROM` has a relation that the catalog at its position lacks is `possible` for every record.

**Test.** The script `read_log/older_reads_not_listed`.

**Cost.** Each distinct statement is parsed, not only split into words. A transaction of 0.2.0 that gave an existing name to another relation still cannot be told.
