"""A JDBC batch in autocommit that starts with a local reason or person, and has no request id, saves most rows without it.

Steps: executeBatch of SET LOCAL and 700 inserts. It needs Java, and the driver in $JDBC_JAR or /usr/share/java/postgresql.jar.
Expected: every row with it, or 25P01 and no row. Got: 446, since the driver sends a Sync after 255 statements, which ends the transaction.
CONTROL=1 turns autocommit off.
"""

import os
import subprocess

from psycopg.conninfo import conninfo_to_dict
from rig import Cluster, run

JAR = os.environ.get("JDBC_JAR", "/usr/share/java/postgresql.jar")
PROGRAM = """
import java.sql.*;
public class Batch {
  public static void main(String[] args) throws Exception {
    try (Connection db = DriverManager.getConnection(args[0], "admin", System.getenv("PASSWORD"))) {
      db.setAutoCommit(args[1].equals("on"));
      Statement batch = db.createStatement();
      batch.addBatch("SET LOCAL daybook." + args[2] + " = 'x'");
      for (int rx = 0; rx < 700; rx++) batch.addBatch("INSERT INTO " + args[2] + " VALUES (" + rx + ")");
      batch.executeBatch();
      if (!db.getAutoCommit()) db.commit();
    } catch (BatchUpdateException refused) {
      if (!refused.getSQLState().equals("25P01") || args[1].equals("off")) throw refused;
      System.out.print("refused");
    }
  }
}
"""


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db:
        (c.scratch / "Batch.java").write_text(PROGRAM)
        login = conninfo_to_dict(c.url)
        url = f"jdbc:postgresql://127.0.0.1:{c.ports['proj1']}/daybook?sslmode=verify-full&sslrootcert={login['sslrootcert']}"
        autocommit = "off" if os.environ.get("CONTROL") == "1" else "on"
        env = {**os.environ, "PASSWORD": str(login["password"])}
        for name in ("reason", "person"):
            db.execute(f"CREATE TABLE {name} (rx INT PRIMARY KEY)")
            java = ["java", "-cp", JAR, str(c.scratch / "Batch.java"), url, autocommit, name]
            refusal = subprocess.run(java, env=env, check=True, timeout=120, stdout=subprocess.PIPE)
            [(rows, named)] = db.execute(f"SELECT count(*), count(_{name}) FROM {name}")
            assert rows == (0 if refusal.stdout else 700), f"{rows} rows after {refusal.stdout!r}"
            wrong += [f"{rows - named} of {rows} rows have no {name}"] * (rows != named)
    return wrong


run(check)
