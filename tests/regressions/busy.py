"""Logins on a machine that says it is short of cores. With CONTROL=1 it says that it is idle.

It needs Java, and the JDBC driver in $JDBC_JAR or /usr/share/java/postgresql.jar.
"""

import os
import subprocess
import sys

from psycopg.conninfo import conninfo_to_dict
from rig import Cluster

READY_THREADS = 1 if os.environ.get("CONTROL") == "1" else 9999
JAR = os.environ.get("JDBC_JAR", "/usr/share/java/postgresql.jar")
PROGRAM = """public class Logins {
  public static void main(String[] args) {
    for (int n = Integer.parseInt(args[1]); n > 0; n--) new Thread(() -> {
      try {
        java.sql.DriverManager.getConnection(args[0], "admin", System.getenv("PASSWORD")).close();
      } catch (Exception error) {
        System.out.println(error + " " + error.getCause());
      }
    }).start();
  }
}"""


def busy_cluster() -> Cluster:
    """Call it first: it starts the script again, in a mount namespace of its own."""
    if "OWN_MOUNTS" not in os.environ:
        unshare = ["unshare", "--mount"] + ([] if os.geteuid() == 0 else ["--map-root-user"])
        environment = {**os.environ, "OWN_MOUNTS": "1"}
        os.execvpe("unshare", [*unshare, sys.executable, *sys.argv], environment)

    def show_load(c: Cluster) -> None:
        (c.scratch / "loadavg").write_text(f"1.00 1.00 1.00 {READY_THREADS}/9999 1\n")
        subprocess.run(["mount", "--bind", c.scratch / "loadavg", "/proc/loadavg"], check=True)

    return Cluster(before_start=show_load)


def log_in_with_jdbc(c: Cluster, port: int, count: int) -> list[str]:
    """All at once. By default the driver waits 5 s for the answer to its request for TLS."""
    (c.scratch / "Logins.java").write_text(PROGRAM)
    url = f"jdbc:postgresql://127.0.0.1:{port}/daybook?sslmode=require"
    failures = subprocess.check_output(
        ["java", "-cp", JAR, c.scratch / "Logins.java", url, str(count)],
        env={**os.environ, "PASSWORD": str(conninfo_to_dict(c.url)["password"])},
        text=True,
        timeout=120,
    ).splitlines()
    return [f"{len(failures)} of {count} JDBC logins failed: {first}" for first in failures[:1]]
