"""A role with one grant adds long records to the log at any rate, by cancelling each wait for its turn.

Steps: it sends lookups with 64,000 random bytes as their argument, and cancels any that takes over 2 ms.
Expected: the log takes 64 MiB of them, and then 4 MiB a second, with 2 s in hand. Got: whatever the machine can carry.
CONTROL=1 sends no cancel.
"""

import base64
import os
import select
import time
from concurrent.futures import ThreadPoolExecutor

from rig import Cluster, run, set_mode

MIB, CLIENTS, BYTES = 1 << 20, 8, 64_000


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("""CREATE TABLE rx (id text PRIMARY KEY);
            CREATE ROLE clerk LOGIN PASSWORD 'pw'; GRANT SELECT ON rx TO clerk""")
        set_mode(db, "batched", "clerk")
        clerks = [c.connect(user="clerk", password="pw") for _ in range(CLIENTS)]
        began = time.monotonic()

        def send(number: int) -> None:
            link = clerks[number].pgconn
            for _ in range(250):
                argument = base64.b64encode(os.urandom(BYTES * 3 // 4))
                link.send_query_params(b"SELECT id FROM rx WHERE id = $1", [argument])
                while link.flush() or link.is_busy():
                    if not select.select([link.socket], [], [], 0.002)[0]:
                        _ = os.environ.get("CONTROL") == "1" or clerks[number].cancel()
                    link.consume_input()
                while link.get_result():
                    pass

        with ThreadPoolExecutor(CLIENTS) as threads:
            list(threads.map(send, range(CLIENTS)))
        took = time.monotonic() - began
        [(count,)] = db.execute("SELECT count(*) FROM daybook.reads WHERE parameters[1] > ''")
        counted, allowed = count * (BYTES - 1024) / MIB, 64 + 4 * (took + 2) + 2
        print(f"{counted:.0f} MiB in {took:.1f} s")
        return [f"{counted:.0f} MiB of records, where {allowed:.0f} are allowed"] * (
            counted > allowed
        )


run(check)
