"""Puts the Rust library and its generated bindings in the wheel, which is why it is built from a clone."""

import subprocess
import sysconfig
from pathlib import Path

from hatchling.builders.hooks.plugin.interface import BuildHookInterface


class Bindings(BuildHookInterface):
    def initialize(self, version, build_data):
        root = Path(self.root)
        native = root / "src/seamline/_native"
        subprocess.run([root / "../../scripts/bindings", "python", native], check=True)
        (native / "__init__.py").touch()
        # It is loaded with ctypes, so one wheel suits every Python on this platform.
        platform = sysconfig.get_platform().replace("-", "_").replace(".", "_")
        build_data.update(pure_python=False, tag=f"py3-none-{platform}")
