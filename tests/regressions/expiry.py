"""The check that the scripts about expired history share: a refusal, and then its hint's way on."""

import os
import re
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

import psycopg
from psycopg import sql

CONTROL = os.environ.get("CONTROL") == "1"
Db = psycopg.Connection[Any]
Rows = list[tuple[Any, ...]]
HINT = re.compile(r"""Write (history\('(\w+)', .*?\))(?: in view "(\w+)")? for all""")
CALL = re.compile(r"history\('(\w+)'(?:, daybook\.horizon\(\))?\)")


@dataclass(frozen=True)
class Refusal:
    """A YD002."""

    text: str
    hint: str


def ask(db: Db, question: str) -> Rows | Refusal:
    try:
        return sorted(db.execute(question.encode()).fetchall(), key=repr)
    except psycopg.DatabaseError as error:
        if error.sqlstate != "YD002":
            raise
        return Refusal(str(error), error.diag.message_hint or "")


def views(db: Db) -> dict[str, str]:
    found = db.execute("SELECT viewname, definition FROM pg_views WHERE schemaname = 'public'")
    return {name: text for name, text in found if CALL.search(text)}


def replace_view(db: Db, name: str, text: str) -> None:
    db.execute(f"CREATE OR REPLACE VIEW {name} AS {text}".encode())


def follow_hints(db: Db, reader: Db, question: str) -> Rows:
    """Rewrites the question, or the view that a hint names, until it is answered."""
    while isinstance(answer := ask(reader, question), Refusal):
        hint = HINT.match(answer.hint)
        assert hint, answer
        call, table, view = hint.groups()
        bare, text = f"history('{table}')", views(db)[view] if view else question
        assert bare in text, (answer, text)
        if view:
            replace_view(db, view, text.replace(bare, call))
        else:
            question = text.replace(bare, call)
    return answer


def retained(db: Db, table: str, horizon: int) -> sql.Composed:
    """A query of constants, for what the horizon will leave of a history that is still whole."""
    versions = db.execute(f"SELECT * FROM history('{table}')".encode())
    columns = versions.description or []

    def select(row: Sequence[object]) -> sql.Composed:
        return sql.SQL("SELECT ") + sql.SQL(", ").join(
            sql.SQL("CAST({} AS {}) AS {}").format(
                value, sql.SQL(column.type_display), sql.Identifier(column.name)
            )
            for value, column in zip(row, columns)
        )

    selects = [select([None] * len(columns)) + sql.SQL(" WHERE false")]
    for *values, position, until, time, actor, reason, op in versions:
        if position <= horizon:
            if op == "delete" or until is not None and until <= horizon:
                continue
            op = "initial"
        selects.append(select([*values, position, until, time, actor, reason, op]))
    return sql.SQL(" UNION ALL ").join(selects)


def check_expiry(
    db: Db,
    questions: Sequence[str],
    horizon: int,
    expected: Rows | None = None,
    reader: Db | None = None,
    in_pairs: bool = False,
    moves: bool = not CONTROL,
) -> list[str]:
    """Moves the horizon. Each question must then get YD002, and by following the hint, the answer
    that it has over constants which hold the retained versions.

    `expected` is each one's answer beforehand. If they are `in_pairs`, for a hidden row and for
    none, no answer or refusal may tell the two apart. `reader` asks them, and `db` does the rest.
    """
    reader = reader or db
    before = [ask(reader, it) for it in questions]
    assert not any(isinstance(it, Refusal) for it in before), before
    assert expected is None or all(it == expected for it in before), before

    def told_apart(answers: Sequence[object]) -> list[str]:
        pairs = zip(questions[::2], answers[::2], answers[1::2]) if in_pairs else ()
        return [f"{it} gives {one}, and its twin {two}" for it, one, two in pairs if one != two]

    if not moves:
        return told_apart(before)
    tables = set(CALL.findall(" ".join([*questions, *views(db).values()])))
    models = {table: retained(db, table, horizon) for table in tables}
    db.execute("CALL daybook.advance_horizon(%s)", [horizon])
    after = [ask(reader, it) for it in questions]
    if answered := [
        f"{question} gave {was}, and now gives {now}, not YD002"
        for question, was, now in zip(questions, before, after)
        if not isinstance(now, Refusal)
    ]:
        return answered
    followed = [follow_hints(db, reader, it) for it in questions]

    for table, model in models.items():
        replace_view(db, f"retained_{table}", model.as_string(db))
    for name, text in views(db).items():
        replace_view(db, name, CALL.sub(r"retained_\1", text))
    modelled = [ask(reader, CALL.sub(r"retained_\1", it)) for it in questions]
    wrong = [
        f"with the hint's start, {question} gives {got}, not {model}"
        for question, got, model in zip(questions, followed, modelled)
        if got != model
    ]
    return wrong + told_apart(before) + told_apart(after) + told_apart(followed)
