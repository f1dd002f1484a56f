# Expired history and the feed: rules in place of guesses

## The problem

Up to 0.4.0 the planner tried to work out whether a statement over `history()` depended on a version that the horizon had
removed. It followed conditions through joins, windows, aggregates and views, and ran extra probes for records that had wholly expired.
That took about 1,900 lines and still missed cases: the manual's own "altered after dispensing" gave one row, and then none.
Its refusals depended on rows, so they told a view's reader about hidden ones, and each fix for that refused true answers.

The feed of all tables left out what the role could not read today. The server cannot know what a follower's earlier parts held, so
224 lines tried to infer it from grants, the session and the read log. Parts on two connections still lost rows.

## Options for history

| Option | Outcome |
|---|---|
| Keep adding cases | Three scripts stayed open after the last round of them |
| Refuse every use with no start | The simplest, but the README's first query would stop on the day that retention first bites |
| A start, and two bare forms that can be seen in the statement | Chosen: `query/src/history.rs` and `bind/history.rs`, about 350 lines |

The check runs before the plan, from a list of uses that the binder keeps. So it cannot depend on which scans run, or on rows.

Choices within the rule:

- **An `initial` row has the defaults of the columns that existed at the start.** It is then exactly the row that `AS OF` shows, and needs
  nothing from before the horizon. Showing NULL, as an ordinary version does, needs the expired definition.
- **A view that passes versions on one by one is part of the query that reads it.** So a listing through it, or a bound on it, is allowed.
  A subquery in `FROM` is not, since its author can move the bound inside, and a view's reader cannot.
- **A start may not differ from row to row,** or a hidden row could decide the refusal again.
- **`_position > daybook.horizon()` is not a bound.** Its answer moves with the horizon, and a start says the same thing.

## What stayed

I expected the two searches of the log below the horizon to go (`by_key/history.rs` for the first version's `_op`, `added.rs` for a column
that 0.2.0 added). No new answer needs them. But a receipt of version 1 holds 0.4.0's bytes, and so does a listing before cluster version 6.
Replaying with all of history would give the same answers without them, at the price of room for all of it on each check. They stay, for those two uses.

## The feed

A feed is refused unless the role may read all of it, so an answer depends only on the arguments and the log. With several names, each
follows its table as a single name does, and a rename moves the rows as in the feed of all tables, since only `table_name` tells them apart.
A grant on `daybook.changes` is refused before version 6: 0.4.0 could decode it, but would filter the feed anyway, and could not revoke it.

## Evidence

`past::expiry` makes each question together with the last horizon that the rule allows, so it checks which of the two outcomes comes, not only that one does.
`past::followers` does the same for refusals of the feed. Both take `DAYBOOK_PAST_SEEDS`.
