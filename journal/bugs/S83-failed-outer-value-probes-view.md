# S83: a reader's own failed value probed a view's hidden groups

**Found by** the `clients3` tester, a model. W188's fix caused it, and no release had it.

**How it showed.** A view hid rows by `HAVING`, `EXCEPT` or a window. `WHERE secret LIKE 'g%' AND ward > x`, with an outer `x` of `1 / 0`, failed just when a hidden row fitted.

**Cause.** The fence took a comparison with an outer column for one that cannot fail. Beneath it, the doubt made the group's results unknown, so the view could not reject the group.

**Fix.** Such a condition is only tried beneath a fence that has groups, and is tested above it. An index still serves it.

**Cost.** It is tested twice, and gives no key to a join inside the view.

**Test.** `access/failed_outer_value_probes_view`.
