"""The known issues leave no open bug out."""

import re
from pathlib import Path

from cases.rig import CLONE


def test_every_case_that_is_expected_to_fail_is_a_known_issue():
    known_issues = (CLONE / "docs/known-issues.md").read_text()
    marks = [mark for file in Path(__file__).parent.glob("test_*.py") for mark in re.findall(r"^@mark\.bug\(.*", file.read_text(), re.M)]
    assert [id for id in re.findall(r'"([^"]+)"', "".join(marks)) if f"`{id}`" not in known_issues] == []
