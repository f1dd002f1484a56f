# H12: a projection waited for a position that the log never had

**Found by** the `recovery` tester, a model.

**How it showed.** Given the manifest of a longer history, it emptied its store, replayed the log, and stayed `recovering`.

**Cause.** A repair must regain the manifest's position. It began before the check that stops a projection which is ahead of the log. So it could also have emptied a damaged store that held what the log had lost.

**Fix.** A damaged store is emptied only after this process has taken a fresh commit point. One that is ahead of it stops, and keeps its data.

**Tests.** `a_damaged_store_that_is_ahead_of_the_log_is_kept` in `crates/projection/tests/recovery.rs`, and the script `projection_waits_for_foreign_position`.

**Cost.** A projection that starts with damage begins its repair only once the log has a leader. A foreign manifest that is behind the log may now stop it too, by its hash, where it used to rebuild.
