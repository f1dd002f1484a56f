"""A network device that gives back each packet a little later. Not every kernel has `netem`."""

import fcntl
import os
import select
import struct
import threading
import time
from collections import deque

#: From linux/if_tun.h.
_TUNSETIFF, _IFF_TUN, _IFF_NO_PI = 0x400454CA, 0x0001, 0x1000


def start(name: str, seconds: float | None) -> None:
    """With `None`, it gives back nothing."""
    device = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(device, _TUNSETIFF, struct.pack("16sH", name.encode(), _IFF_TUN | _IFF_NO_PI))
    threading.Thread(target=_relay, args=(device, seconds), daemon=True).start()


def _relay(device: int, seconds: float | None) -> None:
    held: deque[tuple[float, bytes]] = deque()
    while True:
        wait = max(0.0, held[0][0] - time.monotonic()) if held else None
        if select.select([device], [], [], wait)[0]:
            packet = os.read(device, 1 << 16)
            if seconds is not None:
                held.append((time.monotonic() + seconds, packet))
        while held and held[0][0] <= time.monotonic():
            os.write(device, held.popleft()[1])
