"""Wrong passwords for one role, from one address, can be tried far faster than two a second.

Steps: open 200 connections 25 ms apart, and take each as far as the last SCRAM message. Send each one's proof just
before its 30 s limit for logging in. The last has the right password.
Expected: attempts "wait for each other", half a second each. So about ten are judged in those five seconds.
Got: nearly all are judged, and the right one logs in. The limit drops the login while it holds the turnstile,
which ends the pause early.
"""

import asyncio
import base64
import contextlib
import hashlib
import hmac
import ssl
import struct
import time

from rig import Cluster, run

GUESSES, GAP, LOGIN_LIMIT = 200, 0.025, 30


def message(body: bytes, tag: bytes = b"p") -> bytes:
    return tag + struct.pack("!i", len(body) + 4) + body


async def receive(reader: asyncio.StreamReader) -> tuple[bytes, bytes]:
    tag, length = struct.unpack("!ci", await reader.readexactly(5))
    return tag, await reader.readexactly(length - 4)


def client_final(password: bytes, first: bytes, server_first: bytes) -> bytes:
    nonce, salt, rounds = (field[2:] for field in server_first.split(b","))
    salted = hashlib.pbkdf2_hmac("sha256", password, base64.b64decode(salt), int(rounds))
    key, start = hmac.digest(salted, b"Client Key", "sha256"), b"c=biws,r=" + nonce
    mask = hmac.digest(
        hashlib.sha256(key).digest(), b",".join([first, server_first, start]), "sha256"
    )
    return start + b",p=" + base64.b64encode(bytes(a ^ b for a, b in zip(key, mask)))


async def guess(port: int, trust: ssl.SSLContext, number: int) -> bool:
    await asyncio.sleep(number * GAP)
    began = time.monotonic()
    reader, writer = await asyncio.open_connection("127.0.0.1", port, ssl=trust)
    writer.write(message(struct.pack("!i", 3 << 16) + b"user\0clerk\0\0", b""))
    await receive(reader)
    first = b"n=,r=nonce%d" % number
    writer.write(message(b"SCRAM-SHA-256\0" + struct.pack("!i", len(first) + 3) + b"n,," + first))
    final = client_final(b"guess %d" % number, first, (await receive(reader))[1][4:])
    await asyncio.sleep(began + LOGIN_LIMIT - 0.8 * GAP - time.monotonic())
    writer.write(message(final))
    with contextlib.suppress(asyncio.IncompleteReadError, OSError):
        return (await receive(reader))[0] == b"R"
    return False


async def guess_all(c: Cluster) -> list[bool]:
    trust = ssl.create_default_context(cafile=c.dir / "keys/ca.crt")
    trust.set_alpn_protocols(["postgresql"])
    return await asyncio.gather(
        *(guess(c.ports["proj1"], trust, number) for number in range(GUESSES))
    )


def check() -> list[str]:
    with Cluster() as c:
        admin = c.connect()
        admin.execute(f"CREATE ROLE clerk LOGIN PASSWORD 'guess {GUESSES - 1}'")
        is_in = any(asyncio.run(guess_all(c)))
        time.sleep(1)
        [(judged, seconds)] = admin.execute(
            "SELECT count(*), extract(epoch FROM max(time) - min(time)) FROM daybook.reads WHERE kind = 'failed login'"
        )
        if judged <= 2 * (seconds or 0) + 5:
            return []
        return [
            f"{judged} wrong passwords were judged in {seconds:.1f} s; the right one logged in: {is_in}"
        ]


run(check)
