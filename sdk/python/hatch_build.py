"""Puts the Rust library and its generated bindings in the wheel, and the library's source in the sdist."""

import subprocess
import sysconfig
from pathlib import Path

from hatchling.builders.hooks.plugin.interface import BuildHookInterface

# What cargo and scripts/bindings read. Cargo.lock holds only if every member of the workspace is there.
WORKSPACE = ["Cargo.toml", "Cargo.lock", "LICENSE", "scripts/bindings", "crates", "testing/check", "testing/lab", "testing/sim"]


class Bindings(BuildHookInterface):
    def initialize(self, version, build_data):
        root = Path(self.root)
        is_sdist = (root / "PKG-INFO").exists()
        workspace = root / "rust" if is_sdist else root.parent.parent
        if self.target_name == "sdist":
            build_data["force_include"].update({str(workspace / part): f"rust/{part}" for part in WORKSPACE})
            return
        native = root / "src/seamline/_native"
        subprocess.run(["bash", workspace / "scripts/bindings", "python", native], check=True)
        (native / "__init__.py").touch()
        build_data["force_include"][str(workspace / "LICENSE")] = "seamline/LICENSE"
        # It is loaded with ctypes, so one wheel suits every Python on this platform.
        platform = sysconfig.get_platform().replace("-", "_").replace(".", "_")
        build_data.update(pure_python=False, tag=f"py3-none-{platform}")
