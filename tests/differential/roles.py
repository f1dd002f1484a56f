"""Comparing what several roles are told."""

from pair import Pair, Refusal, ask

ROLES = ["ann", "bob"]
Pairs = dict[str, Pair]


def compare(pair: Pair, sql: str, same_state: bool = True) -> bool:
    """Whether it was answered. `DB` stands for each server's database."""
    ours = ask(pair.daybook, sql.replace("DB", "daybook"))
    theirs = ask(pair.postgres, sql.replace("DB", "postgres"))
    report = f"{sql}\n  Daybook:    {ours}\n  PostgreSQL: {theirs}"
    if isinstance(ours, Refusal) and isinstance(theirs, Refusal):
        assert ours.state == theirs.state or not same_state, report
        return False
    assert ours == theirs, report
    return True


def tell(pairs: Pairs, story: str) -> None:
    for line in story.splitlines()[1:]:
        role, sql = line.split("> ", 1) if line[:3] in ROLES else ("admin", line)
        assert compare(pairs[role], sql.removeprefix("?")) != sql.startswith("?"), line
