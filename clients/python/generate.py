"""Generates quorumwatch.v1 from the gateway's .proto whenever the package is built."""

import subprocess
import sys
from pathlib import Path
from typing import Any

from hatchling.builders.hooks.plugin.interface import BuildHookInterface


class Generate(BuildHookInterface[Any]):
    def initialize(self, version: str, build_data: dict[str, Any]) -> None:
        # A source package holds its own copy.
        packed = Path(self.root, "proto")
        protos = packed if packed.exists() else Path(self.root, "../../crates/gateway/proto")
        if self.target_name == "sdist":
            build_data["force_include"][str(protos)] = packed.name
        outputs = [f"--{kind}_out={self.root}" for kind in ("python", "grpc_python", "mypy", "mypy_grpc")]
        protoc = [sys.executable, "-m", "grpc_tools.protoc", f"--proto_path={protos}"]
        subprocess.run([*protoc, *outputs, "quorumwatch/v1/gateway.proto"], check=True)
