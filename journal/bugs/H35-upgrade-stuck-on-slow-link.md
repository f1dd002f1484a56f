# H35: the upgrade never ended behind a large entry on a slow link

**Found by** the `operator5` tester, a model.

**How it showed.** With one entry of 24 MB in the log and links of 24 Mbit/s, no projection took a client after the upgrade, and 0.3.0 refused the folders.

**Cause.** The replay that finds the authors of views gave each answer five seconds, and then asked again from its first byte.

**Fix.** The limit doubles at each failure, up to an hour.

**Cost.** The failed tries send up to twice the entry's bytes.

**Tests.** `upgrades/upgrade_stuck_on_slow_link`.

**What failed.** The longer limit also stretched the gaps between questions, so after an outage of a minute the upgrade slept for 13 s. The `lead6` tester, a model, showed it (`upgrades/upgrade_sleeps_after_outage`). Those gaps now stop at five seconds.
