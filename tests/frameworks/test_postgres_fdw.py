"""PostgreSQL reads and writes Daybook's tables through postgres_fdw."""

import psycopg
import servers
from psycopg.conninfo import conninfo_to_dict


def test_foreign_tables(url: str) -> None:
    with psycopg.connect(url, autocommit=True) as ours:
        ours.execute("CREATE TABLE rx (id int PRIMARY KEY, drug text NOT NULL, kg float8)")
        ours.execute(
            "INSERT INTO rx SELECT n, 'd' || n % 3, n / 2.0 FROM generate_series(1, 500) n"
        )
    at = conninfo_to_dict(url)
    with servers.postgres() as other, psycopg.connect(other, autocommit=True) as theirs:
        script = f"""CREATE EXTENSION postgres_fdw;
            CREATE SERVER d FOREIGN DATA WRAPPER postgres_fdw
              OPTIONS (host '{at["host"]}', port '{at["port"]}', dbname 'daybook');
            CREATE USER MAPPING FOR admin SERVER d
              OPTIONS (user 'admin', password '{at["password"]}');
            IMPORT FOREIGN SCHEMA public FROM SERVER d INTO public;
            INSERT INTO rx VALUES (501, 'new', 0); UPDATE rx SET kg = 9 WHERE id = 501;
            DELETE FROM rx WHERE drug = 'd0'; CREATE TABLE copied AS SELECT * FROM rx"""
        theirs.execute(script.encode())
        for table in ("rx", "copied"):
            ask = f"SELECT count(*), sum(kg) FROM {table} WHERE id > 498"
            assert theirs.execute(ask.encode()).fetchall() == [(3, 508.5)]
