"""Once the read log's queue is full, an error waits with no limit, and a cancel does not end that.

P54: a statement waits for at most daybook.wait_limit in all. P106: a cancel stops the whole request.
Promise 4: a read with a token waits up to a stated limit, and then refuses.

The log is stopped. Sixty clients with a short wait limit go on retrying a query of 16 KiB, until their refusals have
filled the queue's 128 MiB. Another, with a wait limit of 1 s, sends a read with a token, and cancels it after 4 s.
Expected: YD003 after 1 s, or the end of the connection.
Got: nothing in 10 s. The answer comes only once the log is back.

CONTROL=1 retries a short query.
"""

import os
import secrets
import time
from concurrent.futures import ThreadPoolExecutor, wait

import psycopg
from rig import Cluster, run

IS_CONTROL = os.environ.get("CONTROL") == "1"
CLIENTS, ENOUGH = 60, 11_000


def check() -> list[str]:
    with ThreadPoolExecutor(CLIENTS + 1) as pool, Cluster() as c:
        admin = c.connect()
        admin.execute("CREATE TABLE t (id TEXT PRIMARY KEY); GRANT SELECT ON t TO PUBLIC")
        for n in range(3):
            admin.execute(f"CREATE ROLE app{n} LOGIN PASSWORD 'pw'")
        token = admin.info.parameter_status("daybook.position")
        admin.execute("SET daybook.wait_limit = '1s'")
        clients = [c.connect(user=f"app{n % 3}", password="pw") for n in range(CLIENTS)]
        for client in clients:
            client.execute("SET daybook.wait_limit = '20ms'")
        refusals = [time.monotonic()]

        def retry(client: psycopg.Connection) -> None:
            ids = ", ".join(f"'{secrets.token_hex(16)}'" for _ in range(1 if IS_CONTROL else 450))
            while len(refusals) < ENOUGH and not client.closed:
                try:
                    client.execute(f"SELECT * FROM t WHERE id IN ({ids})", prepare=False)
                except psycopg.Error:
                    refusals.append(time.monotonic())

        c.stop("log1")
        for client in clients:
            pool.submit(retry, client)
        while time.monotonic() - refusals[-1] < 2:
            time.sleep(0.1)
        print(len(refusals), "refusals")
        read = pool.submit(
            admin.execute, f"SELECT * FROM t AT LEAST POSITION {token} WHERE id = 'a'"
        )
        if wait([read], timeout=4).done:
            print("answered:", read.exception())
            return []
        admin.cancel()
        if wait([read], timeout=6).done:
            return ["a read with a wait limit of 1 s waited until it was canceled, after 4 s"]
        c.start("log1")
        wait([read], timeout=20)
        print("with the log back:", read.done() and repr(read.exception()))
        return [
            "a read with a wait limit of 1 s had no answer after 10 s, though it was canceled after 4 s"
        ]


run(check)
