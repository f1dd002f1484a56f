"""SQLAlchemy over psycopg: DDL, reflection and the ORM."""

import datetime
from collections.abc import Iterator
from decimal import Decimal

import psycopg
import pytest
import sqlalchemy as sa
from sqlalchemy.orm import DeclarativeBase, Mapped, Session, mapped_column, relationship


class Base(DeclarativeBase):
    pass


class Patient(Base):
    __tablename__ = "patient"
    id: Mapped[int] = mapped_column(primary_key=True)
    name: Mapped[str] = mapped_column(sa.String(30), unique=True)
    born: Mapped[datetime.date | None] = mapped_column(index=True)
    visits: Mapped[list["Visit"]] = relationship(cascade="all, delete-orphan")


class Visit(Base):
    __tablename__ = "visit"
    id: Mapped[int] = mapped_column(primary_key=True)
    patient_id: Mapped[int] = mapped_column(sa.ForeignKey("patient.id"))
    fee: Mapped[Decimal] = mapped_column(sa.Numeric(6, 2))


@pytest.fixture
def engine(url: str) -> Iterator[sa.Engine]:
    made = sa.create_engine("postgresql+psycopg://", creator=lambda: psycopg.connect(url))
    yield made
    made.dispose()


def test_the_orm_creates_writes_reads_and_drops(engine: sa.Engine) -> None:
    Base.metadata.create_all(engine)
    Base.metadata.create_all(engine)
    with Session(engine) as session:
        fees = [Visit(fee=Decimal("1.50")), Visit(fee=Decimal("2.25"))]
        ana, ben = Patient(name="ana", visits=fees), Patient(name="ben", born=datetime.date.min)
        session.add_all([ana, ben])
        session.commit()
        ben.visits.append(Visit(fee=Decimal(4)))
        session.commit()
        totals = sa.select(Patient.name, sa.func.sum(Visit.fee)).join(Visit).group_by(Patient.id)
        assert list(session.execute(totals)) == [("ana", Decimal("3.75")), ("ben", Decimal(4))]
        session.delete(ana)
        session.commit()
        assert session.scalars(sa.select(Visit.patient_id)).all() == [ben.id]
    Base.metadata.drop_all(engine)
    assert not sa.inspect(engine).has_table("patient")


def test_reflection_finds_columns_keys_indexes_and_views(engine: sa.Engine) -> None:
    metadata = sa.MetaData()
    metadata.reflect(engine, views=True, only=["fill", "refilled"])
    rx, fill = metadata.tables["rx"], metadata.tables["fill"]
    assert [(column.name, str(column.type), column.nullable) for column in rx.c] == [
        ("rx_id", "TEXT", False),
        ("drug", "VARCHAR(40)", False),
        ("quantity", "NUMERIC(8, 2)", True),
        ("fills", "INTEGER", False),
    ]
    assert list(fill.primary_key) == [fill.c.id]
    assert fill.c.id.identity and fill.c.id.identity.always
    assert [(key.column, key.ondelete) for key in fill.foreign_keys] == [(rx.c.rx_id, "CASCADE")]
    assert metadata.tables["refilled"].c.keys() == ["rx_id", "fills"]

    inspector = sa.inspect(engine)
    [unique], [check] = (
        inspector.get_unique_constraints("fill"),
        inspector.get_check_constraints("rx"),
    )
    assert (unique["column_names"], check["sqltext"]) == (["rx_id", "handed_out"], "fills >= 0")
    index = inspector.get_indexes("fill")[-1]
    assert index["column_names"] == ["handed_out", "id"]
    assert index["column_sorting"] == {"handed_out": ("desc",)}
    assert "fills > 1" in inspector.get_view_definition("refilled")
    assert "public" in inspector.get_schema_names()
