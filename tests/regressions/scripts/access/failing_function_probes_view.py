"""A setting that makes a view's function in FROM fail lets its reader spell out hidden rows (P81; the changelog: "A bad setting no longer lets a view's reader probe its hidden rows").

Steps: a view shows the wards that a JSON setting lists: `WHERE ward IN (SELECT jsonb_array_elements_text(current_setting('app.wards')::jsonb))`.
The reader sets it to '{}', which is JSON but no array, and asks for each diagnosis.
Expected: every query fails alike, as in 0.5.0.
Got: only those fail that a hidden row fits. The same with a negative LIMIT.
CONTROL=1 gives each setting a good value.
"""

import os

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
S = "current_setting('app.wards')"
#: In `limited`, no value of the setting shows ward b, since `allowed` lacks it.
VIEWS = {
    "listed": (
        f"SELECT ward FROM allowed WHERE ward IN (SELECT jsonb_array_elements_text({S}::jsonb))",
        '["a"]',
        "{}",
    ),
    "plain": (f"SELECT jsonb_array_elements_text({S}::jsonb)", '["a"]', "{}"),
    "limited": (f"SELECT ward FROM allowed LIMIT {S}::int", "1", "-1"),
}


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db:
        db.execute("""CREATE ROLE nurse LOGIN PASSWORD 'pw'; CREATE TABLE allowed (ward text PRIMARY KEY); INSERT INTO allowed VALUES ('a');
            CREATE TABLE patient (id int PRIMARY KEY, ward text, dx text); INSERT INTO patient VALUES (1, 'a', 'flu'), (2, 'b', 'hiv')""")
        nurse = c.connect(user="nurse", password="pw")
        for name, (wards, good, bad) in VIEWS.items():
            db.execute(
                f"CREATE VIEW {name} AS SELECT * FROM patient WHERE ward IN ({wards}); GRANT SELECT ON {name} TO nurse"
            )
            nurse.execute("SELECT set_config('app.wards', %s, false)", [good if CONTROL else bad])

            def ask(dx: str, name: str = name) -> object:
                try:
                    return nurse.execute(
                        f"SELECT id FROM {name} WHERE id = 2 AND dx = %s", [dx]
                    ).fetchall()
                except psycopg.Error as error:
                    return error.sqlstate

            if ask("hiv") != ask("gout"):
                wrong.append(
                    f"{name}: expected one answer, got {ask('hiv')} for the hidden row's value and {ask('gout')} for another"
                )
    return wrong


run(check)
