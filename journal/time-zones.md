# Definitions and time zones

**The problem.** A check of 0.6.0 by a tester, a model, found three wrong answers with one shape: a stored definition met a session in another zone.
A view of the feed gave each reader other days ([W238](bugs/W238-feed-follows-readers-zone.md)). A shown definition changed its rows when it was saved again
([W239](bugs/W239-shown-definition-loses-zone.md)). A check followed each writer ([W240](bugs/W240-check-follows-writers-zone.md)). No test had varied the zone between author, writer and reader.

**The rule.** Views, policies and new checks work in their author's zone throughout. Defaults and older checks follow the writer, apart from their constants.
A shown definition means the same from any zone, or is NULL.

Older checks were left alone because rows written from other zones may break them in the author's. Defaults were, because `DEFAULT current_date` is meant to be the writer's day, and a saved row never changes.

## How a shown definition keeps its zone

| Option | Verdict |
|---|---|
| Give constants their offsets, as dumps already did | Needed, but `seen::date` still moves |
| Show the text to sessions in the author's zone, and NULL to others | Text travels: it is read in one zone and saved from another |
| NULL whenever a zone is read | `CHECK (ends > starts + INTERVAL '1 day')` and `seen::date` would vanish from every framework's introspection |
| A function of our own that sets the zone of its operand | Exact and short, but PostgreSQL cannot load it, and it does not reach a function in `FROM` |
| Rewrite each use with `AT TIME ZONE` | **Chosen.** It means the same in PostgreSQL too. It cannot cover an instant as text or JSON, or `generate_series` |
| A first `WITH daybook_time_zone` query, which `CREATE VIEW` takes off | **Chosen for what is left of a view.** `jsonb_build_object('at', created)` and views of the feed are everyday, and their authors could not have read them again. PostgreSQL loads it and ignores it |

A check or a policy has no place for a `WITH`, so there the rest is NULL. A dump cannot leave a check out, so it gives such a text only to a session in the author's zone.

The binder notes each cast and call that reads the zone. A call is taken to read it unless it is known not to, so a new function makes a definition NULL and never wrong.
The rewritten text is bound again, and counts as free of zones only if no note is left. That proves that no use was missed. It does not prove that a rewriting is right, so
`tests/differential/test_zones.py` compares the values of each, in Daybook and in PostgreSQL.

## Wrong guesses

- `(x AT TIME ZONE z + i) AT TIME ZONE z` looks like `x + i`, and is only where the clocks never change. Months, days and hours are added apart, and a part that is zero must not go through local time, since an hour that repeats would move.
- `a BETWEEN b AND c` may make `a` an instant for only one side, so it is split first.
- `AT TIME ZONE 'CET'` has no summer time, though `SET TimeZone = 'CET'` has. Such a zone is shown by a city with the same rules.
- A conversion of a column's text to a date or a timestamp reads the zone if the text says `today`. It is counted as reading none, or every `(doc ->> 'day')::date` in a check would be NULL.

## A repeat from another zone

A request's fingerprint has no zone, so a try from another zone counts as a repeat. That stays, and the manual says so. Drivers send their machine's zone, so comparing it would
give `22023` to a client that fails over to another machine and only wants its outcome. Nothing is written twice either way.
