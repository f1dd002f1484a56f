"""On a busy machine, a crowd from far away gets in.

Steps: 800 JDBC clients connect at once, with a round trip of 100 ms.
Expected: all log in. CONTROL=1 shows an idle machine.
"""

import asyncio

from busy import busy_cluster, log_in_with_jdbc
from links import Link
from rig import Cluster, run

CROWD = 800


async def log_in_from_afar(c: Cluster) -> list[str]:
    async def relay(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        answers, requests = await asyncio.open_connection("127.0.0.1", c.ports["proj1"])
        link = Link(delay=0.05)
        await asyncio.gather(link.carry(reader, requests), link.carry(answers, writer))

    server = await asyncio.start_server(relay, "127.0.0.1", 0, backlog=CROWD)
    return await asyncio.to_thread(log_in_with_jdbc, c, server.sockets[0].getsockname()[1], CROWD)


def check() -> list[str]:
    with busy_cluster() as c:
        return asyncio.run(log_in_from_afar(c))


run(check)
