# H8: settings that a transaction shared were counted for each statement

**Found by** the `memory1` tester, a model. An earlier fix of H8 caused it, and no release has it.

**How it showed.** With 16 KB of settings, `SET LOCAL` before each insert got `54000` after 19,000 rows.

**Cause.** A copy of the map counted every value, though long ones are shared.

**Fix.** It counts the entries, the names and the values that are not shared.

**Tests.** `a_setting_counts_for_a_transaction_each_time_that_it_is_set` in `crates/session/tests/session/holdings.rs`, and the script `shared_settings_overcounted`. `scripts_and_settings_are_counted` relied on the overcount. It now has long names, which are copied, for long values, with the same bounds.

**Cost.** One pass over the map, when it has been copied.
