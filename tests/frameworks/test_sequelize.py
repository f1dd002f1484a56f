"""Sequelize, through sequelize/tour.mjs."""

import subprocess
from pathlib import Path


def test_tour(url: str) -> None:
    subprocess.run(["node", Path(__file__).parent / "sequelize/tour.mjs", url], check=True)
