# W236: `ALTER TABLE IF EXISTS` of a column's sequence succeeded, and did nothing

**Found by** a tester, a model. Rails sends this statement when it renames a table.

**Cause.** A sequence in use is stored in its table, so the lookup of relations missed it. An index had the same fault, and so had `ALTER VIEW` and `ALTER SEQUENCE`.

**Fix.** `ALTER TABLE ... RENAME TO` renames either. Any other `ALTER` whose name belongs to another kind gets `42809`, with or without `IF EXISTS`.

**The same in `DROP`,** as another tester, a model, found. `DROP TABLE IF EXISTS` of an index succeeded, and dropped nothing. Both statements now ask `is_any_relation`.
The first fix asked whether the name was taken, which counts enums too. PostgreSQL passes over those.

**Test.** `tests/differential/test_parts_of_tables.py` compares 150 cases with PostgreSQL.
