# H8: savepoints kept any number of copies of the settings

**Found by** the `stress` tester, a model (stress-7).

**How it showed.** With 8 MB of custom settings, 700 pairs of `SET` and `SAVEPOINT` passed 3.5 GiB.

**Cause.** Each statement of a transaction keeps the settings that it ran under, and a `SET` copies them. Neither they nor a session's own were counted.

**Fix.** A transaction counts what each statement's settings do not share with the last one's. A session's own draw on the pool of prepared statements, beyond 256 KiB.

**Tests.** `scripts_and_settings_are_counted` in `crates/session/tests/session/holdings.rs`, and the script `request_passes_memory_limit`.

**Cost.** A transaction that changes a custom setting before each statement reaches its 320 MiB sooner, by the size of all its custom settings each time.
