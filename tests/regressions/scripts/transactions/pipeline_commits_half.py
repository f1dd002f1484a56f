"""A pipelined BEGIN ... COMMIT fails with YD003, and half of it is saved.

Steps: another client holds a lock on stock 1. With libpq's pipeline mode, send
SELECT 1; BEGIN; take 5 from stock 1; Sync; add 5 to stock 2; Sync; COMMIT; Sync.
Expected: neither row changes, as on PostgreSQL, where the lock's timeout fails the block.
Got: the commit's YD003 stands in place of the result of SELECT 1, so the session counts as never having begun a block.
The later messages are read again outside any transaction. Stock 2 gains 5, stock 1 loses nothing, and COMMIT says COMMIT.

CONTROL=1 puts a Sync between SELECT 1 and BEGIN.
"""

import os
import select

from psycopg import pq
from rig import Cluster, run

SYNC = ""
TAKE, ADD = "UPDATE stock SET n = n - 5 WHERE id = 1", "UPDATE stock SET n = n + 5 WHERE id = 2"
MESSAGES = [
    "SELECT 1",
    *[SYNC] * (os.environ.get("CONTROL") == "1"),
    "BEGIN",
    TAKE,
    SYNC,
    ADD,
    SYNC,
    "COMMIT",
    SYNC,
]


def check() -> list[str]:
    with Cluster() as c, c.connect() as holder, c.connect() as db:
        db.execute(
            "CREATE TABLE stock (id INT PRIMARY KEY, n INT); INSERT INTO stock VALUES (1, 10), (2, 10)"
        )
        db.execute("SET daybook.wait_limit = '200ms'")
        holder.execute("BEGIN; SELECT n FROM stock WHERE id = 1 FOR UPDATE")
        raw, answers = db.pgconn, list[str]()
        c.pause("proj1")  # So that the messages arrive together.
        raw.enter_pipeline_mode()
        for statement in MESSAGES:
            if statement == SYNC:
                raw.pipeline_sync()
            else:
                raw.send_query_params(statement.encode(), None)
        raw.flush()
        c.resume("proj1")
        while answers.count("Sync") < MESSAGES.count(SYNC):
            if raw.is_busy():
                if not select.select([raw.socket], [], [], 20)[0]:
                    raise TimeoutError(answers)
                raw.consume_input()
            elif result := raw.get_result():
                answer = (
                    result.error_field(pq.DiagnosticField.SQLSTATE)
                    or result.command_status
                    or b"skipped"
                )
                answers.append(
                    "Sync" if result.status == pq.ExecStatus.PIPELINE_SYNC else answer.decode()
                )
        raw.exit_pipeline_mode()
        holder.execute("ROLLBACK")
        stock = [n for (n,) in holder.execute("SELECT n FROM stock ORDER BY id")]
        return [f"a transfer of 5 turned [10, 10] into {stock}; its answers were {answers}"] * (
            sum(stock) != 20
        )


run(check)
