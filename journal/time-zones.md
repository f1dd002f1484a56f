# Definitions and time zones

**The problem.** A check of 0.6.0 by a tester, a model, found three wrong answers with one shape: a stored definition met a session in another zone.
A view of the feed gave each reader other days ([W238](bugs/W238-feed-follows-readers-zone.md)). A shown definition changed its rows when it was saved again
([W239](bugs/W239-shown-definition-loses-zone.md)). A check followed each writer ([W240](bugs/W240-check-follows-writers-zone.md)). No test had varied the zone between author, writer and reader.

**The rule.** Views, policies and new checks work in their author's zone throughout. Defaults and older checks follow the writer, apart from their constants.
A shown definition means the same from any zone.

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

## What is left of a check or a policy

These have no place for a `WITH`. At first the rest was NULL, and a dump gave such a text only to a session in the author's zone. A tester, a model, found that both broke what had worked in 0.6.0.
SQLAlchemy could not reflect a schema with one such check (R136), and two authors' zones left no zone in which `pg_dump` worked (R137).

| Option | Verdict |
|---|---|
| Spell out `seen::text` with `AT TIME ZONE` and an offset worked out by `to_char` | It can be made exact in one direction only. Text that is read may have an offset, an abbreviation, a zone's name or none, and JSON, arrays and `concat` would each need their own. Not built |
| A function of our own with the zone as an argument | PostgreSQL could not load the dump, and 0.6.0 could not bind the stored text |
| A comment in the text | The parser drops it, and so may any tool between |
| `CASE WHEN 'daybook_time_zone=Asia/Tokyo' IS NOT NULL THEN ... END`, which is taken off when it is saved | **Chosen.** It covers every form and type, so no definition is NULL for its zone and no dump is refused. Nothing new is stored. PostgreSQL loads it, and gives it back in a form that is still recognised |

The price is that of the `WITH`: in PostgreSQL those parts follow the session, as they would if they had been written there. Every part that can name its zone still does.
The note is found anywhere in the expression, since people add `AND ...` to a shown condition, and a note that was then ignored would move its zone without a word.
A second note, `daybook_constants_zone`, serves older checks, defaults and formulas.

## How the uses are found

The binder notes each cast and call that reads the zone. A call is taken to read it unless it is known not to, so a new function gives a definition a note and never makes it wrong.
The rewritten text is bound again, and counts as free of zones only if no note is left. That proves that no use was missed. It does not prove that a rewriting is right, so
`tests/differential/test_zones.py` compares the values of each, in Daybook and in PostgreSQL.

## Wrong guesses

- `(x AT TIME ZONE z + i) AT TIME ZONE z` looks like `x + i`, and is only where the clocks never change. Months, days and hours are added apart, and a part that is zero must not go through local time, since an hour that repeats would move.
- `a BETWEEN b AND c` may make `a` an instant for only one side, so it is split first.
- `AT TIME ZONE 'CET'` has no summer time, though `SET TimeZone = 'CET'` has. Such a zone is shown by a city with the same rules.
- An older check was first shown with `AT TIME ZONE current_setting('TimeZone')`, to go on following its writer. For a writer in `CET` that has the same fault, as the generated test showed once it saved such checks again. They are now shown as written, with a note.
- A conversion of a column's text to a date or a timestamp reads the zone if the text says `today`. It is counted as reading none, or every `(doc ->> 'day')::date` in a check would get a note.

## A repeat from another zone

A request's fingerprint has no zone, so a try from another zone counts as a repeat. That stays, and the manual says so. Drivers send their machine's zone, so comparing it would
give `22023` to a client that fails over to another machine and only wants its outcome. Nothing is written twice either way.
