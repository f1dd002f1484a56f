# S19: settling a recorded read cleared a reader who had been shown the record

**Found by** the `clients4` tester, a model.

**How it showed.** psycopg gave a `timestamp` for a `DATE`, or a `numeric` to divide an integer by. The recorded text and parameters then gave no row.

**Cause.** A record had each parameter's text, and not its type.

**Fix.** A read's record has the types and the time zone, in batches of versions 3 and 4. They are the hidden columns `_types` and `_time_zone`, so `SELECT *` in a stored view or an old receipt gives what it did.

**Test.** `a_read_is_settled_by_its_recorded_zone_and_types` in `crates/session/tests/session/read_log.rs`, the tests in `crates/evidence/src/read_log/batch.rs`, and the regression `settled_read_differs`, which now settles as the manual says.

**Cost.** Two bytes a record, and each zone and list of types once a batch. Older records cannot be given either.

**Other ways.** Casts in the recorded text would have changed what officers search for, and the text of almost every JDBC read.
