# S8: `YD002` told of a row that a view never showed

**Found by** the `past3` tester, a model.

**How it showed.** A view joined incidents to `history()` and kept one shop. A condition on another shop's patient decided whether the query was refused.

**Cause.** [The probe](W28-value-meets-no-version.md) drops the view's conditions on the history, and kept the reader's.

**Fix.** That fix is undone within views: their joins and subqueries get no probe. Holding back the reader's conditions would still tell that such a row exists, and refuse the whole view for it.

**Tests.** The script `probe_tells_hidden_row`.

**Replaced.** A view's join to a record that had wholly expired then gave no rows, as `expired_record_in_view` showed. So [the whole view is refused](S8-lookup-tells-hidden-patient.md) after all.
