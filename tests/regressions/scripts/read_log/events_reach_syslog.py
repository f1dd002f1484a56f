"""Every action reaches rsyslog through `audit follow | logger`, while things are killed under load.

Steps: clients write and look up patients, and an officer goes through a script of actions. Meanwhile the
follower's projection is killed and left down, the follower is killed, the leader is killed, and the
follower's projection is frozen.
Expected: rsyslog has each acknowledged action, and exactly the log's events by id. No line has a patient.
"""

import contextlib
import itertools
import shutil
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from typing import Any

import following
import psycopg
from following import Event
from rig import Cluster, run, wait_for

MARK = "jane_doe"
ROUNDS = 4
RSYSLOG = """global(workDirectory="{folder}" maxMessageSize="64k")
module(load="imtcp")
input(type="imtcp" address="127.0.0.1" port="{port}")
template(name="line" type="string" string="%msg%\\n")
action(type="omfile" file="{folder}/audit.jsonl" template="line")
"""
Action = tuple[str, str | None, str | None]


class Scene:
    def __init__(self, c: Cluster) -> None:
        self.c, self.port = c, c.base_port + 199
        self.is_over = threading.Event()
        #: The kind, object and person of each event that must arrive.
        self.done: list[Action] = []
        self.lookups = 0
        self.numbers = itertools.count()

    def received(self) -> list[Event]:
        file = self.c.scratch / "audit.jsonl"
        return following.events_in(file.read_text() if file.exists() else "")

    @contextlib.contextmanager
    def syslog(self) -> Iterator[None]:
        config = self.c.scratch / "rsyslog.conf"
        config.write_text(RSYSLOG.format(folder=self.c.scratch, port=self.port))
        program = shutil.which("rsyslogd") or "/usr/sbin/rsyslogd"
        command = ["setpriv", "--pdeathsig", "KILL", program, "-n", "-iNONE", "-f", str(config)]
        with subprocess.Popen(command) as daemon:
            try:
                probe = [*self.logger(), "--no-act", "probe"]
                wait_for("rsyslog", lambda: not subprocess.call(probe, stderr=subprocess.DEVNULL))
                yield
            finally:
                daemon.terminate()

    def logger(self) -> list[str]:
        return f"logger --tcp --server 127.0.0.1 --port {self.port} --size 65536".split()

    def start_follower(self) -> None:
        self.follower = following.start(self.c, subprocess.PIPE)
        self.sender = subprocess.Popen(self.logger(), stdin=self.follower.stdout)
        assert self.follower.stdout
        self.follower.stdout.close()

    def kill_follower(self) -> None:
        self.follower.kill()
        self.follower.wait()
        assert self.sender.wait(60) == 0

    def keep_doing(self, work: Callable[[psycopg.Connection[Any]], None]) -> None:
        for name in itertools.cycle(self.c.projections):
            with (
                contextlib.suppress(psycopg.OperationalError, psycopg.DatabaseError),
                self.c.connect(name, connect_timeout="2") as db,
            ):
                work(db)
            if self.is_over.wait(0.02):
                return

    def load(self, db: psycopg.Connection[Any]) -> None:
        for key in range(200):
            db.execute("UPDATE rx SET fills = fills + 1 WHERE id = %s", [f"{MARK} {key}"])
            db.execute("SELECT * FROM rx WHERE id = %s", [f"{MARK} {key}"])
            self.lookups += 1

    def act(self, db: psycopg.Connection[Any]) -> None:
        n = next(self.numbers)
        person, role, table = f"officer {n}", f"role{n}", f"table{n}"
        db.execute(f"SET daybook.person = '{person}'".encode())
        script = [
            (f"CREATE ROLE {role} LOGIN PASSWORD '{MARK}'", "create role", role),
            (f"CREATE TABLE {table} (note TEXT DEFAULT '{MARK}')", "create table", table),
            (f"GRANT SELECT ON {table} TO {role}", "grant", table),
            (f"ALTER ROLE {role} PASSWORD '{MARK}!'", "set password", role),
            (f"SELECT * FROM {table} WHERE note = '{MARK}'", "read", table),
            (f"CALL daybook.place_hold('{MARK} {n}', 1)", "place hold", None),
            (f"CALL daybook.release_hold('{MARK} {n}')", "release hold", None),
            ("CALL daybook.set_retention('7 years')", "set retention", None),
            (f"CREATE POLICY p ON {table} USING (note = '{MARK}')", "create policy", table),
        ]
        for sql, kind, subject in script:
            db.execute(sql.encode())
            self.done.append((kind, subject, person))
        with contextlib.suppress(psycopg.errors.InvalidTextRepresentation):
            db.execute(f"SELECT '{MARK}'::int".encode())
        self.done.append(("refusal", None, person))
        self.c.connect(
            self.c.projections[n % 3], user=role, password=f"{MARK}!", connect_timeout="2"
        ).close()
        self.done.append(("login", role, None))

    def followed(self) -> str:
        """The projection of the follower's last login, once the stream has passed the present."""
        [up, *_] = [it for it in self.c.projections if self.c.alive(it)]
        with self.c.connect(up) as db:
            db.execute("SELECT count(*) FROM daybook.reads WHERE time > now()")
            [(position,)] = db.execute("SELECT position FROM daybook.applied")
        self.wait_for_cursor(position)
        logins = [it for it in self.received() if (it["kind"], it["role"]) == ("login", "siem")]
        return str(max(logins, key=lambda it: it["time"])["detail"]["projection"])

    def wait_for_cursor(self, position: int) -> None:
        def has_passed() -> bool:
            assert self.follower.poll() is None, self.c.output("follower").read_text()
            return following.saved_position(self.c) >= position

        wait_for(f"the cursor to pass {position}", has_passed, 120)

    def go_on(self) -> None:
        """Waits until the follower has saved a few more positions."""
        self.wait_for_cursor(following.saved_position(self.c) + 1)
        self.wait_for_cursor(following.saved_position(self.c) + 1)
        self.wait_for_cursor(following.saved_position(self.c) + 1)

    def disturb(self) -> None:
        c = self.c
        for number in range(ROUNDS):
            self.go_on()
            victim = self.followed()
            c.kill(victim)
            self.go_on()
            c.start(victim)
            c.settle()
            time.sleep(number / ROUNDS)
            self.kill_follower()
            self.start_follower()
        leader = c.leader()
        c.kill(leader)
        self.go_on()
        c.start(leader)
        victim = self.followed()
        c.pause(victim)
        self.go_on()
        c.resume(victim)
        c.settle()


def action_of(event: Event) -> Action:
    subject = event["role"] if event["kind"] == "login" else event["object"]
    return event["kind"], subject, event["person"]


def check() -> list[str]:
    with Cluster(logs=3, projections=3) as c:
        with c.connect() as db:
            db.execute(following.ROLE)
            db.execute("CREATE TABLE rx (id TEXT PRIMARY KEY, fills INT)")
            db.execute(
                "INSERT INTO rx SELECT %s || n, 0 FROM generate_series(0, 199) n", [f"{MARK} "]
            )
        scene = Scene(c)
        work = [scene.load, scene.load, scene.act]
        clients = [threading.Thread(target=scene.keep_doing, args=[it], daemon=True) for it in work]
        with scene.syslog():
            scene.start_follower()
            for client in clients:
                client.start()
            scene.disturb()
            scene.is_over.set()
            for client in clients:
                client.join()
            # A clean stop commits the records of logins too.
            c.stop(*c.projections)
            c.start(*c.projections)
            c.settle()
            last = following.present(c)
            scene.wait_for_cursor(last)
            scene.kill_follower()
            expected = following.in_log(c, last)
            final = following.ids(expected)[-1]
            wait_for("rsyslog to write", lambda: final in following.ids(scene.received()))
        received = [it for it in scene.received() if it["position"] <= last]

    by_id = dict(zip(following.ids(expected), expected, strict=True))
    wrong = [f"the id {it} is missing" for it in by_id.keys() - following.ids(received)]
    wrong += [
        f"{it} is not in the log" for it in received if by_id.get((it["position"], it["n"])) != it
    ]
    wrong += [f"{it} did not arrive" for it in set(scene.done) - set(map(action_of, received))]
    wrong += [f"{it} shows a patient" for it in received if MARK in str(it)]
    reads = sum((it["kind"], it["object"]) == ("read", "rx") for it in expected)
    if reads < scene.lookups:
        wrong.append(f"{scene.lookups} lookups were answered, and {reads} are events")
    assert len({it[0] for it in scene.done}) == 11 and scene.lookups, "the load did not run"
    repeats = len(received) - len(by_id)
    print(f"{len(by_id)} events, {repeats} repeats, {len(scene.done)} actions, {reads} lookups")
    return wrong


run(check)
