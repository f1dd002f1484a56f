#!/usr/bin/env python3
"""The load of `benchmark ageing`: steady writes that leave the live rows level, and checked reads.

Each transaction writes a prescription, dispenses one, and deletes the one that is a retention period
old, with its dispensings. Each pharmacy has keys of its own, so it knows the answer to every question
about them. An error or a wrong answer ends the run.
"""

import argparse
import bisect
import math
import random
import time
from collections import deque
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import psycopg

SCHEMA = """
CREATE TABLE aged_prescriptions (rx_id BIGINT PRIMARY KEY, patient_id BIGINT NOT NULL,
  fills INTEGER NOT NULL, directions TEXT NOT NULL);
CREATE INDEX ON aged_prescriptions (patient_id);
CREATE TABLE aged_dispensings (rx_id BIGINT, fill INTEGER, lot TEXT NOT NULL, PRIMARY KEY (rx_id, fill))
"""
WRITE = """BEGIN;
INSERT INTO aged_prescriptions VALUES (%(new)s, %(patient)s, 0, %(directions)s);
UPDATE aged_prescriptions SET fills = fills + 1 WHERE rx_id = %(filled)s;
INSERT INTO aged_dispensings VALUES (%(filled)s, %(fill)s, %(lot)s);
DELETE FROM aged_dispensings WHERE rx_id = %(old)s;
DELETE FROM aged_prescriptions WHERE rx_id = %(old)s;
COMMIT; SHOW daybook.position"""
READ = """SELECT p.rx_id, fills, directions, (SELECT count(*) FROM aged_dispensings d WHERE d.rx_id = p.rx_id)
FROM aged_prescriptions p"""
READ_AS_OF = """SELECT rx_id, fills, directions,
  (SELECT count(*) FROM aged_dispensings AS OF POSITION %(at)s WHERE rx_id = %(id)s)
FROM aged_prescriptions AS OF POSITION %(at)s WHERE patient_id = %(patient)s AND rx_id = %(id)s"""

# For each pharmacy. It is low, so that a slow commit does not lower the rate.
WRITES_A_SECOND = 10
PHARMACIES_IN_A_PROCESS = 10
WRITES_FOR_EACH_READ = 2
# A pharmacy's keys start at its number times this.
KEYS = 10**9
# It asks about positions up to this many periods old, and requires those past EXPIRED to be refused.
ASKED, EXPIRED = 2.0, 1.8

Row = tuple[int, int, str, int]
# Of writes, answers and refusals.
Counts = tuple[int, int, int]


def patient_of(rx_id: int) -> int:
    return rx_id * 2654435761 % 1_000_003


@dataclass
class Prescription:
    directions: str
    written: int
    fills: list[int] = field(default_factory=list)
    deleted: int | None = None

    def rows_at(self, rx_id: int, position: int) -> list[Row]:
        if position < self.written or (self.deleted is not None and self.deleted <= position):
            return []
        fills = bisect.bisect_right(self.fills, position)
        return [(rx_id, fills, self.directions, fills)]


class Pharmacy:
    def __init__(self, url: str, number: int, period: float) -> None:
        self.db = psycopg.connect(url, autocommit=True)
        self.db.execute("SET daybook.wait_limit = '30s'")
        self.random, self.period = random.Random(number), period
        self.first = self.next = number * KEYS
        self.live = round(period * WRITES_A_SECOND)
        self.words = [self.random.randbytes(4).hex() for _ in range(200)]
        self.model: dict[int, Prescription] = {}
        # For each recent write: when it was sent, its position, and the prescription that it made.
        self.writes: deque[tuple[float, int, int]] = deque()
        self.answers = self.refusals = 0

    def write(self) -> None:
        new, old, sent = self.next, self.next - self.live, time.monotonic()
        filled = self.random.randint(max(self.first, old + 1), new)
        made = self.model[new] = Prescription(" ".join(self.random.choices(self.words, k=16)), 0)
        values: dict[str, Any] = {"new": new, "old": old, "filled": filled}
        values |= {"patient": patient_of(new), "directions": made.directions}
        values |= {"fill": len(self.model[filled].fills), "lot": self.random.randbytes(8).hex()}
        made.written = int(
            psycopg.ClientCursor(self.db).execute(WRITE, values).set_result(-1).fetchall()[0][0]
        )
        self.model[filled].fills.append(made.written)
        if old in self.model:
            self.model[old].deleted = made.written
        self.writes.append((sent, made.written, new))
        self.next += 1
        while self.writes[0][0] < sent - ASKED * self.period:
            self.model.pop(self.writes.popleft()[2] - 2 * self.live, None)

    def read(self) -> None:
        """Asks about a prescription that was live at some recent position, or deleted, or yet to come."""
        sent, position, newest = self.random.choice(self.writes)
        around = newest + self.random.randint(-self.live * 5 // 4, self.live // 8)
        rx_id = min(max(self.first, around), self.next - 1)
        periods = (time.monotonic() - sent) / self.period
        try:
            values = {"at": position, "id": rx_id, "patient": patient_of(rx_id)}
            rows = self.db.execute(READ_AS_OF, values).fetchall()
        except psycopg.Error as error:
            if error.sqlstate != "YD002" or time.monotonic() - sent < self.period:
                raise
            self.refusals += 1
            return
        self.require(
            rows == self.model[rx_id].rows_at(rx_id, position), f"{rx_id} at {position}: {rows}"
        )
        self.require(
            periods < EXPIRED, f"position {position} has not expired after {periods:.1f} periods"
        )

    def read_everything(self) -> None:
        query = f"{READ} WHERE rx_id BETWEEN %s AND %s ORDER BY rx_id"
        rows = self.db.execute(query, [self.first, self.first + KEYS - 1]).fetchall()
        now = self.writes[-1][1]
        expected = [row for rx_id, it in self.model.items() for row in it.rows_at(rx_id, now)]
        self.require(rows == expected, f"the rows from {self.first} on")

    def require(self, holds: bool, question: str) -> None:
        if not holds:
            raise RuntimeError(f"WRONG ANSWER for {question}")
        self.answers += 1


def work(url: str, number: int, period: float, seconds: float) -> Counts:
    pharmacy, began, count = Pharmacy(url, number, period), time.monotonic(), 0
    began += pharmacy.random.random() / WRITES_A_SECOND
    while time.monotonic() < began + seconds:
        time.sleep(max(0, began + count / WRITES_A_SECOND - time.monotonic()))
        if time.monotonic() > began + count / WRITES_A_SECOND + period / 2:
            raise RuntimeError("the cluster is half a period behind the load; lower the rate")
        pharmacy.write()
        count += 1
        if count % WRITES_FOR_EACH_READ == 0:
            pharmacy.read()
    pharmacy.read_everything()
    return count, pharmacy.answers, pharmacy.refusals


def work_together(urls: list[str], numbers: range, period: float, seconds: float) -> list[Counts]:
    with ThreadPoolExecutor(len(numbers)) as pool:
        return list(pool.map(lambda it: work(urls[it % len(urls)], it, period, seconds), numbers))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("urls", type=Path, help="a file with one URL for each projection")
    for name in ("rate", "period", "seconds"):
        parser.add_argument(f"--{name}", type=int, required=True)
    args = parser.parse_args()
    urls, count = args.urls.read_text().split(), max(1, args.rate // WRITES_A_SECOND)
    with psycopg.connect(urls[0], autocommit=True) as db:
        db.execute(SCHEMA)
        db.execute(f"CALL daybook.set_retention('{args.period} seconds')")
    print("running", flush=True)
    processes = math.ceil(count / PHARMACIES_IN_A_PROCESS)
    with ProcessPoolExecutor(processes) as pool:
        shares = [range(first + 1, count + 1, processes) for first in range(processes)]
        jobs = [pool.submit(work_together, urls, it, args.period, args.seconds) for it in shares]
        counts = [counts for job in jobs for counts in job.result()]
    writes, answers, refusals = map(sum, zip(*counts, strict=True))
    print(
        f"{writes // args.seconds} writes a second; {answers} right answers, and {refusals} refusals of expired ones"
    )


if __name__ == "__main__":
    main()
