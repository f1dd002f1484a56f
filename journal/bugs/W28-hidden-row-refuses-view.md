# W28: A hidden row makes a whole view fail with `YD002`

**Found by** the `last3` tester, a model.

**How it showed.** One shop's view, over a view with a `LATERAL` lookup, failed for another shop's record that had wholly expired. The fix of W28 caused it. That was kept, since without it such a lookup gives no row and no error.

**Cause.** By reading: the outer condition can fail, so it is held above the inner view, whose check then meets hidden rows.

**Fix.** [A view is checked by itself](S8-lookup-tells-hidden-patient.md), as one query with its owner's views beneath it, so the outer condition comes first.

**Tests.** `session/tests/stories/expired_views.txt`, and the script `hidden_row_refuses_view`.
