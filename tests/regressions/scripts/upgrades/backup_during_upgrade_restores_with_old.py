"""Until the cluster's version rises it may go back to 0.4.0, so that release must restore what this one backs up.

Steps: each release in turn backs up a cluster of 0.4.0, into one folder, and 0.4.0 restores it. Then the cluster is upgraded.
Expected: the next part is encrypted, this release restores all, and 0.4.0 refuses the backup by its version, not as forged.
`archive set` is refused before the upgrade, and afterwards for that folder, but not for a new one.
DAYBOOK_FOURTH names the binary of 0.4.0.
"""

import os

import rig
from rig import Cluster, daybook, run, wait_for

NEW, OLD = rig.DAYBOOK, os.environ["DAYBOOK_FOURTH"]


def check() -> list[str]:
    rig.DAYBOOK = OLD
    with Cluster() as c:
        folder, layout = c.scratch / "backup", ["--logs", 1, "--projections", 1]
        backup = ["backup", "--config", c.config, "--to", folder]
        restore = ["restore", "--from", folder, "--keys", c.dir, *layout, "--dir"]
        with c.connect() as db:
            for number, build in enumerate([NEW, OLD, NEW, NEW, OLD]):
                rig.DAYBOOK = build
                db.execute(f"CREATE TABLE t{number} (id INT)".encode())
                daybook(*backup).check_returncode()
        daybook(*restore, c.scratch / "back").check_returncode()
        rig.DAYBOOK = NEW
        archive = ["archive", "set", "--config", c.config]
        assert "upgrade every node first" in daybook(*archive, c.scratch / "archive").stderr

        c.stop(*c.ports)
        c.start(*c.ports)
        c.settle()
        wait_for("the version to rise", lambda: "before the upgrade" in daybook(*backup).stderr)
        daybook(*restore, c.scratch / "on").check_returncode()
        assert "is not encrypted" in daybook(*archive, folder).stderr
        daybook(*archive, c.scratch / "archive").check_returncode()
        is_shut = "not checked: the entries" in daybook("verify", "--data", folder).stdout
        rig.DAYBOOK = OLD
        refusal = daybook(*restore, c.scratch / "late").stderr
    wrong = ["the last part is not encrypted"] * (not is_shut)
    return wrong + [f"0.4.0 says: {refusal}"] * ("upgrade Daybook" not in refusal)


run(check)
