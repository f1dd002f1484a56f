"""A JDBC batch of many requests, each with its own id and COMMIT, saves a row twice when it is sent again.

JDBC cuts the batch after 255 statements, inside one request. The COMMIT before it has reset the count of statements,
so the first part passes for a short batch, and the rest is let through with no id.
Expected: 60 lines, or 55000 for the rest. CONTROL=1 sends 40 requests, which JDBC does not cut.
"""

import os
import subprocess

from psycopg.conninfo import conninfo_to_dict
from rig import Cluster, run

JAR = os.environ.get("JDBC_JAR", "/usr/share/java/postgresql.jar")
ORDERS = 40 if os.environ.get("CONTROL") == "1" else 60
PROGRAM = """
import java.sql.*;
public class Batch {
  public static void main(String[] args) throws Exception {
    for (int attempt = 0; attempt < 2; attempt++) {
      try (Connection db = DriverManager.getConnection(args[0], "admin", System.getenv("PASSWORD"))) {
        Statement batch = db.createStatement();
        for (int k = 0; k < Integer.parseInt(args[1]); k++) {
          batch.addBatch("SET daybook.request_id = 'order-" + k + "'");
          batch.addBatch("INSERT INTO orders VALUES (" + k + ")");
          batch.addBatch("UPDATE stock SET n = n - 1");
          batch.addBatch("INSERT INTO lines VALUES (" + k + ")");
          batch.addBatch("SET daybook.reason = 'sold'");
          batch.addBatch("COMMIT");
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
        db.execute("CREATE TABLE orders (k INT); CREATE TABLE lines (k INT)")
        db.execute("CREATE TABLE stock (n INT); INSERT INTO stock VALUES (100)")
        (c.scratch / "Batch.java").write_text(PROGRAM)
        url = f"jdbc:postgresql://127.0.0.1:{c.ports['proj1']}/daybook?sslmode=require"
        java = ["java", "-cp", JAR, c.scratch / "Batch.java", url, str(ORDERS)]
        password = str(conninfo_to_dict(c.url)["password"])
        subprocess.run(java, env={**os.environ, "PASSWORD": password}, check=True, timeout=120)
        [(rows,)] = db.execute("SELECT count(*) FROM lines")
        return [f"{ORDERS} requests and their repeats left {rows} lines"] * (rows != ORDERS)


run(check)
