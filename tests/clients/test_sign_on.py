"""Logins by a real OpenID provider's tokens, and by client certificates."""

import ssl
import subprocess
import time
import urllib.request
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path
from urllib.parse import urlencode

import psycopg
import pytest
import servers
from drivers import JAVA
from identities import DAY, Authority, Provider, bearing, encoded, new_key
from psycopg.conninfo import conninfo_to_dict, make_conninfo
from test_drivers import Db
from test_pooler import pooler

SCHEMA = """
CREATE TABLE rx (id INT PRIMARY KEY); GRANT ALL ON rx TO PUBLIC;
CREATE ROLE staff LOGIN PASSWORD 'old'; ALTER ROLE staff SET daybook.login = 'token';
CREATE ROLE analysts LOGIN; ALTER ROLE analysts SET daybook.login = 'oauth';
CREATE ROLE app LOGIN; ALTER ROLE app SET daybook.login = 'cert';
CREATE ROLE clerk LOGIN PASSWORD 'clerk!'
"""
SETTINGS = """
[clients]
ssl_ca_file = "../company/root.crt"
ssl_crl_file = "../company/root.crl"
[oidc]
issuer = "{issuer}"
audience = "daybook"
role_claim = "groups"
scope = "groups"
"""
WHO = "SELECT session_user || '/' || current_setting('daybook.person') AS who"


@dataclass
class Company:
    folder: Path
    url: str
    provider: Provider
    authority: Authority

    def login(self, user: str, **options: str) -> str:
        return make_conninfo(self.url, user=user, **{"password": ""} | options)

    def connect(self, user: str, **options: str) -> Db:
        return psycopg.connect(self.login(user, **options), autocommit=True)

    def by_psycopg(self, user: str, **options: str) -> str:
        """Who it is, or else why it was refused."""
        try:
            with self.connect(user, **options) as db:
                [(who,)] = db.execute(WHO.encode())
                return str(who)
        except psycopg.OperationalError as error:
            return str(error)

    def by_psql(self, user: str, **options: str) -> str:
        command = ["psql", self.login(user, **options), "-XAtwc", WHO]
        return subprocess.check_output(command, text=True).strip()

    def by_jdbc(self, user: str, **options: str) -> str:
        given = conninfo_to_dict(self.url)
        query = urlencode({"user": user, "sslmode": "require"} | options)
        url = f"jdbc:postgresql://{given['host']}:{given['port']}/daybook?{query}"
        command = [*JAVA, str(Path(__file__).with_name("Statements.java")), url, "true"]
        shown = subprocess.check_output(command, input=f"{WHO} WHERE ? = 1\t1\n", text=True)
        return shown.strip().removeprefix("rows who=")

    def ask(self, sql: str) -> list[tuple[object, ...]]:
        with psycopg.connect(self.url) as db:
            return db.execute(sql.encode()).fetchall()

    def failed_logins(self, role: str) -> int:
        # A query of the reads hurries their batch, which the events then have.
        self.ask("SELECT count(*) FROM daybook.reads")
        failed = f"kind = 'failed login' AND role = '{role}' AND sqlstate = '28000'"
        return len(self.ask(f"SELECT 1 FROM daybook.events(0) WHERE {failed}"))


def wait_until(holds: Callable[[], bool]) -> None:
    deadline = time.monotonic() + 80
    while not holds():
        assert time.monotonic() < deadline
        time.sleep(0.2)


@pytest.fixture(scope="module")
def company(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Company]:
    top = tmp_path_factory.mktemp("sign-on")
    with ExitStack() as held, servers.daybook_once(top / "db") as url:
        provider = Provider(servers.reserve_ports(held))
        held.callback(provider.stop)
        provider.start()
        company = Company(top / "db", url, provider, Authority(top / "company"))
        with psycopg.connect(url) as db:
            db.execute(SCHEMA.encode())
        assert "has no [oidc]" in company.by_psycopg("staff", password=provider.token("ana"))
        assert "has no ssl_ca_file" in company.by_psycopg("app")
        with (top / "db/cluster.toml").open("a") as config:
            config.write(SETTINGS.format(issuer=provider.issuer))
        wait_until(lambda: "showed no certificate" in company.by_psycopg("app"))
        wait_until(lambda: company.by_psycopg("staff", password=provider.token("bo")) == "staff/bo")
        yield company


@pytest.mark.parametrize("client", [Company.by_psql, Company.by_jdbc, Company.by_psycopg])
def test_each_client_logs_in_by_token_certificate_and_password(
    company: Company, client: Callable[..., str]
) -> None:
    assert client(company, "staff", password=company.provider.token("ana")) == "staff/ana"
    assert client(company, "app", **company.authority.issue("app")) == "app/"
    stale = company.authority.issue("clerk", -DAY)
    assert client(company, "clerk", password="clerk!", **stale) == "clerk/"


def test_libpq_finds_the_provider_and_sends_a_bearer_token(
    company: Company, monkeypatch: pytest.MonkeyPatch
) -> None:
    # libpq wants HTTPS even on loopback.
    monkeypatch.setenv("PGOAUTHDEBUG", "UNSAFE")
    provider = company.provider
    options = {"oauth_issuer": provider.issuer, "oauth_client_id": "psycopg"}
    with bearing(provider.token("ana")) as asked:
        assert company.by_psycopg("analysts", **options) == "analysts/ana"
    discovery = f"{provider.issuer}/.well-known/openid-configuration"
    assert asked == [(discovery.encode(), b"openid groups")]
    with bearing(provider.token("bo")):
        assert "does not name this role" in company.by_psycopg("analysts", **options)
    wait_until(lambda: company.failed_logins("analysts") > 0)
    assert company.failed_logins("analysts") == 1, "asking for the provider is no failed login"


def test_a_bad_token_gets_a_reason_and_an_event_and_is_kept_nowhere(company: Company) -> None:
    provider = company.provider
    good, now = provider.token("ana"), int(time.time())
    unsigned = encoded(b'{"alg":"none"}') + f".{good.split('.')[1]}."
    cases = [
        ("old", "not a JSON Web Token"),
        (unsigned, "not a JSON Web Token"),
        # On a slow machine, the fetch that this starts may not end in time.
        (provider.altered(good, new_key()), "key"),
        (provider.altered(good, exp=now - 120), "has expired"),
        (provider.altered(good, nbf=now + 3600), "not valid yet"),
        (provider.altered(good, aud="payroll"), "another audience"),
        (provider.altered(good, iss="https://id.example"), "another issuer"),
        (provider.token("cy"), "does not name this role"),
        (provider.altered(good, padding="a" * 49_000), "at most 65535 bytes"),
        (provider.altered(good, padding="a" * 3_000_000), "at most 65535 bytes"),
    ]
    before = company.failed_logins("staff")
    for token, reason in cases:
        assert reason in company.by_psycopg("staff", password=token)
    large = provider.altered(good, padding="a" * 48_000)
    assert company.by_psycopg("staff", password=large + "\r\n") == "staff/ana"
    assert "password authentication failed" in company.by_psycopg(good, password=good)
    wait_until(lambda: company.failed_logins("staff") >= before + len(cases))

    secret = good.split(".")[1][:40]
    assert secret not in repr(company.ask("SELECT * FROM daybook.reads"))
    logs = [path.read_text() for path in company.folder.rglob("proj*.log") if path.is_file()]
    assert any("another audience" in text for text in logs)
    assert not any(secret in text or good[:40] in text for text in logs)


def test_a_bad_certificate_gets_a_reason_and_an_event(company: Company, tmp_path: Path) -> None:
    authority, before = company.authority, company.failed_logins("app")
    cases = [
        ({}, "showed no certificate"),
        (authority.issue("clerk"), "common name is not this role"),
        (authority.issue("app", -DAY), "has expired"),
        (Authority(tmp_path / "other").issue("app"), "not one that an authority"),
    ]
    for options, reason in cases:
        assert reason in company.by_psycopg("app", **options)
    wait_until(lambda: company.failed_logins("app") >= before + len(cases))

    lost, kept = authority.issue("app"), authority.issue("app")
    assert company.by_psycopg("app", **lost) == "app/"
    earlier = (authority.folder / "root.crl").read_bytes()
    time.sleep(1.1)  # A list's date is in whole seconds.
    authority.revoke(lost)
    wait_until(lambda: "has been revoked" in company.by_psycopg("app", **lost))

    # The newest list counts, even if it has been added after an earlier one.
    newest = (authority.folder / "root.crl").read_bytes()
    (authority.folder / "root.crl").write_bytes(earlier)
    wait_until(lambda: company.by_psycopg("app", **lost) == "app/")
    (authority.folder / "root.crl").write_bytes(earlier + newest)
    wait_until(lambda: "has been revoked" in company.by_psycopg("app", **lost))
    (authority.folder / "root.crl").write_text("half a file")
    log = next(company.folder.rglob("proj1.log"))
    wait_until(lambda: "must hold one or more revocation lists" in log.read_text())
    assert "has been revoked" in company.by_psycopg("app", **lost)
    assert company.by_psycopg("app", **kept) == "app/"
    authority.revoke()


def test_keys_rotate_and_known_ones_outlast_the_provider(company: Company) -> None:
    provider = company.provider
    first, [old], new = provider.token("ana"), provider.keys, new_key()
    provider.start(new, old)
    second = provider.token("bo")
    wait_until(lambda: company.by_psycopg("staff", password=second) == "staff/bo")
    assert company.by_psycopg("staff", password=first) == "staff/ana"
    provider.start(new)
    wait_until(lambda: "none of the identity" in company.by_psycopg("staff", password=first))

    provider.stop()
    assert "does not answer" in company.by_psycopg("staff", password=first)
    assert company.by_psycopg("staff", password=second) == "staff/bo"
    assert company.by_psycopg("clerk", password="clerk!") == "clerk/"
    provider.start()


def test_a_session_ends_with_its_token_once_its_transaction_has(company: Company) -> None:
    provider = company.provider
    good = provider.token("ana")

    def connect() -> Db:
        """With a token that has five seconds left, by the most that clocks may differ."""
        token = provider.altered(good, exp=int(time.time()) - 55)
        try:
            return company.connect("staff", password=token)
        except psycopg.OperationalError as error:
            assert "has expired" in str(error)
            return connect()

    while True:
        busy = connect()
        try:
            busy.execute("BEGIN; INSERT INTO rx VALUES (1)")
            break
        except psycopg.OperationalError:
            continue
    idle = connect()
    open_now = f"SELECT 1 FROM pg_stat_activity WHERE pid = {idle.info.backend_pid}"
    wait_until(lambda: not company.ask(open_now))
    with pytest.raises(psycopg.errors.AdminShutdown, match="token has expired"):
        idle.execute("SELECT 1")
    open_now = f"SELECT 1 FROM pg_stat_activity WHERE pid = {busy.info.backend_pid}"
    busy.execute("COMMIT")
    wait_until(lambda: not company.ask(open_now))
    assert company.ask("SELECT _person FROM rx WHERE id = 1") == [("ana",)]


def test_no_pooler_and_no_prepared_request_changes_the_person(company: Company) -> None:
    login = company.login("staff", password=company.provider.token("ana"))
    with pooler(login) as pooled, ExitStack() as held:
        clients = [psycopg.connect(pooled, autocommit=True, prepare_threshold=None) for _ in "ab"]
        for number, db in enumerate([held.enter_context(db) for db in clients] * 2):
            with pytest.raises(psycopg.errors.CantChangeRuntimeParam):
                db.execute("SET daybook.person = 'bo'")
            db.execute("RESET daybook.person")
            db.execute("INSERT INTO rx VALUES (%s)", [10 + number])

    given = conninfo_to_dict(company.url)
    trust = ssl.create_default_context(cafile=str(given["sslrootcert"]))
    direct = urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=trust)

    def straight_requests() -> str:
        address = f"https://{given['host']}:{given['port']}/metrics"
        with urllib.request.build_opener(*direct).open(address) as page:
            return str(next(line for line in page if b'path="straight"' in line))

    with psycopg.connect(login, autocommit=True) as db:
        own, before = db.pgconn, straight_requests()
        own.prepare(b"name", b"SELECT set_config('daybook.person', $1, false)")
        own.prepare(b"write", b"INSERT INTO rx VALUES ($1)")

        def request(person: bytes, key: int) -> bool:
            own.enter_pipeline_mode()
            own.send_query_prepared(b"name", [person])
            own.send_query_prepared(b"write", [str(key).encode()])
            own.pipeline_sync()
            results = [own.get_result() for _ in range(5)]
            own.exit_pipeline_mode()
            return all(
                it is None or it.status != psycopg.pq.ExecStatus.FATAL_ERROR for it in results
            )

        keys = iter(range(100, 100_000))
        wait_until(lambda: request(b"ana", next(keys)) and straight_requests() != before)
        assert not request(b"bo", next(keys))
    assert company.ask("SELECT DISTINCT _actor, _person FROM rx") == [("staff", "ana")]
