"""Tells a record that a fault is about to begin, or that all faults have ended."""

import argparse
import time
from pathlib import Path

from record import HEALED, MAINTENANCE, Mark, add_mark

if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("record", type=Path)
    parser.add_argument("kind", help=f"{HEALED}, {MAINTENANCE}, or any name for a fault")
    parser.add_argument("nodes", nargs="*", help="nodes that lose power, or whose disks are hurt")
    parser.add_argument("--alone", default="", metavar="NODE", help="the only one at fault")
    options = parser.parse_args()
    add_mark(options.record, Mark(time.monotonic(), options.kind, options.nodes, options.alone))
