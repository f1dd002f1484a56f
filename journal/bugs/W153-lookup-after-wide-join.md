# W153: with a horizon, a selective lookup ran after a one-to-many join

**Found by** the `views6` tester, a model.

**How it showed.** 6 ms became 3.3 s on 30,000 rows.

**Cause.** With [the whole-view check](S8-lookup-tells-hidden-patient.md), a lookup was put after every member that can drop its row, even one that multiplies rows.

**Fix.** A lookup with conditions of its own is not held behind a joined member of over 1,000 estimated rows, except in a whole view's check.

**Test.** The script `lookup_runs_after_wide_join`.

**Cost.** As before that change, such a lookup may get `YD002` for a row that the large member would drop.
