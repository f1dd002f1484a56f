# W28: a view's lookup of an expired version gave NULL or no row

**Found by** the `third3` tester, a model.

**How it showed.** No retained version passed the lookup's other conditions, so `YD002` never came. `41c00ba` gave it.

**Cause.** The check runs last and relies on the probe, which [was dropped in views](S8-probe-tells-hidden-row.md).

**Fix.** A view keeps the probes that test only the outer row, unless a reader's condition could pick a hidden row for one. So a subquery beneath a view's fence gets none, nor does a join that has taken in a condition.

**Tests.** The scripts `view_lookup_silent` and `lookup_tells_hidden_row`.

**Replaced.** Those two cases gave no row, as `view_lookup_silent_when_picked` showed. [A view is now checked by itself](S8-lookup-tells-hidden-patient.md), with all of its probes.
