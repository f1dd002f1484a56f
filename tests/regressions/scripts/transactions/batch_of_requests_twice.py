"""A JDBC batch of 60 requests, each with its own id and COMMIT, is sent twice. In autocommit, JDBC commits after 255 statements, inside one request.
Expected: in autocommit the first run gets 55000, and its repeat adds nothing. With autocommit off, two runs save it once.
CONTROL=1 leaves out the runs in autocommit.
"""

from rig import Cluster, run
from tries import batch_is_refused_or_whole, java

PROGRAM = """
db.setAutoCommit(%s);
Statement batch = db.createStatement();
for (int k = 0; k < 60; k++) {
  if (!db.getAutoCommit() && k > 0) batch.addBatch("BEGIN");
  batch.addBatch("SET daybook.request_id = '%s-" + k + "'");
  batch.addBatch("SET daybook.reason = 'sold'");
  batch.addBatch("INSERT INTO orders VALUES (" + k + ")");
  batch.addBatch("UPDATE stock SET n = n - 1");
  batch.addBatch("INSERT INTO lines VALUES (" + k + ")");
  batch.addBatch("COMMIT");
}
batch.executeBatch();
"""


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE orders (k INT); CREATE TABLE lines (k INT)")
        db.execute("CREATE TABLE stock (n INT); INSERT INTO stock VALUES (1000)")

        def send(request_id: str, autocommit: bool) -> str:
            return java(c, PROGRAM % (str(autocommit).lower(), request_id))

        return batch_is_refused_or_whole(c, send, "lines", 60)


run(check)
