"""Finds the disk's slow phases, and times a log's syncs beside several loads in each phase.

usage: phases.py SECONDS

The loads take turns of half a second. The first two turns write as fast as they can, which shows the phase.
No part of Daybook runs. It needs Linux, and about 400 MB of room for each second.
"""

import ctypes
import os
import random
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor

# MB a second of new blocks, MB a second over old blocks, and KiB in a piece.
LOADS = [
    (1400, 0, 512),
    (1400, 0, 512),
    (0, 0, 512),
    (150, 0, 512),
    (220, 0, 512),
    (220, 0, 128),
    (300, 0, 512),
    (70, 230, 512),
    (0, 500, 512),
]
TURN_SECONDS = 0.5
SETTLING_SECONDS = 0.08
WRITERS = 12
OLD_BYTES = 200 << 20
WRITE_AND_WAIT = 7


def write_piece(file: int, piece: bytes, offset: int) -> None:
    os.pwrite(file, piece, offset)
    start, length = ctypes.c_int64(offset), ctypes.c_int64(len(piece))
    ctypes.CDLL(None).sync_file_range(file, start, length, WRITE_AND_WAIT)


def turn_at(began: float) -> int:
    return int((time.monotonic() - began) / TURN_SECONDS)


def write_file(path: str, began: float, turns: int, overwrites: bool) -> Counter[int]:
    """Returns the bytes written in each turn."""
    file, contents = os.open(path, os.O_WRONLY | os.O_CREAT), os.urandom(512 << 10)
    if overwrites:
        for offset in range(0, OLD_BYTES, len(contents)):
            write_piece(file, contents, offset)
        os.fdatasync(file)
    time.sleep(max(0, began - time.monotonic()))
    written: Counter[int] = Counter()
    offset, due = 0, began
    while (turn := turn_at(began)) < turns:
        load = LOADS[turn % len(LOADS)]
        rate, piece = load[overwrites] * 1e6 / WRITERS, contents[: load[2] << 10]
        if not rate:
            time.sleep(0.01)
            due = time.monotonic() + random.random() * 0.03
            continue
        time.sleep(max(0, due - time.monotonic()))
        write_piece(file, piece, offset % OLD_BYTES if overwrites else offset)
        offset += len(piece)
        written[turn] += len(piece)
        due = max(due + len(piece) / rate * random.uniform(0.5, 1.5), time.monotonic() - 0.005)
    return written


def time_syncs(path: str, began: float, turns: int) -> list[list[float]]:
    file = os.open(path, os.O_WRONLY | os.O_CREAT)
    waits: list[list[float]] = [[] for _ in range(turns)]
    time.sleep(max(0, began - time.monotonic()))
    while (turn := turn_at(began)) < turns:
        start = time.monotonic()
        os.pwrite(file, bytes(8192), 0)
        os.fdatasync(file)
        if (start - began) % TURN_SECONDS > SETTLING_SECONDS:
            waits[turn].append((time.monotonic() - start) * 1000)
        time.sleep(0.001)
    return waits


def main() -> None:
    turns, began = int(int(sys.argv[1]) / TURN_SECONDS), time.monotonic() + 6
    with tempfile.TemporaryDirectory() as folder, ProcessPoolExecutor(2 * WRITERS) as pool:
        writers = [
            pool.submit(write_file, f"{folder}/{n}", began, turns, n >= WRITERS)
            for n in range(2 * WRITERS)
        ]
        waits = time_syncs(f"{folder}/log", began, turns)
        written = sum((writer.result() for writer in writers), Counter[int]())
    rounds = range(0, turns - 1, len(LOADS))
    fastest = [written[first + 1] / TURN_SECONDS / 1e6 for first in rounds]
    print("the most MB a second in each round:", *map(round, fastest))
    is_slow = [rate < (min(fastest) + max(fastest)) / 2 for rate in fastest]
    for name, phase in ("slow", True), ("quick", False):
        firsts = [first for n, first in enumerate(rounds) if is_slow[n : n + 2] == [phase] * 2]
        for number, load in enumerate(LOADS):
            if times := sorted(wait for first in firsts for wait in waits[first + number]):
                shown = [f"{times[int(len(times) * share)]:.1f}" for share in (0.5, 0.9, 0.99)]
                print(name, load, "median, slowest 10% and 1% in ms:", *shown)


if __name__ == "__main__":
    main()
