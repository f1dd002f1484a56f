"""Usage: WRITER READER REQUEST_ID RX_ID. Prints the write's position and the fills."""

import sys
import time

import psycopg

RETRY = ("08", "40001", "40003", "57P01", "57P03", "YD003")  # Class 08 is a lost connection


def may_retry(error: psycopg.Error) -> bool:
    if error.sqlstate:
        return error.sqlstate.startswith(RETRY)
    return "authentication failed" not in str(error)  # libpq gives a failed login no code


def dispense(url: str, request_id: str, rx_id: str) -> int:
    while True:
        try:
            with psycopg.connect(url, autocommit=True) as db:
                with db.transaction():
                    db.execute("SELECT set_config('daybook.request_id', %s, true)", [request_id])
                    db.execute("UPDATE rx SET fills = fills + 1 WHERE rx_id = %s", [rx_id])
                return int(db.info.parameter_status("daybook.position") or "")
        except psycopg.DatabaseError as error:
            if error.sqlstate == "YD004":
                request_id = str(error.diag.message_detail)
            elif not may_retry(error):
                raise
            time.sleep(0.1)


def fills(url: str, token: int, rx_id: str) -> int:
    with psycopg.connect(url) as db:
        query = "SELECT fills FROM rx AT LEAST POSITION %s WHERE rx_id = %s"
        [(count,)] = db.execute(query, [token, rx_id])
        return int(count)


if __name__ == "__main__":
    writer, reader, request, rx = sys.argv[1:]
    position = dispense(writer, request, rx)
    print(position, fills(reader, position, rx), sep="|")
