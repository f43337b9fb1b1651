"""The drill judges the cluster, and does not blame it for the drill's own faults."""

import shutil
import signal
import time
from contextlib import ExitStack
from pathlib import Path

import pytest
from drill import REPLICAS, Site, drill

from faults.rig.cluster import PROGRAM

# Longer than any stall that needs no cause.
OUTAGE = 6


def blackout(site: Site) -> None:
    for name in REPLICAS:
        site.power_off(name)
    time.sleep(OUTAGE)
    for name in REPLICAS:
        site.start(name)
    site.wait_until_ready()


def freeze_unrecorded(site: Site) -> None:
    for name in REPLICAS:
        site.processes[name].send_signal(signal.SIGSTOP)
    time.sleep(OUTAGE)
    for name in REPLICAS:
        site.processes[name].send_signal(signal.SIGCONT)


@pytest.fixture
def site(cleanup: ExitStack, tmp_path: Path) -> Site:
    return Site(Path(shutil.which(PROGRAM) or PROGRAM), tmp_path, cleanup)


def test_the_drills_own_blackout_is_no_stall(site: Site, capsys: pytest.CaptureFixture[str]) -> None:
    drill(site, {"blackout": blackout}, channels="10", rate="20", seconds="40")
    assert "no promise broken" in capsys.readouterr().out


def test_a_standstill_that_the_drill_did_not_cause_fails_it(site: Site) -> None:
    with pytest.raises(SystemExit, match="current disks saved nothing"):
        drill(site, {"standstill": freeze_unrecorded}, channels="10", rate="20", seconds="20")
