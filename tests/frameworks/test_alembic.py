"""Alembic makes a schema, changes it, and then finds no difference."""

import sqlalchemy as sa
from alembic.autogenerate import compare_metadata, produce_migrations
from alembic.migration import MigrationContext
from alembic.operations import Operations
from alembic.operations.ops import ModifyTableOps


def model(is_second: bool) -> sa.MetaData:
    tables = sa.MetaData()
    later = [sa.Column("is_held", sa.Boolean, nullable=False, server_default=sa.false())]
    sa.Table(
        "patient",
        tables,
        sa.Column("id", sa.Integer, primary_key=True),
        sa.Column("name", sa.String(200 if is_second else 50), nullable=not is_second, index=True),
        comment="people",
    )
    sa.Table(
        "rx",
        tables,
        sa.Column("id", sa.BigInteger, sa.Identity(), primary_key=True),
        sa.Column("patient", sa.ForeignKey("patient.id", deferrable=True), comment="whose"),
        sa.Column("status", sa.Text, server_default="open"),
        sa.Column("written", sa.DateTime(timezone=True), server_default=sa.func.now()),
        *(later if is_second else [sa.Column("fax", sa.Text)]),
    )
    return tables


def test_autogenerate(url: str) -> None:
    engine = sa.create_engine(url.replace("postgresql:", "postgresql+psycopg:"))
    for tables in map(model, [False, True]):
        with engine.begin() as db:
            context = MigrationContext.configure(db, opts={"compare_server_default": True})
            upgrade = produce_migrations(context, tables).upgrade_ops
            assert upgrade is not None
            assert upgrade.ops
            for change in upgrade.ops:
                for step in change.ops if isinstance(change, ModifyTableOps) else [change]:
                    Operations(context).invoke(step)
        with engine.begin() as db:
            context = MigrationContext.configure(db, opts={"compare_server_default": True})
            assert compare_metadata(context, tables) == []
            patient = db.scalar(sa.text("INSERT INTO patient (name) VALUES ('Ann') RETURNING id"))
            db.execute(tables.tables["rx"].insert().values(patient=patient))
    with engine.connect() as db:
        rows = db.execute(sa.text("SELECT patient, status, is_held FROM rx ORDER BY id")).all()
    assert [tuple(row) for row in rows] == [(1, "open", False), (2, "open", False)]
