"""An error quotes a row that a view leaves out, if the view joins a group that casts it.

Steps: a view joins each patient's highest result to the patients who are released. Bob is not, and his result is no number.
Expected: no error that quotes it.
Got: 22P02 with bob's result, for a reader of the view alone.
"""

import psycopg
from rig import Cluster, run


def check() -> list[str]:
    with Cluster() as c, c.connect() as admin:
        admin.execute("""
            CREATE ROLE reader LOGIN PASSWORD 'pw';
            CREATE TABLE labs (id int PRIMARY KEY, patient text, result text);
            INSERT INTO labs VALUES (1, 'ann', '2.5'), (2, 'bob', 'HIV-1 REACTIVE');
            CREATE TABLE released (patient text PRIMARY KEY);
            INSERT INTO released VALUES ('ann');
            CREATE VIEW highest AS SELECT * FROM
                (SELECT patient, max(result::numeric) FROM labs GROUP BY patient) g JOIN released USING (patient);
            GRANT SELECT ON highest TO reader""")
        try:
            c.connect(user="reader", password="pw").execute("SELECT * FROM highest")
        except psycopg.DataError as error:
            return [str(error)] * ("REACTIVE" in str(error))
        return []


run(check)
