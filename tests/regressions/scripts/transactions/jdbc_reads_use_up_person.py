"""A write silently loses its local person, if JDBC cuts its text before the first write (the rest of S48).

Steps: no fault. With JDBC's defaults, one text has `SET LOCAL daybook.person`, 300 queries and an insert.
Expected: the row has its person, or the text is refused, as it is with a reason (P198).
Got: no error, and the row has no person.
CONTROL=1 turns autocommit off. Needs Java, and JDBC_JAR or /usr/share/java/postgresql.jar.
"""

import os
import subprocess

from psycopg.conninfo import conninfo_to_dict
from rig import Cluster, run

JAR = os.environ.get("JDBC_JAR", "/usr/share/java/postgresql.jar")
PROGRAM = """import java.sql.*;
public class Send {
  interface Work { void on(Connection c) throws SQLException; }
  static void send(String url, Work work) throws SQLException {
    try (Connection c = DriverManager.getConnection(url)) {
      c.setAutoCommit(!"1".equals(System.getenv("CONTROL")));
      try {
        work.on(c);
        if (!c.getAutoCommit()) c.commit();
        System.out.println("no error");
      } catch (SQLException e) { System.out.println(e.getSQLState()); }
    }
  }
  public static void main(String[] a) throws SQLException {
    send(a[0], c -> c.createStatement().execute("SET LOCAL daybook.person = 'alice';"
        + "SELECT count(*) FROM w;".repeat(300) + "INSERT INTO w VALUES ('after reads')"));
  }
}"""


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute(
            "CREATE ROLE app LOGIN PASSWORD 'pw'; CREATE TABLE w (x text); GRANT ALL ON w TO app"
        )
        source, name = c.scratch / "Send.java", conninfo_to_dict(c.url)["dbname"]
        source.write_text(PROGRAM)
        url = f"jdbc:postgresql://127.0.0.1:{c.ports['proj1']}/{name}?user=app&password=pw"
        subprocess.run(["java", "-cp", JAR, source, url], check=True, timeout=120)
        rows = db.execute("SELECT x, _person, _reason, count(*) FROM w GROUP BY 1, 2, 3").fetchall()
        print(rows)
        return [
            f"{x}: {n} saved without their label" for x, who, why, n in rows if not (who or why)
        ]


run(check)
