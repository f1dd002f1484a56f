"""Follows what `status` says about unfinished work in parts."""

import re

import psycopg


def query_in(status: str) -> str:
    """The query for a work's name, up to its position."""
    return status[status.index("SELECT") :].partition("position = ")[0] + "position = "


def names_in(status: str, db: psycopg.Connection[tuple[str, ...]]) -> list[str]:
    listed = re.search(r"last parts are at positions ([0-9, ]+)", status)
    positions = listed[1].split(", ") if listed else []
    queries = (f"{query_in(status)}{position}) AS part".encode() for position in positions)
    return sorted(name for query in queries for *_, name in db.execute(query))
