"""A Django migration succeeds, and leaves in force the check that it was to remove.

It needs Django.

Steps: `AlterField` turns a `PositiveIntegerField` into an `IntegerField`. The application then saves -1.
Expected: it is saved, as on PostgreSQL, or else the migration fails.
Got: the migration succeeds, and the insert gets 23514. Django finds a field's check by `pg_constraint.conkey`, which is NULL.

CONTROL=1 starts from a field that has no check.
"""

import os

import django
from django.conf import settings
from django.db import IntegrityError, connection, migrations, models
from django.db.migrations.state import ProjectState
from psycopg.conninfo import conninfo_to_dict
from rig import Cluster, run

FIRST = (
    models.SmallIntegerField if os.environ.get("CONTROL") == "1" else models.PositiveIntegerField
)


def check() -> list[str]:
    with Cluster() as c:
        options = conninfo_to_dict(c.conninfo())
        database = {
            "ENGINE": "django.db.backends.postgresql",
            "NAME": options.pop("dbname"),
            "OPTIONS": options,
        }
        settings.configure(DATABASES={"default": database})
        django.setup()
        state = ProjectState()
        for operation in (
            migrations.CreateModel(
                "Stock", [("id", models.AutoField(primary_key=True)), ("change", FIRST())]
            ),
            migrations.AlterField("Stock", "change", models.IntegerField()),
        ):
            migration = type("Step", (migrations.Migration,), {"operations": [operation]})(
                "step", "shop"
            )
            with connection.schema_editor() as editor:
                state = migration.apply(state, editor)
        try:
            state.apps.get_model("shop", "Stock").objects.create(change=-1)
        except IntegrityError as error:
            return [f"after the migration to IntegerField: {str(error).splitlines()[0]}"]
        return []


run(check)
