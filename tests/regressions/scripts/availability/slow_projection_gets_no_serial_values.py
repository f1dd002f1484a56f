"""A projection that hears the log 0.4 s late inserts into a table with a serial key, as another keeps doing.

Expected: its inserts commit, since no two write one row. Got: it never had a turn at the counter, so all got `YD003`.
CONTROL=1 leaves out the delay.
"""

from links import Linked
from rig import run
from slow_projection import Connection, Scene, update


def insert(db: Connection) -> None:
    db.execute("INSERT INTO orders (item) VALUES (1)")


def check() -> list[str]:
    with Linked(1, 2) as c:
        scene = Scene(c, 0.4)
        scene.near[0].execute("CREATE TABLE orders (id BIGSERIAL PRIMARY KEY, item INT)")
        # The leader learns that the link is slow.
        scene.play(None, update, 3)
        # Sessions reserve one after another, which on this link would use up their limit.
        scene.far = scene.far[:1]
        near, far = scene.play(insert, insert, 10)
    refused = [it.code for it in near + far if it.code != "ok"]
    return [f"inserts got {refused}"] * bool(refused)


run(check)
