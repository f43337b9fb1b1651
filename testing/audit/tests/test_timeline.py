"""What the two timelines make of a long absence."""

import pytest

from audit.timeline import REJOIN_MS, Timeline

Fault = tuple[int, str, int]
REBOOT = [(39_000, "power_off", 4), (40_000, "start", 4)]
WIPE = [(39_000, "kill", 4), (39_500, "wipe", 4), (40_000, "start", 4)]


def zone_lost(t: int) -> list[Fault]:
    return [(t, "kill", 0), (t, "kill", 1)]


@pytest.mark.parametrize(
    ("faults", "may", "must"),
    [
        ([*zone_lost(20_000), *REBOOT], False, False),
        ([*zone_lost(12_000), *REBOOT], True, False),
        ([*zone_lost(5000), *REBOOT], True, True),
        ([*zone_lost(5000), *WIPE], False, False),
        ([(20_000, "kill", 4), *zone_lost(39_000), (40_000, "start", 4)], True, True),
        ([(5000, "kill", 4), *zone_lost(39_000), (40_000, "start", 4)], True, False),
    ],
)
def test_who_can_save_afterwards(faults: list[Fault], may: bool, must: bool) -> None:
    lines = [{"t": t, "op": op, "replica": replica} for t, op, replica in faults]
    for hopeful, expected in [(True, may), (False, must)]:
        assert Timeline(lines, hopeful, exclude_after_s=25).during(45_000, 45_000)[0].can_save() == expected


BLACKOUT = [(1000, "power_off", replica) for replica in range(5)]
ALL_BACK = [(2000, "start", replica) for replica in range(5)]
TWO_DEAD = [*BLACKOUT, (1500, "wipe", 0), (1500, "wipe", 1), *ALL_BACK, (500, "withhold_replace", 5)]


@pytest.mark.parametrize(
    ("faults", "may", "must"),
    [
        ([(5000, "kill", 4), *zone_lost(39_000), (40_000, "start", 4)], True, True),
        ([*zone_lost(5000), *REBOOT], False, False),
        ([*zone_lost(5000), (6000, "exclude", 0), *REBOOT], True, True),
        (TWO_DEAD, False, False),
        ([*TWO_DEAD, (42_000, "allow_replace", 5)], True, False),
        ([*TWO_DEAD, (39_000, "allow_replace", 5)], True, True),
    ],
)
def test_by_default_only_the_operator_excludes_or_replaces(
    faults: list[Fault], may: bool, must: bool
) -> None:
    lines = [{"t": t, "op": op, "replica": replica} for t, op, replica in faults]
    for hopeful, expected in [(True, may), (False, must)]:
        assert Timeline(lines, hopeful).during(45_000, 45_000)[0].can_save() == expected


@pytest.mark.parametrize(
    ("down", "t", "waits"), [(5, 60_000, True), (5, 63_000 + REJOIN_MS, False), (4, 3000, False)]
)
def test_only_a_blackout_excuses_a_wait_for_a_proof(down: int, t: float, waits: bool) -> None:
    faults = [(1000, "power_off"), (2000, "start")]
    lines = [{"t": at, "op": op, "replica": replica} for at, op in faults for replica in range(down)]
    assert Timeline(lines, hopeful=False).awaits_proof(t) == waits
    restarts = [line | {"op": "kill"} if line["op"] == "power_off" else line for line in lines]
    assert not Timeline(restarts, hopeful=False).awaits_proof(t)
