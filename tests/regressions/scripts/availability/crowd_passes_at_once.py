"""On a busy machine, a crowd that outlasts the line of logins does not then begin all at once.

Steps: 900 clients ask for TLS together, and are too slow to go on.
Expected: each is answered within JDBC's 5 s, and no half of them within 0.5 s. CONTROL=1 has a crowd of 100.
"""

import asyncio
import os
import struct
import time

import busy
from rig import run

CROWD = 100 if os.environ.get("CONTROL") == "1" else 900
ASK_TLS = struct.pack("!II", 8, 80877103)


async def times_of_answers(port: int) -> list[float]:
    async def ask(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> float:
        writer.write(ASK_TLS)
        assert await reader.read(1) == b"S"
        return time.monotonic() - began

    clients = [await asyncio.open_connection("127.0.0.1", port) for _ in range(CROWD)]
    began = time.monotonic()
    return sorted(await asyncio.gather(*(ask(*client) for client in clients)))


def check() -> list[str]:
    busy.READY_THREADS = 9999
    with busy.busy_cluster() as c:
        times = asyncio.run(times_of_answers(c.ports["proj1"]))
    densest = min(last - first for first, last in zip(times, times[CROWD // 2 :], strict=False))
    print(f"half within {densest:.2f} s, and all within {times[-1]:.2f} s")
    rushed = [f"half of the crowd began within {densest:.2f} s"] * (densest < 0.5)
    return rushed + [f"the last waited {times[-1]:.1f} s"] * (times[-1] > 5)


run(check)
