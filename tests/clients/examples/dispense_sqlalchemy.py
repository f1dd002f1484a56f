"""Usage: WRITER READER REQUEST_ID RX_ID. Prints the write's position and the fills."""

import sys
import time
from typing import cast

import psycopg
from sqlalchemy import Engine, create_engine, func, select, update
from sqlalchemy.exc import DBAPIError
from sqlalchemy.orm import DeclarativeBase, Mapped, Session, mapped_column

RETRY = ("08", "40001", "40003", "57P01", "57P03", "YD003")  # Class 08 is a lost connection


def may_retry(error: psycopg.Error) -> bool:
    if error.sqlstate:
        return error.sqlstate.startswith(RETRY)
    return "authentication failed" not in str(error)  # libpq gives a failed login no code


class Base(DeclarativeBase):
    pass


class Rx(Base):
    __tablename__ = "rx"
    rx_id: Mapped[str] = mapped_column(primary_key=True)
    fills: Mapped[int]


def dispense(engine: Engine, request_id: str, rx_id: str) -> int:
    while True:
        try:
            # The level overrides an engine's AUTOCOMMIT.
            with engine.connect().execution_options(isolation_level="SERIALIZABLE") as db:
                db.execute(select(func.set_config("daybook.request_id", request_id, True)))
                db.execute(update(Rx).where(Rx.rx_id == rx_id).values(fills=Rx.fills + 1))
                db.commit()
                return int(db.connection.pgconn.parameter_status(b"daybook.position"))
        except DBAPIError as error:
            cause = cast(psycopg.Error, error.orig)
            if cause.sqlstate == "YD004":
                request_id = str(cause.diag.message_detail)
            elif not may_retry(cause):
                raise
            time.sleep(0.1)


def fills(engine: Engine, token: int, rx_id: str) -> int:
    with Session(engine) as session:
        session.execute(select(func.set_config("daybook.min_position", str(token), True)))
        return session.get_one(Rx, rx_id).fills


if __name__ == "__main__":
    urls = [url.replace("postgresql:", "postgresql+psycopg:") for url in sys.argv[1:3]]
    request, rx = sys.argv[3:]
    position = dispense(create_engine(urls[0], isolation_level="AUTOCOMMIT"), request, rx)
    print(position, fills(create_engine(urls[1]), position, rx), sep="|")
