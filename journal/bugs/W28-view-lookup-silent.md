# W28: a view's lookup of an expired version gave NULL or no row

**Found by** the `third3` tester, a model.

**How it showed.** No retained version passed the lookup's other conditions, so `YD002` never came. `41c00ba` gave it.

**Cause.** The check runs last and relies on the probe, which [was dropped in views](S8-probe-tells-hidden-row.md).

**Fix.** A view keeps the probes that test only the outer row, unless a reader's condition could pick a hidden row for one. So a subquery beneath a view's fence gets none, nor does a join that has taken in a condition.

**Tests.** The scripts `view_lookup_silent` and `lookup_tells_hidden_row`.

**Left.** Those two cases still give no row, where `41c00ba` refused: see `view_lookup_silent_when_picked`. A probe there would tell of hidden rows. Holding the reader's conditions back would refuse the whole view for one old row.
