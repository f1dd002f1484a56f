"""The types that statements define: the stories of types.sql."""

from pathlib import Path

import pytest
from roles import Pairs, tell

STORIES = Path(__file__).with_name("types.sql").read_text().split("\n\n")[1:]


@pytest.mark.parametrize("story", STORIES, ids=lambda story: story.splitlines()[0][3:])
def test_a_story(pairs: Pairs, story: str) -> None:
    tell(pairs, story)
