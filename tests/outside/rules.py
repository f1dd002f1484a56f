"""Probes of what is refused in place of a guess: labels, and history that the horizon has cut."""

from collect import Connection, connect, position
from edges import ask, verdict
from rig import Rig
from wire import Cluster

ADD = "INSERT INTO fills VALUES (1)"


def used_labels(cluster: Cluster, admin: Connection) -> None:
    for setting in ("daybook.request_id", "daybook.reason"):
        for how, first in (("writes", ADD), ("fails", "SELECT 1 / 0")):
            db = connect(cluster, "proj2")
            ask(admin, "DELETE FROM fills")
            ask(db, f"SET {setting} = '{how}'")
            ask(db, first)
            ask(db, f"BEGIN; RESET {setting}; ROLLBACK")
            local = f"BEGIN; SET LOCAL {setting} = 'local {how}'; {ADD}; COMMIT"
            got = [ask(db, sql) for sql in (ADD, local, ADD, f"RESET {setting}", ADD)]
            got += ask(admin, "SELECT count(*) FROM fills")
            wanted = ["55000", [], "55000", [], [], (2 + (how == "writes"),)]
            promise = f"P101 once a transaction {how}, a plain {setting} blocks writes until RESET"
            verdict(got == wanted, promise, got)


def unused_labels(cluster: Cluster) -> None:
    db = connect(cluster, "proj2")
    namings = (
        "SET LOCAL daybook.request_id = 'u'",
        "SELECT set_config('daybook.reason', 'u', true)",
    )
    got = [ask(db, sql) for sql in namings]
    verdict(got == ["25P01"] * 2, "P102 a local label that nothing uses is refused", got)


def other_senders(cluster: Cluster, admin: Connection) -> None:
    def order(person: str, shop: str) -> object:
        settings = {"daybook.person": person, "app.shop": shop, "daybook.request_id": "order-17"}
        labels = "".join(f"SET LOCAL {name} = '{value}'; " for name, value in settings.items())
        sql = f"BEGIN; {labels}INSERT INTO orders VALUES (current_setting('app.shop')); COMMIT"
        return ask(connect(cluster, "proj3"), sql)

    ask(admin, "CREATE TABLE orders (shop TEXT)")
    got = [order("ann", "1"), order("bo", "1"), order("ann", "2"), order("ann", "1")]
    got.append(ask(admin, "SELECT shop FROM orders"))
    wanted = [[], "22023", "22023", [], [("1",)]]
    verdict(got == wanted, "P15 a repeat needs the first try's person and settings", got)


def cut_history(admin: Connection) -> None:
    ask(admin, "UPDATE t SET note = 'second' WHERE id = 1")
    start = position(admin)
    ask(admin, "UPDATE t SET note = 'third' WHERE id = 1")
    later = position(admin)
    fixed = [
        f"SELECT * FROM history('t', {start})",
        f"SELECT count(*) FROM history('t', {start}) a JOIN history('t', {start}) b USING (id)",
        f"SELECT * FROM history('t') WHERE _position > {start}",
    ]
    bare = [
        "SELECT count(*) FROM history('t')", "SELECT DISTINCT id FROM history('t')",
        "SELECT * FROM history('t') LIMIT 1", "SELECT * FROM history('t') WHERE note = 'warfarin'",
        "SELECT * FROM history('t') JOIN t USING (id)", "SELECT lag(note) OVER () FROM history('t')",
        "SELECT * FROM t WHERE EXISTS (SELECT 1 FROM history('t'))",
        f"SELECT * FROM history('t') AS OF POSITION {later}",
    ]  # fmt: skip
    before = [ask(admin, sql) for sql in fixed + bare]
    assert all(isinstance(it, list) and it for it in before), before
    ask(admin, f"CALL daybook.advance_horizon({start})")
    got = [ask(admin, sql) for sql in fixed + bare]
    wanted = before[: len(fixed)] + ["YD002"] * len(bare)
    verdict(got == wanted, "P111 the horizon refuses each question that names no start", got)
    got = ask(admin, "SELECT _position, _op FROM history('t') WHERE id = 1")
    wanted = [(start, "initial"), (later, "update")]
    verdict(got == wanted, "P39 a listing starts with the row at the horizon", got)
    ask(admin, f"CALL daybook.advance_horizon({later})")
    got = [ask(admin, sql) for sql in fixed]
    verdict(got == ["YD002"] * len(fixed), "P111 and the others once it passes their start", got)


def rules(rig: Rig, cluster: Cluster, admin: Connection) -> None:
    ask(admin, "CREATE TABLE fills (n INT)")
    used_labels(cluster, admin)
    unused_labels(cluster)
    other_senders(cluster, admin)
    cut_history(admin)
