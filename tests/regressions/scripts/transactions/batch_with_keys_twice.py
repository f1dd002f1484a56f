"""A JDBC batch with generated keys, sent again under its request id, is written twice but for its first row.

Expected: 20 rows, or 55000 as for other batches. CONTROL=1 asks for no generated keys.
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
    int keys = args[1].equals("on") ? Statement.RETURN_GENERATED_KEYS : Statement.NO_GENERATED_KEYS;
    for (int attempt = 0; attempt < 2; attempt++) {
      try (Connection db = DriverManager.getConnection(args[0], "admin", System.getenv("PASSWORD"))) {
        db.createStatement().execute("SET daybook.request_id = 'delivery-17'");
        db.createStatement().execute("SET daybook.reason = 'delivery 17'");
        PreparedStatement insert = db.prepareStatement("INSERT INTO dispensing (rx) VALUES (?)", keys);
        for (int rx = 0; rx < 20; rx++) { insert.setInt(1, rx); insert.addBatch(); }
        insert.executeBatch();
      } catch (BatchUpdateException refused) {
        System.out.println(refused.getSQLState());
      }
    }
  }
}
"""


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute(
            "CREATE TABLE dispensing (id BIGINT GENERATED ALWAYS AS IDENTITY PRIMARY KEY, rx INT, note TEXT)"
        )
        (c.scratch / "Batch.java").write_text(PROGRAM)
        login = conninfo_to_dict(c.url)
        url = f"jdbc:postgresql://127.0.0.1:{c.ports['proj1']}/daybook?sslmode=verify-full&sslrootcert={login['sslrootcert']}"
        keys = "off" if os.environ.get("CONTROL") == "1" else "on"
        java = ["java", "-cp", JAR, c.scratch / "Batch.java", url, keys]
        subprocess.run(
            java, env={**os.environ, "PASSWORD": str(login["password"])}, check=True, timeout=120
        )
        [(rows, distinct, named)] = db.execute(
            "SELECT count(*), count(DISTINCT rx), count(_reason) FROM dispensing"
        )
        line = f"a batch of 20 and its repeat left {rows} rows for {distinct} prescriptions, {named} with the reason"
        return [line] * (rows != distinct)


run(check)
