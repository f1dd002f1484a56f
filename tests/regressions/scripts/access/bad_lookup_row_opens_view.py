"""One bad value in a view's lookup table lets its reader spell out every hidden row of the main table (P81; S78 gives away only the row at fault).

Steps: a view shows the patients of the wards that `staff` lists for `current_user`, with `ward::int`. One of the nurse's rows there says 'n/a'.
She has no grant on either table, and asks the view for `id = N AND dx LIKE GUESS`, a letter at a time.
Expected: every query fails alike, as in 0.5.0. Got: the diagnoses of all other wards, whose own values are sound.
CONTROL=1 leaves out the bad row.
"""

import os

import psycopg
from rig import Cluster, run

BAD = "" if os.environ.get("CONTROL") == "1" else ", ('nurse', 'n/a')"
SCHEMA = f"""CREATE ROLE nurse LOGIN PASSWORD 'pw'; CREATE TABLE patient (id int PRIMARY KEY, ward int, dx text);
INSERT INTO patient VALUES (1, 1, 'flu'), (2, 2, 'hiv'), (3, 3, 'gout');
CREATE TABLE staff (who text, ward text); INSERT INTO staff VALUES ('nurse', '1'){BAD};
CREATE VIEW listed AS SELECT * FROM patient WHERE ward IN (SELECT ward::int FROM staff WHERE who = current_user);
CREATE VIEW joined AS SELECT p.* FROM patient p JOIN staff s ON p.ward = s.ward::int WHERE who = current_user;
GRANT SELECT ON listed, joined TO nurse"""


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db:
        db.execute(SCHEMA)
        nurse = c.connect(user="nurse", password="pw")

        def fails(view: str, patient: int, start: str) -> bool:
            try:
                nurse.execute(f"SELECT 1 FROM {view} WHERE id = {patient} AND dx LIKE '{start}%'")
            except psycopg.DataError:
                return True
            return False

        for view in ("listed", "joined"):
            for patient in (2, 3):
                word = ""
                while (
                    len(
                        fit := [
                            it
                            for it in "abcdefghijklmnopqrstuvwxyz"
                            if fails(view, patient, word + it)
                        ]
                    )
                    == 1
                ):
                    word += fit[0]
                if word:
                    wrong.append(
                        f"{view}: expected to learn nothing of hidden patient {patient}, got {word!r}"
                    )
    return wrong


run(check)
