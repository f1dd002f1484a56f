"""Roles under row security, beside rows and staff that move: reads, reports, and large writes."""

import asyncio
from itertools import count

from builders import ask, until_answered
from session import Session

STAFF = ("north", "south")
SHOPS, BUSY, ITEMS, COPIES, LABELS = 3, 9, 6000, 30, 12_000
QUERIES = {
    "item": "SELECT id, shop, n FROM shelf {when} WHERE id = {key}",
    "busy": f"SELECT id, shop, n FROM shelf {{when}} WHERE id < {BUSY}",
    "report": "SELECT count(*), sum(n) FROM (SELECT DISTINCT id, n, g"
    f" FROM shelf {{when}}, generate_series(1, {COPIES}) g) t",
    "cost": "SELECT cost FROM shelf {when} WHERE id = {key}",
}
WRITES = {
    "post": "UPDATE staff SET shop = {shop} WHERE who = '{who}'",
    "move": "UPDATE shelf SET shop = {shop} WHERE id = {key}",
    "send": "UPDATE shelf SET shop = {shop} WHERE id = {key}",
    "add": "UPDATE shelf SET n = n + 1 WHERE id = {key}",
    "add-all": "UPDATE shelf SET n = n + 1",
}
EXEMPT = ("post", "move")  # The manager sends these.


def schema(password: str) -> list[str]:
    login, staff = f"LOGIN PASSWORD '{password}'", ", ".join(STAFF)
    return [
        *(f"CREATE ROLE {who}" for who in STAFF),
        f"CREATE ROLE shop_till {login} NOINHERIT IN ROLE {staff}",
        f"CREATE ROLE shop_manager {login} BYPASSRLS",
        f"CREATE ROLE labeller {login}",
        "ALTER ROLE shop_till SET daybook.read_log = 'synced'",
        "CREATE TABLE staff (who TEXT PRIMARY KEY, shop INT)",
        "CREATE TABLE shelf (id INT PRIMARY KEY, shop INT, n INT, cost INT)",
        "CREATE TABLE labels (id INT PRIMARY KEY, round INT, other INT, body TEXT)",
        *(f"INSERT INTO staff VALUES ('{who}', {n})" for n, who in enumerate(STAFF)),
        f"INSERT INTO shelf SELECT i, i % {SHOPS}, 0, 0 FROM generate_series(0, {ITEMS - 1}) i",
        f"INSERT INTO labels SELECT i, 0, 0, repeat('x', 250) FROM generate_series(1, {LABELS}) i",
        f"GRANT SELECT ON staff TO {staff}",
        f"GRANT SELECT (id, shop, n), UPDATE (shop, n) ON shelf TO {staff}",
        "GRANT SELECT, UPDATE ON staff, shelf TO shop_manager",
        "GRANT SELECT, UPDATE ON labels TO labeller",
        "ALTER TABLE shelf ENABLE ROW LEVEL SECURITY",
        "CREATE POLICY own ON shelf USING (shop = (SELECT shop FROM staff WHERE who = current_user))",
    ]


async def write(s: Session, shape: str = "") -> None:
    shape = shape or s.rng.choices(("post", "move", "send", "add"), (1, 30, 15, 54))[0]
    name, who = s.unique(), s.rng.choice(STAFF)
    key, shop = s.rng.randrange(BUSY), s.rng.randrange(SHOPS)
    role = "" if shape in EXEMPT else f"SET LOCAL ROLE {who};"
    sql = WRITES[shape].format(who=who, key=key, shop=shop)
    async with s.borrow("shop_till" if role else "shop_manager") as conn:
        reply = await conn.ask(f"BEGIN; {role} SET LOCAL daybook.reason = '{name}'; {sql}; COMMIT")
        s.note("shop-write", conn, reply, [name, shape, who, key, shop], reply.tags[-2:-1])
        if reply.code == "42501":
            await conn.ask("ROLLBACK")


async def read(s: Session, shape: str = "", among: tuple[str, ...] = ()) -> None:
    """Half of them are prepared, so one statement serves both roles."""
    shape = shape or s.rng.choices(("item", "busy", "cost"), (10, 10, 1))[0]
    who, key = s.rng.choice(STAFF), s.rng.randrange(BUSY)
    at = s.rng.choice((0, max(s.board.base, s.board.newest - s.rng.randrange(2000))))
    sql = QUERIES[shape].format(when=f"AS OF POSITION {at}" if at else "", key=key)
    async with s.borrow("shop_till", among) as conn:
        if not (reply := await conn.ask(f"SET ROLE {who}")).code:
            reply = await (conn.ask(sql) if at else conn.prepared(sql, (), binary=False))
        s.note("shop-read", conn, reply, [shape, who, key, at])


async def report(s: Session) -> None:
    """More at once than one projection has seats for a role."""
    node = s.rng.choice(s.nodes)
    await asyncio.gather(*(read(s, "report", (node,)) for _ in range(12)))


async def touch_label(s: Session) -> None:
    sql = f"UPDATE labels SET other = other + 1 WHERE id = {s.rng.randint(1, LABELS)}"
    await ask(s, "labeller", "label", sql)


async def relabel(s: Session) -> None:
    """Work in parts, by two callers at once, each of which goes on until it is told the count."""
    for number in count(1):
        await asyncio.sleep(4)
        sql = f"CALL daybook.in_parts('round {number}', 'UPDATE labels SET round = round + 1')"
        calls = [until_answered(s, "labeller", "in-parts", sql, number) for _ in range(2)]
        await asyncio.gather(*calls)
        sums = "SELECT count(*), min(round), max(round), sum(other) FROM labels"
        await until_answered(s, "labeller", "relabelled", sums, number)
