"""One role prepares short queries of a wide table. It must be refused, or take less than its 768 MiB.

With the plans' 256 MiB and the settings' 320 MiB, growth of 2 GiB is too much. CONTROL=1 selects one column.
"""

import os
import re
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from rig import Cluster, run

LIMIT_KIB = 2 << 20
NAME = "c" * 55
SHOWN = f"{NAME}0" if os.environ.get("CONTROL") else "*"


def small(c: Cluster) -> None:
    text = re.sub(r"(?ms)^\[settings\].*?(?=^\[|\Z)", "", c.config.read_text())
    c.config.write_text(text + "\n[settings]\nstore_memory_mib = 64\nquery_memory_mib = 256\n")


def check() -> list[str]:
    with Cluster(before_start=small) as c:
        status = Path(f"/proc/{c.processes['proj1'].pid}/status")

        def size() -> int:
            return int(re.findall(r"RssAnon:\s*(\d+)", status.read_text())[0])

        c.connect().execute(
            "CREATE TABLE w (" + ", ".join(f"{NAME}{n} INT" for n in range(1000)) + ")"
        )
        sessions, first = [c.connect() for _ in range(8)], size()

        def prepare(seat: int) -> None:
            for n in range(3000):
                sql = f"SELECT {SHOWN} FROM w t{seat}_{n}".encode()
                result = sessions[seat].pgconn.prepare(f"p{n}".encode(), sql)
                if result.error_message or size() - first > LIMIT_KIB:
                    return

        with ThreadPoolExecutor(8) as pool:
            list(pool.map(prepare, range(8)))
        grown = size() - first
        return [f"grew by {grown >> 10} MiB, and nothing was refused"] if grown > LIMIT_KIB else []


run(check)
