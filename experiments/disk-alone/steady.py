"""Writes to a disk at a steady rate, as twelve stores do, and times a log's syncs beside that.

usage: steady.py MB_A_SECOND SECONDS

No part of Daybook runs, so a stall here belongs to the disk. It needs Linux, and room for all that it writes.
"""

import ctypes
import os
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor

WRITERS = 12
PIECE_BYTES = 512 << 10
PIECES_IN_FILE = 32
REPORTED_SECONDS = 3
START_WRITING, WRITE_AND_WAIT = 2, 7


def write_back(file: int, piece: int, flags: int) -> None:
    start, length = ctypes.c_int64(piece * PIECE_BYTES), ctypes.c_int64(PIECE_BYTES)
    ctypes.CDLL(None).sync_file_range(file, start, length, flags)


def write_files(prefix: str, bytes_a_second: float, seconds: int) -> int:
    began, written, contents = time.monotonic(), 0, os.urandom(PIECE_BYTES)
    while time.monotonic() < began + seconds:
        file = os.open(f"{prefix}-{written}", os.O_WRONLY | os.O_CREAT)
        for piece in range(PIECES_IN_FILE):
            written += os.write(file, contents)
            write_back(file, max(piece - 1, 0), WRITE_AND_WAIT)
            write_back(file, piece, START_WRITING)
            time.sleep(max(0, began + written / bytes_a_second - time.monotonic()))
        os.fdatasync(file)
        os.close(file)
    return written


def time_syncs(path: str, seconds: int) -> list[list[float]]:
    file, began = os.open(path, os.O_WRONLY | os.O_CREAT), time.monotonic()
    spans: list[list[float]] = [[] for _ in range(0, seconds, REPORTED_SECONDS)]
    while (start := time.monotonic()) < began + seconds:
        os.pwrite(file, bytes(8192), 0)
        os.fdatasync(file)
        spans[int(start - began) // REPORTED_SECONDS].append((time.monotonic() - start) * 1000)
        time.sleep(0.001)
    return spans


def main() -> None:
    megabytes, seconds = map(int, sys.argv[1:])
    with tempfile.TemporaryDirectory() as folder, ProcessPoolExecutor(WRITERS) as pool:
        share = megabytes * 1e6 / WRITERS
        writers = [
            pool.submit(write_files, f"{folder}/{n}", share, seconds) for n in range(WRITERS)
        ]
        spans = [sorted(span) or [0] for span in time_syncs(f"{folder}/log", seconds)]
        print(f"{sum(writer.result() for writer in writers) / seconds / 1e6:.0f} MB a second")
    for name, share in ("median", 0.5), ("slowest 1%", 0.99):
        waits = " ".join(f"{span[int(len(span) * share)]:.1f}" for span in spans)
        print(f"{name} of the syncs in each {REPORTED_SECONDS} s, ms: {waits}")


if __name__ == "__main__":
    main()
