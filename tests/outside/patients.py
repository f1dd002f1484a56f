"""Writes that race over an enum, a domain, a generated column and a partial index on an expression.

Reads are of the present, the past, and two positions at once.
"""

from session import Session

PATIENTS, EMAILS = 24, 32
STATES = ("open", "held", "done")
QUERIES = {
    "by-email": "SELECT id, state, total FROM patients {when}"
    " WHERE lower(email) = 'e{value}' AND state <> 'done'",
    "in-order": "SELECT id, state, total FROM patients {when} ORDER BY state, id",
    "changed": "SELECT id, was.total, later.total FROM patients AS OF POSITION {since} was"
    " JOIN patients {when} later USING (id) WHERE was.total <> later.total ORDER BY id",
}


def schema(password: str) -> list[str]:
    return [
        f"CREATE ROLE registrar LOGIN PASSWORD '{password}'",
        "CREATE TYPE standing AS ENUM ('open', 'done')",
        "ALTER TYPE standing ADD VALUE 'held' BEFORE 'done'",
        "CREATE DOMAIN tablets AS INT NOT NULL CHECK (VALUE >= 0 AND VALUE <= 9)",
        (
            "CREATE TABLE patients (id INT PRIMARY KEY, email TEXT, state standing, n tablets,"
            " price INT, total INT GENERATED ALWAYS AS (n * price) STORED)"
        ),
        (
            "INSERT INTO patients (id, email, state, n, price)"
            f" SELECT i, 'E' || i, 'open'::standing, 0, 1 FROM generate_series(0, {PATIENTS - 1}) i"
        ),
        "CREATE UNIQUE INDEX ON patients (lower(email)) WHERE state <> 'done'",
        "GRANT SELECT, UPDATE ON patients TO registrar",
    ]


async def write(s: Session) -> None:
    values = {
        "email": f"{s.rng.choice('eE')}{s.rng.randrange(EMAILS)}",
        "state": s.rng.choice(STATES),
        "n": s.rng.choice((-3, -1, 1, 3)),
        "price": s.rng.randrange(1, 100),
    }
    name, key, column = s.unique(), s.rng.randrange(PATIENTS), s.rng.choice(list(values))
    new = f"n + {values[column]}" if column == "n" else repr(values[column])
    sql = f"UPDATE patients SET {column} = {new} WHERE id = {key}"
    async with s.borrow("registrar") as conn:
        reply = await conn.ask(f"BEGIN; SET LOCAL daybook.reason = '{name}'; {sql}; COMMIT")
        s.note("patient-write", conn, reply, [name, key, column, values[column]])
        if reply.code.startswith("23"):
            await conn.ask("ROLLBACK")


async def read(s: Session) -> None:
    shape, value = s.rng.choice(list(QUERIES)), s.rng.randrange(EMAILS)
    since, at = (max(s.board.base, s.board.newest - s.rng.randrange(5000)) for _ in range(2))
    if shape != "changed":
        since = at = s.rng.choice((0, at))
    sql = QUERIES[shape].format(when=f"AS OF POSITION {at}" if at else "", since=since, value=value)
    async with s.borrow("registrar") as conn:
        s.note("patient-read", conn, await conn.ask(sql), [shape, value, since, at])
