# Certain tests for eight timed scripts

**Problem.** CI skips timed scripts. A model's review named eight that guard against a loss or a wrong answer, and had no certain test or only part of one.

**Decision.** Each new script forces its order of events. Four do so with `Link.holds_at`, which tests a condition before each piece that a relay carries. A sleep only decides whether a bug would show, and never whether a sound build passes.

| Timed | Certain | Forced by | Seen to fail on |
|---|---|---|---|
| `uncached_copy_misreads_types` | `column_widens_before_uncached_copy` | An `ALTER` inside the driver's call | 0.3.0 |
| `now_is_an_old_entrys` | `now_behind_held_commit` | A held sync | 0.3.0 |
| `backup_lacks_saved_write` | `backup_under_unsure_leader` | A link that is held between an entry and the news of its commit | 0.3.0 |
| `old_drill_passes_for_original` | `drill_with_mixed_footers_is_refused` | Waiting for each build to seal a write of its own | 0.3.0, where all footers are old |
| `unreached_table_loads_twice` | `file_overtakes_running_dump` | Holding the dump's connection at its first saved row | 0.3.0 and 0.4.0 |
| `in_parts_survives_kills` | `in_parts_killed_at_unheard_part` | Holding the callers' links once a part has committed | None. No release is known to have such a bug |
| `repair_sweeps_live_tables`, `busy_repair_sweeps_live_tables` | `held_repair_keeps_live_tables` | Holding the replay between two drops | None. No release has W130 |

**The guard.** The last does not reach the guard in `delete_leftovers`. The sweep starts only while its projection serves, so its thread must be delayed into a rebuild, and since H36 I know no way to force that from outside.
`Progress::follow` would then stop it first. So `a_batch_with_one_key_of_a_live_table_deletes_nothing` hands the guard another cluster's leftovers.
