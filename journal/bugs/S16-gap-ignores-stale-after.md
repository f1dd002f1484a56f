# A gap ended too early if `stale_after_ms` had been raised

**Found by** the `operator3` tester, a model.

**How it showed.** With the setting at 60 s, a projection that was removed while cut off answered a `synced` role after its gap had ended.

**Cause.** A gap ends after the usual ten seconds, but the setting let a projection answer for longer.

**Fix.** The fix of S7 lets the setting only shorten that time, so the gap covers every answer. The read log did not change.

**Test.** The scripts `read_log/gap_ignores_stale_after` and `read_log/high_stale_after_prolongs_answers`.

**Cost.** None beyond that fix's.
