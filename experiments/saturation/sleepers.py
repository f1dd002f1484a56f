"""Whether this machine leaves cores idle while threads wait for one, with no Daybook running.

Usage: sleepers.py PROCESSES WORK_MICROSECONDS SLEEP_MICROSECONDS
"""

import random
import sys
import time
from multiprocessing import Process

from threads import watch

SECONDS = 2


def work_and_sleep(work: float, sleep: float) -> None:
    end = time.monotonic() + SECONDS + 1
    while time.monotonic() < end:
        until = time.thread_time() + random.expovariate(1 / work)
        while time.thread_time() < until:
            pass
        if sleep:
            time.sleep(random.expovariate(1 / sleep))


def main() -> None:
    count, work, sleep = (int(it) for it in sys.argv[1:])
    processes = [
        Process(target=work_and_sleep, args=(work / 1e6, sleep / 1e6)) for _ in range(count)
    ]
    for process in processes:
        process.start()
    time.sleep(0.3)
    print(*sys.argv[1:], watch({it.pid or 0: "tool" for it in processes}, SECONDS, 0))
    for process in processes:
        process.join()


if __name__ == "__main__":
    main()
