import re
from pathlib import Path

import trimfan

REPOSITORY = Path(__file__).resolve().parents[2]


def test_package_has_the_version_of_the_project():
    [version] = re.findall(r"(?m)^  <version>(.*)</version>", (REPOSITORY / "pom.xml").read_text())

    assert f'\nversion = "{version}"\n' in (REPOSITORY / "python/pyproject.toml").read_text()


def test_package_carries_its_types():
    directory = Path(trimfan.__file__).parent

    assert (directory / "py.typed").exists()
    assert (directory / "v1/scoring_pb2.pyi").exists()
