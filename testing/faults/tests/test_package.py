"""The Debian package installs outside the checkout, and does the main job from there."""

import os
import re
import shutil
import subprocess
from contextlib import ExitStack
from pathlib import Path

import pytest

from faults.rig import cluster as rig
from faults.rig.scenes import cheat, cheatable
from faults.rig.verdict import require

DEB = os.environ.get("QUORUMWATCH_DEB", "")
UNITS = "lib/systemd/system"
pytestmark = pytest.mark.skipif(
    not DEB, reason="QUORUMWATCH_DEB does not name a package from scripts/build-deb"
)


@pytest.fixture
def root(tmp_path: Path) -> Path:
    for folder in ("etc", "var/lib/dpkg", "var/log"):
        (tmp_path / folder).mkdir(parents=True)
    for file in ("etc/passwd", "etc/group", "var/lib/dpkg/status"):
        (tmp_path / file).touch()
    dpkg = [
        "dpkg",
        f"--root={tmp_path}",
        f"--log={tmp_path}/var/log/dpkg",
        "--force-depends,not-root,script-chrootless",
    ]
    # The second time is an upgrade.
    for _ in range(2):
        subprocess.run([*dpkg, "--install", DEB], check=True, env={"PATH": "/usr/sbin:/usr/bin:/sbin:/bin"})
    return tmp_path


def test_the_packaged_programs_save_an_update_and_punish_a_cheat(
    root: Path, cleanup: ExitStack, monkeypatch: pytest.MonkeyPatch
) -> None:
    unit = (root / UNITS / "quorumwatch-replica@.service").read_text()
    command = re.findall(r"^ExecStart=(.*)", unit, re.MULTILINE)[0].split()

    class Installed(rig.Cluster):
        def spawn(self, name: str, *arguments: str | Path, program: str = "") -> subprocess.Popen[bytes]:
            return super().spawn(name, *arguments, program=program or rig.PROGRAM)

        def start(self, *replicas: int) -> None:
            for name in (f"replica{replica}" for replica in replicas):
                (root / "etc/quorumwatch" / name).symlink_to(self.bundle(name))
                program, *arguments = (re.sub("^/", f"{root}/", word).replace("%i", name) for word in command)
                self.spawn(name, *arguments, program=program)

    monkeypatch.chdir(root)
    monkeypatch.setattr(rig, "PROGRAM", str(root / "usr/bin/quorumwatch"))
    cluster = Installed(cleanup)
    channel = cheatable(cluster)
    cluster.kill(0, 1)
    stolen = cheat(channel)
    cluster.chain.mine()
    require(cluster.offers_claim(stolen), "the cheat is not punished")


def test_it_has_the_user_the_alerts_and_the_completions(root: Path) -> None:
    assert (root / "etc/passwd").read_text().count("quorumwatch:") == 1
    assert "QuorumwatchNoMajority" in (root / "usr/share/quorumwatch/alerts.yml").read_text()
    script = f". {root}/usr/share/bash-completion/completions/quorumwatch && complete -p quorumwatch"
    subprocess.run(["bash", "-c", script], check=True)
    subprocess.run([root / "usr/bin/quorumwatch-cln", "--help"], check=True)


@pytest.mark.skipif(not shutil.which("systemd-analyze"), reason="systemd is not installed")
def test_systemd_accepts_the_units(root: Path) -> None:
    for name in ("quorumwatch-replica@replica0.service", "quorumwatch-gateway@node.service"):
        template = root / UNITS / re.sub("@.*", "@.service", name)
        (root / name).write_text(template.read_text().replace("=/usr/bin/", f"={root}/usr/bin/"))
        verified = subprocess.run(
            ["systemd-analyze", "verify", root / name], check=False, capture_output=True, text=True
        )
        assert (verified.returncode, "quorumwatch" in verified.stderr) == (0, False), verified.stderr
