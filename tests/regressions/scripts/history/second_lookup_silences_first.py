"""Two views each look up a version, of two records that still exist. Joined, with a test of one's value, they lose bob silently.

Expected: YD002, and then the retained answer by its hint. CONTROL=1 sets no horizon.
"""

from expiry import check_expiry
from rig import Cluster, run


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute(
            "CREATE TABLE rx (id int PRIMARY KEY, n int); CREATE TABLE person (id int PRIMARY KEY, kg int)"
        )
        [(weighed,)] = db.execute("INSERT INTO person VALUES (2, 20) RETURNING _position")
        [(written,)] = db.execute("INSERT INTO rx VALUES (2, 2) RETURNING _position")
        db.execute("UPDATE person SET kg = 70")
        [(horizon,)] = db.execute("UPDATE rx SET n = 12 RETURNING _position")
        db.execute(f"""CREATE TABLE incident (patient text PRIMARY KEY, ref int, written bigint, weighed bigint);
            INSERT INTO incident VALUES ('bob', 2, {written}, {weighed});
            CREATE VIEW doses AS SELECT patient, n FROM incident JOIN history('rx') ON id = ref AND _position = written;
            CREATE VIEW weights AS SELECT patient, kg FROM incident JOIN history('person') ON id = ref AND _position = weighed;
            CREATE VIEW cases AS SELECT patient, n, kg FROM incident
                JOIN history('rx') a ON a.id = ref AND a._position <= written AND (a._until IS NULL OR a._until > written)
                JOIN history('person') b ON b.id = ref AND b._position <= written AND (b._until IS NULL OR b._until > written)""")
        questions = [
            "SELECT patient FROM doses JOIN weights USING (patient) WHERE n < 5",
            "SELECT patient FROM doses JOIN weights USING (patient) WHERE kg < 30",
            "SELECT patient FROM cases WHERE kg * 2 < 60",
        ]
        return check_expiry(db, questions, horizon, [("bob",)])


run(check)
