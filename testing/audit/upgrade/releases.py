"""Where the old release's binary comes from."""

import subprocess
from pathlib import Path

SCRIPT = Path(__file__).parents[3] / "scripts/build-old-release"


def add_old_binary(parser):
    parser.add_argument("--old-binary", type=Path, help="by default, the one that scripts/build-old-release makes")


def old_binary(given, format):
    return given.old_binary or Path(subprocess.run([SCRIPT, str(format)], check=True, stdout=subprocess.PIPE, text=True).stdout.strip())
