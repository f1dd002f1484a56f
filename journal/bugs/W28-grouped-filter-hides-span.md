# W28: a group's `FILTER` hid a question about an expired span

**Found by** the `guard2` tester, a model.

**How it showed.** An expired position, asked of groups whose aggregates all had a `FILTER` for retained versions, gave no rows. 0.4.0 gave `YD002`.

**Cause.** The filters were taken to remove rows, but any row makes its group appear.

**Fix.** Under `GROUP BY`, a filter can only add a refusal.

**Test.** `session/tests/stories/expired_spans.txt`.

The script `expired_span_new_holes` has [eleven more questions](W28-exemptions-too-wide.md).
