"""In INSERT ... SELECT ... AS OF, gen_random_uuid() gives the query and the defaults the same values.

Steps: a table has a public id and a secret token, both random. The id comes from its default, and the token from a query AS OF.
Expected: all the values differ.
Got: each row's token is its id.
"""

from rig import Cluster, run


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute(
            "CREATE TABLE patient (id int PRIMARY KEY); INSERT INTO patient VALUES (1), (2), (3)"
        )
        position = db.info.parameter_status("daybook.position")
        db.execute(
            "CREATE TABLE invitation (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), token uuid)"
        )
        db.execute(
            f"INSERT INTO invitation (token) SELECT gen_random_uuid() FROM patient AS OF POSITION {position}"
        )
        values = [value for row in db.execute("SELECT id, token FROM invitation") for value in row]
        if len(set(values)) < len(values):
            return [
                f"{len(values)} calls of gen_random_uuid() gave {len(set(values))} different values"
            ]
    return []


run(check)
