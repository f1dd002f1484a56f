"""The tables and statements of the load. Daybook and the model, SQLite, run the same text."""

from dataclasses import dataclass

from record import Operation

ACCOUNTS, COUNTERS, STAFF, NOTES, NOTES_AT_ONCE = 300, 4, 12, 40_000, 20
#: The busy rows of `dials` hold numbers below the modulus, and a CHECK refuses the top tenth.
DIALS, MODULUS = 2, 1_000_003
#: With this many rows, a constraint or an index is built in several entries.
DOSES, WARDS, FORMS = 5_000, 20, 6
STOCK, KINDS, TILLS = 1_000, 200, 3
#: With this many rows, `TRUNCATE` replaces the table's storage.
PALLETS = 1_100
AUDITOR = "auditor"
#: A role whose read log is `strict`.
INSPECTOR = "inspector"
#: A superuser whose read log is `synced`, so that a projection that is cut off still answers it.
LOOKOUT = "lookout"
#: Every other role has the default mode, or `strict`.
SYNCED_ROLES = (LOOKOUT, AUDITOR)
#: In place of a trace: a gap in a projection's records of reads.
GAP = "gap"
#: A role with no privileges, whose password keeps changing.
CLERK, FIRST_PASSWORD = "clerk", "first"
#: The reason on the entries that make the schema.
SETUP = "setup"
#: Is in the text of the one query that is looked for in the read log. Its `$2` is unique.
TRACE = "traced"

_FORM_COLUMNS = "(id BIGINT PRIMARY KEY, value BIGINT NOT NULL)"
_DEFERRED = "DEFERRABLE INITIALLY DEFERRED"
SCHEMA = [
    "CREATE TABLE accounts (id BIGINT PRIMARY KEY, balance BIGINT NOT NULL CHECK (balance >= 0))",
    "CREATE TABLE counters (id BIGINT PRIMARY KEY, n BIGINT NOT NULL, status TEXT NOT NULL)",
    "CREATE TABLE lists (id BIGINT PRIMARY KEY, items TEXT NOT NULL)",
    "CREATE TABLE patients (id BIGINT PRIMARY KEY, code TEXT NOT NULL UNIQUE)",
    "CREATE TABLE scripts (id BIGINT PRIMARY KEY, patient BIGINT NOT NULL REFERENCES patients)",
    "CREATE INDEX scripts_by_patient ON scripts (patient)",
    "CREATE TABLE staff (id BIGINT PRIMARY KEY, team BIGINT NOT NULL, active BIGINT NOT NULL)",
    "CREATE TABLE slots (id BIGINT PRIMARY KEY, shift BIGINT NOT NULL)",
    "CREATE INDEX slots_by_shift ON slots (shift)",
    "CREATE TABLE notes (id BIGINT PRIMARY KEY, body TEXT NOT NULL)",
    "CREATE TABLE dials (id BIGINT PRIMARY KEY, x BIGINT NOT NULL CHECK (x < 900000), trail TEXT)",
    "CREATE TABLE tickets (id BIGINT PRIMARY KEY, x BIGINT NOT NULL UNIQUE)",
    "CREATE TABLE wards (id BIGINT PRIMARY KEY)",
    "CREATE TABLE doses (id BIGINT PRIMARY KEY, mg BIGINT, ward BIGINT, code BIGINT)",
    "CREATE TABLE stock (id BIGINT PRIMARY KEY, kind BIGINT, shelf BIGINT, amount BIGINT)",
    "CREATE INDEX stock_by_shelf ON stock (shelf)",
    "CREATE TABLE tallies (id BIGINT PRIMARY KEY, x BIGINT NOT NULL)",
    "CREATE TABLE orders (id BIGINT PRIMARY KEY)",
    f"CREATE TABLE lines (id BIGINT PRIMARY KEY, parent BIGINT REFERENCES orders {_DEFERRED})",
    "CREATE TABLE pallets (id BIGINT PRIMARY KEY, bay BIGINT)",
    "CREATE INDEX pallets_by_bay ON pallets (bay)",
    "CREATE TABLE tills (id BIGINT PRIMARY KEY, x BIGINT NOT NULL)",
    f"CREATE TABLE forms {_FORM_COLUMNS}",
    f"CREATE TABLE drafts {_FORM_COLUMNS}",
]
#: Those whose columns never change.
TABLES = {
    "accounts": "id, balance",
    "counters": "id, n, status",
    "lists": "id, items",
    "patients": "id, code",
    "scripts": "id, patient",
    "staff": "id, team, active",
    "slots": "id, shift",
    "notes": "id, body",
    "dials": "id, x, trail",
    "tickets": "id, x",
    "stock": "id, kind, shelf, amount",
    "tallies": "id, x",
    "tills": "id, x",
    "orders": "id",
    "lines": "id, parent",
    "pallets": "id, bay",
    "wards": "id",
    "doses": "id, mg, ward, code",
}


@dataclass(frozen=True)
class Statement:
    #: `{at}` stands for an AS OF or AT LEAST clause.
    sql: str
    #: SQLite's text, where it has to differ. `horizon()` and `position()` are the model's.
    model: str | None = None
    #: If not, the answer is compared with the log or with other projections' answers.
    modelled: bool = True
    #: Whether the command tag has a row count.
    counts: bool = True
    #: Whether `$1` is pasted into the text, since the statement takes no parameter.
    pasted: bool = False


@dataclass(frozen=True)
class Constraint:
    add: str
    drop: str
    code: str
    #: Finds a row that breaks it.
    broken: str


CONSTRAINTS = {
    "check": Constraint(
        "ALTER TABLE doses ADD CONSTRAINT small CHECK (mg < 1000)",
        "ALTER TABLE doses DROP CONSTRAINT IF EXISTS small",
        "23514",
        "SELECT 1 FROM doses WHERE mg >= 1000",
    ),
    "not_null": Constraint(
        "ALTER TABLE doses ALTER COLUMN mg SET NOT NULL",
        "ALTER TABLE doses ALTER COLUMN mg DROP NOT NULL",
        "23502",
        "SELECT 1 FROM doses WHERE mg IS NULL",
    ),
    "foreign_key": Constraint(
        "ALTER TABLE doses ADD CONSTRAINT housed FOREIGN KEY (ward) REFERENCES wards",
        "ALTER TABLE doses DROP CONSTRAINT IF EXISTS housed",
        "23503",
        "SELECT 1 FROM doses WHERE ward NOT IN (SELECT id FROM wards)",
    ),
    "unique": Constraint(
        "CREATE UNIQUE INDEX coded ON doses (code)",
        "DROP INDEX IF EXISTS coded",
        "23505",
        "SELECT 1 FROM doses GROUP BY code HAVING count(*) > 1",
    ),
}
_PHASED = {f"add_{name}" for name in CONSTRAINTS}


def is_phased(operation: Operation) -> bool:
    """Whether it may take several entries, and leave some behind if it fails."""
    return operation.steps[0].name in _PHASED


def takes_locks(operation: Operation) -> bool:
    return operation.steps[0].name.startswith("lock_")


def _seed(table: str, rows: list[str]) -> Statement:
    return Statement(f"INSERT INTO {table} ({TABLES[table]}) VALUES ({'), ('.join(rows)})")


def _call(sql: str, model: str) -> Statement:
    return Statement(sql, model, counts=False)


def _ddl(sql: str) -> Statement:
    return Statement(sql, counts=False)


def _password(sql: str) -> Statement:
    return Statement(sql, "UPDATE access SET password = $1", counts=False, pasted=True)


def _tally(query: str) -> Statement:
    """Mixes the query's one value into tally `$1`."""
    return Statement(
        f"INSERT INTO tallies (id, x) VALUES ($1, coalesce(({query}), 0))"
        f" ON CONFLICT (id) DO UPDATE SET x = (tallies.x * 3 + excluded.x) % {MODULUS}"
    )


def _history(table: str, column: str, start: str = ", daybook.horizon()") -> Statement:
    columns = f"id, {column}, _position, _until, _op, _reason"
    op = "CASE WHEN _position <= horizon() THEN 'initial' ELSE _op END"
    return Statement(
        f"SELECT {columns} FROM history('{table}'{start}) {{at}} WHERE id = $1",
        f"SELECT {columns.replace('_op', op)} FROM {table}_history WHERE id = $1"
        " AND _position >= coalesce((SELECT max(_position) FROM"
        f" {table}_history WHERE id = $1 AND _position <= horizon()), 0)"
        " AND (_position > horizon() OR _op <> 'delete') ORDER BY _position",
    )


def _in_key_order(sql: str) -> Statement:
    return Statement(sql, f"{sql} ORDER BY id")


def _for_update(sql: str) -> Statement:
    return Statement(f"{sql} FOR UPDATE", sql)


def _balance_at(position: str) -> str:
    return (
        "(SELECT balance FROM accounts_history h WHERE h.id = a.id"
        f" AND h._position <= {position} ORDER BY h._position DESC LIMIT 1)"
    )


_NOTE_ROWS = ", ".join(f"(CAST($1 AS BIGINT) + {i}, $2)" for i in range(NOTES_AT_ONCE))
_NOTHING = "SELECT 1 WHERE false"
_INCREMENT = "UPDATE counters SET n = n + $2 WHERE id = $1"
_TURN = f"UPDATE dials SET x = (x * 3 + $2) % {MODULUS} WHERE id = $1"

STATEMENTS = {
    "seed_accounts": _seed("accounts", [f"{i}, 100" for i in range(ACCOUNTS)]),
    "seed_counters": _seed("counters", [f"{i}, 0, 'open'" for i in range(COUNTERS)]),
    "seed_staff": _seed("staff", [f"{i}, {i // 3}, 1" for i in range(STAFF)]),
    "seed_stock": _seed("stock", [f"{i}, {i % KINDS}, {i % KINDS}, {i}" for i in range(STOCK)]),
    "seed_tills": _seed("tills", [f"{i}, 0" for i in range(TILLS)]),
    "seed_wards": _seed("wards", [f"{i}" for i in range(WARDS)]),
    "seed_doses": _seed("doses", [f"{i}, 1, {i % WARDS}, {i}" for i in range(DOSES)]),
    "increment": Statement(_INCREMENT),
    "increment_if_open": Statement(f"{_INCREMENT} AND status = 'open'"),
    "increment_and_see": Statement(f"{_INCREMENT} RETURNING n"),
    "increment_where": Statement(
        f"{_INCREMENT} RETURNING _position", f"{_INCREMENT} RETURNING position()"
    ),
    "take_stock": Statement("UPDATE counters SET n = n - $2 WHERE id = $1 AND n >= $2"),
    "set_status": Statement("UPDATE counters SET status = $2 WHERE id = $1"),
    "add": Statement("UPDATE accounts SET balance = balance + $2 WHERE id = $1"),
    "append": Statement(
        "INSERT INTO lists (id, items) VALUES ($1, $2)"
        " ON CONFLICT (id) DO UPDATE SET items = lists.items || excluded.items"
    ),
    "admit": Statement("INSERT INTO patients (id, code) VALUES ($1, $2)"),
    "recode": Statement("UPDATE patients SET code = $2 WHERE id = $1 AND code <> $2"),
    "discharge": Statement("DELETE FROM patients WHERE id = $1"),
    "prescribe": Statement("INSERT INTO scripts (id, patient) VALUES ($1, $2)"),
    "cancel": Statement("DELETE FROM scripts WHERE patient = $1"),
    "leave": Statement(
        "UPDATE staff SET active = 0 WHERE id = $1"
        " AND (SELECT count(*) FROM staff WHERE team = $2 AND active = 1) > 1"
    ),
    "return": Statement("UPDATE staff SET active = 1 WHERE id = $1"),
    "book": Statement(
        "INSERT INTO slots (id, shift) SELECT CAST($1 AS BIGINT), CAST($2 AS BIGINT)"
        " WHERE (SELECT count(*) FROM slots WHERE shift = $2) < 3"
    ),
    "clear": Statement("DELETE FROM slots WHERE shift = $1"),
    "write_notes": Statement(
        f"INSERT INTO notes (id, body) VALUES {_NOTE_ROWS}"
        " ON CONFLICT (id) DO UPDATE SET body = excluded.body"
    ),
    "delete_notes": Statement("DELETE FROM notes WHERE id >= $1 AND id < $2"),
    "turn": Statement(_TURN),
    "turn_and_see": Statement(f"{_TURN} RETURNING x, trail"),
    "turn_if_even": Statement(f"{_TURN} AND x % 2 = 0"),
    "nudge": Statement("UPDATE dials SET x = x + $2 WHERE id = $1"),
    "extend_trail": Statement(
        "UPDATE dials SET trail = substr(trail, 3) || $2 WHERE id = $1 RETURNING trail"
    ),
    "drop_dial": Statement("DELETE FROM dials WHERE id = $1 AND x % 4 = 0 RETURNING x"),
    "set_dial": Statement(
        "INSERT INTO dials (id, x, trail) VALUES ($1, $2, '................')"
        " ON CONFLICT (id) DO UPDATE SET x = (dials.x * 5 + excluded.x) % 900000"
    ),
    "take_ticket": Statement(
        "INSERT INTO tickets (id, x) SELECT CAST($2 AS BIGINT), x % 500 FROM dials WHERE id = $1"
        " ON CONFLICT (id) DO UPDATE SET x = excluded.x"
    ),
    "dial": Statement("SELECT x, trail FROM dials {at} WHERE id = $1"),
    "dial_version": Statement("SELECT x, _position FROM dials {at} WHERE id = $1"),
    "ticket_of": Statement("SELECT id FROM tickets {at} WHERE x = $1"),
    "traced": Statement(f"SELECT balance FROM accounts {{at}} WHERE id = $1 AND $2 <> '{TRACE}'"),
    "balance": Statement("SELECT balance, _position FROM accounts {at} WHERE id = $1"),
    "total": Statement("SELECT sum(balance), max(_position) FROM accounts {at}"),
    "counter": Statement("SELECT n, status FROM counters {at} WHERE id = $1"),
    "list": Statement("SELECT items FROM lists {at} WHERE id = $1"),
    "notes": _in_key_order("SELECT id, body FROM notes {at} WHERE id >= $1 AND id < $2"),
    "scripts_of": _in_key_order("SELECT id FROM scripts {at} WHERE patient = $1"),
    "patient_of": Statement("SELECT id FROM patients {at} WHERE code = $1"),
    "join": Statement(
        "SELECT p.code, count(*) FROM patients {at} p JOIN scripts s ON s.patient = p.id"
        " GROUP BY p.code ORDER BY p.code"
    ),
    "account_history": _history("accounts", "balance"),
    "note_history": _history("notes", "body"),
    "plain_account_history": _history("accounts", "balance", start=""),
    "plain_note_history": _history("notes", "body", start=""),
    "diff": Statement(
        "SELECT id, balance, _op FROM diff('accounts', $1, $2)",
        f"SELECT id, {_balance_at('$2')}, 'update' FROM accounts a"
        f" WHERE {_balance_at('$1')} <> {_balance_at('$2')} ORDER BY id",
    ),
    "changes": Statement(
        "SELECT position, new ->> 'id', old ->> 'balance', new ->> 'balance', op, reason"
        " FROM daybook.changes($1, 'accounts') WHERE position <= $2",
        f"SELECT _position, id, {_balance_at('a._position - 1')}, balance, _op, _reason"
        " FROM accounts_history a WHERE _position > $1 AND _position <= $2 ORDER BY _position, id",
    ),
    "unordered": Statement(
        "SELECT id % 7, avg(balance), max(_time), min(_actor) FROM accounts {at} GROUP BY 1",
        modelled=False,
    ),
    "applied": Statement("SELECT position, hash FROM daybook.applied {at}", modelled=False),
    "clock": Statement(
        "SELECT (extract(epoch FROM now()) * 1000000)::bigint FROM accounts WHERE id = $1",
        modelled=False,
    ),
    "log": Statement(
        "SELECT position, hash FROM daybook.log {at} WHERE position > $1 AND position <= $2",
        modelled=False,
    ),
    "holds": Statement(
        "SELECT name, position FROM daybook.holds", "SELECT name, position FROM holds ORDER BY name"
    ),
    "advance_horizon": _call(
        "CALL daybook.advance_horizon($1)", "UPDATE retention SET horizon = $1 WHERE horizon < $1"
    ),
    "place_hold": _call("CALL daybook.place_hold($1, $2)", "INSERT INTO holds VALUES ($1, $2)"),
    "release_hold": _call("CALL daybook.release_hold($1)", "INSERT INTO releases VALUES ($1)"),
    "grant": _call(
        f"GRANT SELECT ON accounts TO {AUDITOR}", "UPDATE access SET granted = 1 WHERE NOT granted"
    ),
    "revoke": _call(
        f"REVOKE SELECT ON accounts FROM {AUDITOR}", "UPDATE access SET granted = 0 WHERE granted"
    ),
    "stock_item": Statement(
        "INSERT INTO stock (id, kind, shelf, amount) VALUES ($1, $2, $2, $3) ON CONFLICT DO NOTHING"
    ),
    "rekind_item": Statement("UPDATE stock SET kind = $2 WHERE id = $1"),
    "reshelve_item": Statement("UPDATE stock SET shelf = $2 WHERE id = $1"),
    "refill_item": Statement("UPDATE stock SET amount = amount + $2 WHERE id = $1"),
    "remove_item": Statement("DELETE FROM stock WHERE id = $1"),
    "refill_kind": Statement("UPDATE stock SET amount = (amount * 3 + $2) % 1009 WHERE kind = $1"),
    "remove_kind": Statement("DELETE FROM stock WHERE kind = $1 AND amount % 4 = 0"),
    "tally_kind": _tally("SELECT sum(amount) FROM stock WHERE kind = $2"),
    "tally_last": _tally("SELECT amount FROM stock WHERE kind <> $2 ORDER BY id DESC LIMIT 1"),
    "tally_first": _tally("SELECT amount FROM stock WHERE shelf > $2 ORDER BY shelf, id LIMIT 1"),
    "tally_extremes": _tally("SELECT max(id) - min(id) + $2 FROM stock"),
    "tally_shelf": _tally("SELECT sum(amount) FROM stock WHERE shelf = $2 AND kind % 2 = 0"),
    "tally_absent": _tally(
        "SELECT count(*) FROM stock s WHERE id < 8 AND NOT EXISTS"
        " (SELECT 1 FROM stock o WHERE o.shelf = s.kind + $2 AND o.id > s.id AND o.amount % 3 = 0)"
    ),
    "stock_of": _in_key_order("SELECT id, amount FROM stock {at} WHERE kind = $1"),
    "shelved_on": _in_key_order("SELECT id, amount FROM stock {at} WHERE shelf = $1"),
    "newest_stock": Statement("SELECT id, kind FROM stock {at} ORDER BY id DESC LIMIT 3"),
    "lock_till": _for_update("SELECT x FROM tills WHERE id = $1"),
    "lock_tills": _for_update("SELECT id, x FROM tills WHERE id IN ($1, $2) ORDER BY id"),
    "ring_up": Statement(f"UPDATE tills SET x = (x * 3 + $2) % {MODULUS} WHERE id = $1"),
    "open_order": Statement("INSERT INTO orders (id) VALUES ($1) ON CONFLICT DO NOTHING"),
    "close_order": Statement("DELETE FROM orders WHERE id = $1"),
    "add_line": Statement("INSERT INTO lines (id, parent) VALUES ($1, $2) ON CONFLICT DO NOTHING"),
    "drop_lines": Statement("DELETE FROM lines WHERE parent = $1"),
    "load_pallets": Statement(
        "INSERT INTO pallets (id, bay) SELECT id, (id + $1) % 50 FROM doses"
        f" WHERE id < {PALLETS} ON CONFLICT DO NOTHING"
    ),
    "move_pallet": Statement("UPDATE pallets SET bay = $2 WHERE id = $1"),
    "truncate_pallets": _call("TRUNCATE pallets", "DELETE FROM pallets"),
    "pallets": Statement("SELECT count(*), sum(bay * id), max(_position) FROM pallets {at}"),
    "pallets_in": _in_key_order("SELECT id FROM pallets {at} WHERE bay = $1"),
    "checkpoint": Statement(
        "SELECT split_part(note, chr(10), 2), split_part(note, chr(10), 3)"
        " FROM daybook.checkpoint() AS note",
        modelled=False,
    ),
    "readers": Statement(
        "SELECT count(*) FROM daybook.readers('accounts', '0') WHERE time > '2999-01-01'",
        modelled=False,
    ),
    "inclusion": Statement("SELECT * FROM daybook.inclusion_proof($1, $2)", modelled=False),
    "consistency": Statement("SELECT * FROM daybook.consistency_proof($1, $2)", modelled=False),
    "receipt": Statement(
        "SELECT r ->> 'position', r -> 'answer' -> 'rows' -> 0 ->> 0 FROM (SELECT daybook.receipt("
        "'SELECT sum(n) FROM counters', '{}', NULL)::jsonb AS r) AS signed",
        "SELECT position() - 1, sum(n) FROM counters",
    ),
    "set_retention": _call(
        "CALL daybook.set_retention($1)",
        "UPDATE retention SET period = CAST($1 AS INTEGER) WHERE period <> CAST($1 AS INTEGER)",
    ),
    "stop_retention": _call(
        "CALL daybook.set_retention(NULL)", "UPDATE retention SET period = 0 WHERE period <> 0"
    ),
    "set_password": _password(f"ALTER ROLE {CLERK} PASSWORD '$1'"),
    "create_clerk": _password(f"CREATE ROLE {CLERK} LOGIN PASSWORD '$1'"),
    "drop_clerk": _call(f"DROP ROLE {CLERK}", "UPDATE access SET password = NULL"),
    "add_extra": _ddl("ALTER TABLE forms ADD COLUMN extra BIGINT DEFAULT 7"),
    "add_other": _ddl("ALTER TABLE forms ADD COLUMN other BIGINT"),
    "drop_extra": _ddl("ALTER TABLE forms DROP COLUMN extra"),
    "drop_other": _ddl("ALTER TABLE forms DROP COLUMN other"),
    "rename_extra": _ddl("ALTER TABLE forms RENAME COLUMN extra TO other"),
    "truncate": _call("TRUNCATE forms", "DELETE FROM forms"),
    "drop_forms": _ddl("DROP TABLE forms"),
    "create_forms": _ddl(f"CREATE TABLE forms {_FORM_COLUMNS}"),
    "forms_to_spare": _ddl("ALTER TABLE forms RENAME TO spare"),
    "drafts_to_forms": _ddl("ALTER TABLE drafts RENAME TO forms"),
    "spare_to_drafts": _ddl("ALTER TABLE spare RENAME TO drafts"),
    "file_form": Statement(
        "INSERT INTO forms (id, value) VALUES ($1, $2)"
        " ON CONFLICT (id) DO UPDATE SET value = forms.value + excluded.value"
    ),
    "raise_extra": Statement("UPDATE forms SET extra = extra + $2 WHERE id = $1"),
    "forms": _in_key_order("SELECT * FROM forms {at}"),
    "overdose": Statement("UPDATE doses SET mg = 1000 WHERE id = $1"),
    "blank_dose": Statement("UPDATE doses SET mg = NULL WHERE id = $1"),
    "move_dose": Statement("UPDATE doses SET ward = $2 WHERE id = $1"),
    "recode_dose": Statement("UPDATE doses SET code = $2 WHERE id = $1"),
    "mend_dose": Statement(
        f"UPDATE doses SET mg = $2, ward = id % {WARDS}, code = id WHERE id = $1"
    ),
    "close_ward": Statement("DELETE FROM wards WHERE id = $1"),
    "open_ward": Statement("INSERT INTO wards (id) VALUES ($1) ON CONFLICT DO NOTHING"),
    "doses_coded": _in_key_order("SELECT id, mg FROM doses {at} WHERE code = $1"),
}
for _name, _constraint in CONSTRAINTS.items():
    STATEMENTS[f"add_{_name}"] = _call(_constraint.add, _NOTHING)
    STATEMENTS[f"drop_{_name}"] = _call(_constraint.drop, _NOTHING)
    STATEMENTS[f"breaking_{_name}"] = Statement(f"{_constraint.broken} LIMIT 1")
STATEMENTS |= {
    f"all_{table}": _in_key_order(f"SELECT {columns}, _position FROM {table} {{at}}")
    for table, columns in TABLES.items()
}
