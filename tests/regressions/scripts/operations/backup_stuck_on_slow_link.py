"""Over a slow link, `backup` can never get past one large entry, so no later write is ever saved.

Steps: the backup's machine reaches the log replica at 16 Mbit/s, through a relay. One transaction writes 24 MB that do not
compress, as one part of an `import` of scanned documents does. A small write follows. Then `backup` runs.
Expected: it takes some 12 s for that entry, and exits with 0 (P93).
Got: each request is cut off after 10 s and starts again from its first byte. After 30 s the command fails, and so does
every later run. At the largest entry, 64 MiB, the same holds for any link under 54 Mbit/s.

CONTROL=1 writes the same rows as 24 transactions, over the same link.
"""

import os
import shutil
import socket
import threading
import time

from rig import Cluster, daybook, run

CONTROL = os.environ.get("CONTROL") == "1"
BYTES_A_SECOND = 2_000_000


def pump(source: socket.socket, sink: socket.socket) -> None:
    try:
        due = time.monotonic()
        while data := source.recv(65536):
            sink.sendall(data)
            due = max(due, time.monotonic() - 0.1) + len(data) / BYTES_A_SECOND
            time.sleep(max(0, due - time.monotonic()))
    except OSError:
        pass
    for end in source, sink:
        try:
            end.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass


def relay(listener: socket.socket, port: int) -> None:
    while True:
        near, _ = listener.accept()
        far = socket.create_connection(("127.0.0.1", port))
        for ends in (near, far), (far, near):
            threading.Thread(target=pump, args=ends, daemon=True).start()


def check() -> list[str]:
    with Cluster() as c:
        with c.connect() as db:
            db.execute("CREATE TABLE scans (id INT PRIMARY KEY, page BYTEA)")
            db.execute("SET daybook.wait_limit = '60s'")
            if not CONTROL:
                db.execute("BEGIN")
            for n in range(24):
                db.execute("INSERT INTO scans VALUES (%s, %b)", [n, os.urandom(1_000_000)])
            if not CONTROL:
                db.execute("COMMIT")
            db.execute("INSERT INTO scans VALUES (99, NULL)")
            position = db.info.parameter_status("daybook.position")

        listener = socket.create_server(("127.0.0.1", 0))
        threading.Thread(target=relay, args=(listener, c.ports["log1"]), daemon=True).start()
        machine = c.scratch / "backup-machine"
        shutil.copytree(c.dir / "keys", machine / "keys")
        config = c.config.read_text().replace(
            f':{c.ports["log1"]}"', f':{listener.getsockname()[1]}"'
        )
        (machine / "cluster.toml").write_text(config)

        for _ in range(2):
            done = daybook("backup", "--config", machine, "--to", c.scratch / "backup", timeout=70)
            if done.returncode == 0:
                return []
        saved = sorted(os.listdir(c.scratch / "backup"))
        return [
            f"two backups of {position} entries failed, and saved only {saved}: {done.stderr.strip()}"
        ]


run(check)
