# H7: one call ran past every limit

**Found by** the `stress` tester, a model (finding 11).

**How it showed.** `regexp_count`, `regexp_replace(..., 'g')`, `@>` on JSONB, `LIKE ANY` and the binding of 19,000 aggregates ran through a
timeout, a cancel, `query_limit_seconds` and their client's going.

**Cause.** The flag and the deadline were fields of the executor's context, which only loops over rows looked at. Functions and the binder
had no way to them. The server's limit began anew with each `Env`, of which a write makes many. Parse, a `COPY`'s load and output, and a
commit at Sync were not watched for a closed socket.

**Fix.** `daybook_value::interrupt` holds a statement's flag, timeout and limit, for the thread that works on it and for those that help. It
replaces those fields. Every call of a function counts its input, and regular expressions, `LIKE`, JSONB's searches, `ANY`, the binder, the
planner and the loops of schema changes count their turns. Once it has fired it fails the whole run, even where an expression passed over
the error, and such a plan is not kept. JSONB's `-` with many keys is no longer quadratic. A long query in a transaction was bound on the
connection's own thread, and now gets one of its own.

**Test.** `one_long_call_is_stopped_by_each_limit` and `binding_is_stopped_too` in `crates/session/tests/session/budgets.rs`, and the
regression `call_ignores_timeout`.

**Cost.** A counter for each call of a function. A schema change that scans for longer than `query_limit_seconds` now fails, as the manual
always said.
