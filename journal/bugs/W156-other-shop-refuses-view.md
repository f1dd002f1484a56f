# W156: a shop's view is refused for another shop's old row (open)

**Found by** the `views6` tester, a model.

**How it shows.** A view joins a grouped view, or one with a column over several tables, to a staff table. Its reader gets `YD002`, though every row that it shows is retained.

**Cause.** In [the whole-view check](S8-lookup-tells-hidden-patient.md), the outer view's join does not reach below a group or a computed column, so every shop is checked. Before, the reader's own condition narrowed the check.

**Open.** No fix was built. It needs each group to carry "asked for an expired version" as a column, up through the joins. Undoing the check would bring back a leak and silent gaps, which are worse than a refusal.
A condition beside the lookup, such as `WHERE at > 1200`, mends the view.

**Test.** The script `other_shop_refuses_view` is expected to fail.
