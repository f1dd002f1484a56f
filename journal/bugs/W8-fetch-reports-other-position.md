# W8: a cursor's rows came with another statement's position

**Found by** the `clients` and `record` testers, models.

**How it showed.** A follower that read the feed through a cursor, and looked a row up between fetches, skipped changes.

**Cause.** The position was set once, when the query started.

**Fix.** A stream of rows keeps its position, which `FETCH` and a portal's Execute report again.

**Test.** `a_cursor_or_portal_reports_its_position_with_each_batch` in `crates/wire/tests/wire/positions.rs`, and the regressions `fetch_reports_other_position`.

**Cost.** None.
