"""The programs in node/, each of which takes one framework through its work."""

import subprocess
from pathlib import Path

import pytest


@pytest.mark.parametrize("framework", ["sequelize", "typeorm"])
def test_tour(url: str, framework: str) -> None:
    subprocess.run(["node", Path(__file__).parent / f"node/{framework}.mjs", url], check=True)
