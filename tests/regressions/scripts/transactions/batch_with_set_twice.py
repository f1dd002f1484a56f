"""A JDBC batch with a SET among its writes is written twice when it is sent again under its request id.

Steps: with JDBC's defaults, set a request id and run a Statement batch of 900 inserts, each after SET daybook.reason (a reason
is used up by each transaction). Do the same again on a new connection, as after a lost reply.
Expected: 900 rows; the repeat is refused with 55000 after its first part, as in 0.4.0.
Got: both runs succeed, and most rows are saved twice, since any SET now ends the guard.
CONTROL=1 leaves the SETs out.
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
    for (int attempt = 0; attempt < 2; attempt++) {
      try (Connection db = DriverManager.getConnection(args[0], "admin", System.getenv("PASSWORD"))) {
        Statement batch = db.createStatement();
        batch.execute("SET daybook.request_id = 'delivery-17'");
        for (int rx = 0; rx < 900; rx++) {
          if (!args[1].equals("1")) batch.addBatch("SET daybook.reason = 'delivery 17'");
          batch.addBatch("INSERT INTO dispensing VALUES (" + rx + ")");
        }
        batch.executeBatch();
        System.out.println("ok");
      } catch (BatchUpdateException refused) {
        System.out.println(refused.getSQLState());
      }
    }
  }
}
"""


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE dispensing (rx INT)")
        (c.scratch / "Batch.java").write_text(PROGRAM)
        url = f"jdbc:postgresql://127.0.0.1:{c.ports['proj1']}/daybook?sslmode=require"
        java = ["java", "-cp", JAR, c.scratch / "Batch.java", url, os.environ.get("CONTROL", "0")]
        password = str(conninfo_to_dict(c.url)["password"])
        subprocess.run(java, env={**os.environ, "PASSWORD": password}, check=True, timeout=120)
        [(rows,)] = db.execute("SELECT count(*) FROM dispensing")
        return [f"a batch of 900 and its repeat left {rows} rows"] * (rows != 900)


run(check)
