"""A JDBC batch of 900 inserts, each after SET daybook.reason, is sent twice under one request id. JDBC commits every 255 statements.
Expected: in autocommit the first run gets 55000, and its repeat adds nothing. As one transaction, two runs save it once.
CONTROL=1 leaves out the runs in autocommit.
"""

from rig import Cluster, run
from tries import batch_is_refused_or_whole, java

PROGRAM = """
db.setAutoCommit(%s);
Statement batch = db.createStatement();
batch.execute("SET daybook.request_id = '%s'");
for (int rx = 0; rx < 900; rx++) {
  batch.addBatch("SET daybook.reason = 'delivery 17'");
  batch.addBatch("INSERT INTO dispensing VALUES (" + rx + ")");
}
batch.executeBatch();
if (!db.getAutoCommit()) db.commit();
"""


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE dispensing (k INT)")

        def send(request_id: str, autocommit: bool) -> str:
            return java(c, PROGRAM % (str(autocommit).lower(), request_id))

        wrong = batch_is_refused_or_whole(c, send, "dispensing", 900)
        reasons = db.execute("SELECT DISTINCT _reason FROM dispensing").fetchall()
        return wrong + [f"the reasons are {reasons}"] * (reasons != [("delivery 17",)])


run(check)
