# An error that ended a connection had no record

**Found by** the `promises2` tester, a model.

**How it showed.** A read got `YD003` and lost its connection. The read log had the read, and no refusal.

**Cause.** A fatal error was sent without passing the session.

**Fix.** It is recorded, and nothing waits for that, since a wait may be what has failed.

**Test.** `an_error_that_ends_a_connection_is_recorded` in `crates/wire/tests/wire/read_log.rs`, and the script `transactions/refusal_without_record`.

**Cost.** An orderly stop records a refusal for each session that it sends away.
