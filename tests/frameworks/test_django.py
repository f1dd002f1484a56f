"""A stock Django project, through its own commands."""

import json
import os
import shutil
import subprocess
import sys
from pathlib import Path

FIRST_ROWS = """from pharmacy.models import *
Prescription.objects.create(patient=Patient.objects.create(name='Ann'), quantity=30)"""
NEXT_ID = "from pharmacy.models import *; print(Patient.objects.create(name='Bob').id)"


def test_migrations_fixtures_and_tests(url: str, tmp_path: Path) -> None:
    site = shutil.copytree(Path(__file__).with_name("django_site"), tmp_path / "site")
    env = os.environ | {"DATABASE_URL": url, "DJANGO_SETTINGS_MODULE": "settings"}

    def manage(*words: str) -> str:
        command = [sys.executable, "-m", "django", *words]
        return subprocess.check_output(command, cwd=site, env=env, text=True)

    manage("makemigrations")
    manage("migrate")
    manage("shell", "-c", FIRST_ROWS)
    env["SECOND_VERSION"] = "1"
    manage("makemigrations", "--noinput")
    manage("migrate")
    assert "db_comment='as on the card'" in manage("inspectdb")

    dumped = json.loads(manage("dumpdata", "pharmacy"))
    assert [row["fields"].get("is_held") for row in dumped] == [None, False]
    dumped[0]["pk"] = dumped[1]["fields"]["patient"] = 500
    (site / "rows.json").write_text(json.dumps(dumped[::-1]))
    manage("flush", "--noinput")
    manage("loaddata", "rows.json")
    assert manage("shell", "-v0", "-c", NEXT_ID) == "501\n"

    manage("flush", "--noinput")
    manage("test", "--keepdb")
    manage("migrate", "pharmacy", "zero")
