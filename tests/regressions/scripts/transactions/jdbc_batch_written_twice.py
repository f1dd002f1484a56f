"""A JDBC batch that is sent again under its request id is written twice, but for its first 255 rows.

Steps: with JDBC's defaults, set a request id and a reason, and run executeBatch of 1,000 inserts. Do the same again
on a new connection, as after a lost reply. It needs Java, and the driver in $JDBC_JAR or
/usr/share/java/postgresql.jar.
Expected: 1,000 rows, each with the reason, or a refusal. "A request id makes it safe to send again."
Got: both runs succeed, and there are 1,745 rows, of which 255 have the reason. The driver puts a Sync after every 255
or so statements, the first of those transactions uses the id up, and the others run with none.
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
    boolean autocommit = args[1].equals("on");
    for (int attempt = 0; attempt < 2; attempt++) {
      try (Connection db = DriverManager.getConnection(args[0], "admin", System.getenv("PASSWORD"))) {
        db.setAutoCommit(autocommit);
        db.createStatement().execute("SET daybook.request_id = 'delivery-17'");
        db.createStatement().execute("SET daybook.reason = 'delivery 17'");
        PreparedStatement insert = db.prepareStatement("INSERT INTO dispensing (rx) VALUES (?)");
        for (int rx = 0; rx < 1000; rx++) { insert.setInt(1, rx); insert.addBatch(); }
        insert.executeBatch();
        if (!autocommit) db.commit();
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
            "CREATE TABLE dispensing (id BIGINT GENERATED ALWAYS AS IDENTITY PRIMARY KEY, rx INT)"
        )
        (c.scratch / "Batch.java").write_text(PROGRAM)
        login = conninfo_to_dict(c.url)
        url = f"jdbc:postgresql://127.0.0.1:{c.ports['proj1']}/daybook?sslmode=verify-full&sslrootcert={login['sslrootcert']}"
        autocommit = "off" if os.environ.get("CONTROL") == "1" else "on"
        java = ["java", "-cp", JAR, c.scratch / "Batch.java", url, autocommit]
        subprocess.run(
            java, env={**os.environ, "PASSWORD": str(login["password"])}, check=True, timeout=120
        )
        [(rows, distinct, named)] = db.execute(
            "SELECT count(*), count(DISTINCT rx), count(_reason) FROM dispensing"
        )
        line = f"a batch of 1,000 and its repeat left {rows} rows for {distinct} prescriptions, {named} with the reason"
        return [line] * (rows != distinct)


run(check)
