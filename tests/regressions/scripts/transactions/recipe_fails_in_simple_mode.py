"""clients.md: the JDBC recipe for a safe retry. settings.md: set_config takes constants or parameters.

The recipe's statements run with `preferQueryMode=simple`, which is common behind poolers.
JDBC then sends each argument in brackets: set_config('daybook.request_id', ('fill-1'), true).
Expected: the write commits.
Got: 0A000, "set_config within a larger statement is not supported".
CONTROL=1 uses the default mode.
"""

import os
import subprocess

from psycopg.conninfo import conninfo_to_dict
from rig import Cluster, run

MODE = "extended" if os.environ.get("CONTROL") == "1" else "simple"
JAR = os.environ.get("JDBC_JAR", "/usr/share/java/postgresql.jar")
PROGRAM = """public class Recipe {
  public static void main(String[] args) throws Exception {
    try (var db = java.sql.DriverManager.getConnection(args[0]);
        var name = db.prepareStatement("SELECT set_config('daybook.request_id', ?, true)");
        var update = db.prepareStatement("UPDATE rx SET fills = fills + 1 WHERE rx_id = ?")) {
      db.setAutoCommit(false);
      name.setString(1, "fill-1");
      update.setString(1, "88-4410");
      try {
        name.execute();
        update.executeUpdate();
        db.commit();
      } catch (java.sql.SQLException error) {
        System.out.print(error.getSQLState() + " " + error.getMessage());
      }
    }
  }
}"""


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute(
            "CREATE TABLE rx (rx_id text PRIMARY KEY, fills int); INSERT INTO rx VALUES ('88-4410', 0)"
        )
        (file := c.scratch / "Recipe.java").write_text(PROGRAM)
        url = f"jdbc:postgresql://127.0.0.1:{c.ports['proj1']}/daybook?sslmode=require&user=admin"
        url += f"&password={conninfo_to_dict(c.url)['password']}&preferQueryMode={MODE}"
        said = subprocess.check_output(["java", "-cp", JAR, file, url], text=True, timeout=50)
        [(fills,)] = db.execute("SELECT fills FROM rx")
        return [] if fills == 1 else [f"expected one fill, got {fills} and {said!r:.90}"]


run(check)
