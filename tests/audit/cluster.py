"""The ways in to a running cluster."""

import os
import subprocess
from dataclasses import dataclass

from psycopg.conninfo import conninfo_to_dict, make_conninfo


@dataclass(frozen=True)
class Cluster:
    url: str

    def projections(self) -> list[str]:
        """A connection string for each projection alone."""
        parts = conninfo_to_dict(self.url)
        places = zip(str(parts["host"]).split(","), str(parts["port"]).split(","), strict=True)
        return [make_conninfo(self.url, host=host, port=port) for host, port in places]

    def daybook(self, command: str, *arguments: str) -> str:
        return output(os.environ["DAYBOOK"], command, "--url", self.url, *arguments)


def output(*command: str) -> str:
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout
