"""One bad row of another nurse makes a policy that looks up a view hide good rows, with no error.

Steps: the policy of `chart` is EXISTS (SELECT FROM active WHERE active.patient = chart.id AND nurse = current_user).
The view `active` keeps the rows of `care` WHERE code::int > 0. The nurse may read the view, but not `care`.
Patients 1 and 3 to 10 are hers. Patient 2 is another nurse's, and has the code 'n/a'.
Expected: she sees and updates 9 charts, as on the build before and on 0.5.0, or at worst gets an error.
Got: 1 chart, and UPDATE 1, with no error. Her receipt for that count, signed by this build, is refuted by this build's replay.
The same follows with a view that also reads a setting, and with one that has an IN.
CONTROL=1 grants her `care` too.
"""

import os

from rig import Cluster, daybook, run


def check(more: str) -> list[str]:
    wrong = []
    with Cluster() as c:
        a = c.connect()
        a.execute("CREATE ROLE nurse LOGIN PASSWORD 'pw'")
        a.execute(f"""CREATE TABLE care (patient INT PRIMARY KEY, nurse TEXT, code TEXT);
            INSERT INTO care SELECT g, 'nurse', '1' FROM generate_series(1, 10) g;
            UPDATE care SET nurse = 'other', code = 'n/a' WHERE patient = 2;
            CREATE VIEW active AS SELECT * FROM care WHERE code::int > 0{more};
            CREATE TABLE chart (id INT PRIMARY KEY, n INT); INSERT INTO chart SELECT generate_series(1, 10), 0;
            GRANT SELECT ON active TO nurse; GRANT ALL ON chart TO nurse;
            ALTER TABLE chart ENABLE ROW LEVEL SECURITY;
            CREATE POLICY own ON chart USING (EXISTS (SELECT FROM active WHERE active.patient = chart.id AND nurse = current_user))""")
        if os.environ.get("CONTROL"):
            a.execute("GRANT SELECT ON care TO nurse")
        nurse = c.connect(user="nurse", password="pw")
        if (seen := [id for (id,) in nurse.execute("SELECT id FROM chart ORDER BY id")]) != [
            1,
            *range(3, 11),
        ]:
            wrong.append(f"she sees only the charts {seen}")
        if (tag := nurse.execute("UPDATE chart SET n = 1").statusmessage) != "UPDATE 9":
            wrong.append(f"her update of all her charts gives {tag}")
        [(text,)] = nurse.execute(
            "SELECT daybook.receipt('SELECT count(*) FROM chart', NULL, NULL)::text"
        )
        (receipt := c.scratch / "receipt").write_text(text)
        c.stop(*c.ports)
        done = daybook(
            "receipt",
            "verify",
            receipt,
            "--keys",
            c.config,
            "--signers",
            1,
            "--log",
            c.dir / "log1",
        )
        if done.returncode:
            wrong.append(f"her receipt fails: {done.stderr.split('FAILED')[-1].strip()}")
    return wrong


MORE = [
    "",
    " AND nurse <> current_setting('application_name')",
    " AND nurse IN (SELECT nurse FROM care WHERE patient = 1 AND code::int > 0)",
]
run(lambda: [f"{more!r}: {line}" for more in MORE for line in check(more)])
