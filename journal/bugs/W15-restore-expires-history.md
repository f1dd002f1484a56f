# A restored cluster expired the history that it was restored for

**Found by** the `reports` tester and the `user` tester, both models (reports-1, user-9).

**How it showed.** With a retention period set, the horizon followed today's clock a second after a restored cluster started. A hold that
the restore had undone could not be placed again (`YD002`).

**Cause.** Nothing told retention that the cluster had been restored.

**Fix.** A restore's first entry writes one key beside the period. The periodic step does nothing while such a key is newer than the
period, so calling `set_retention` again resumes it. It is in the log, so it outlasts restarts, and holds on every projection. `restore`
says so. A hold at the horizon, as proposed, would have needed the restored store to be opened and read first, and would have changed
what `daybook.holds` answers.

**Test.** `a_restored_cluster_expires_nothing_until_the_period_is_set_again` in `crates/write/tests/races/retention.rs`, and the
regression script `restore_expires_history`.

**Cost.** An operator who forgets the call keeps history for longer than the period.
