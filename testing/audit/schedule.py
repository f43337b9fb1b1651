"""Draws the faults of a run on separate machines, as acts that follow one another in a random order.

A replica's host makes most faults itself. The player's machine takes the steps in `OPERATOR`, and those in `OUTSIDE`
are left to whoever controls the machines.
"""

import random
from collections.abc import Callable, Iterator

from audit.record import Line

OUTSIDE = {"power_cut", "power_on", "partition", "heal"}
OPERATOR = {"exclude", "withhold_replace", "allow_replace"}
# Time for every earlier rejoin to end, around an act that ruins a disk.
CALM_S = 12.0
# Its time in seconds, the fault, and a replica or the fields of a partition.
Step = tuple[float, str, int | Line]
Act = Callable[[random.Random, list[int]], Iterator[Step]]


def _spell(start: float, end: float, fault: str, remedy: str, replica: int) -> Iterator[Step]:
    yield start, fault, replica
    yield end, remedy, replica


def _without_replace(start: float, end: float) -> Iterator[Step]:
    yield start, "withhold_replace", {}
    yield end, "allow_replace", {}


def _swap_disk(t: float, how: str, replica: int) -> Iterator[Step]:
    yield t, "kill", replica
    yield t + 0.6, how, replica
    yield t + 0.7, "start", replica


def sleeper(_: random.Random, cast: list[int]) -> Iterator[Step]:
    """One sleeps for 41 s. Another has a full disk, then a hung one, and then reboots beside a third."""
    a, b, c = cast[:3]
    yield from _spell(0, 41, "pause", "resume", a)
    yield from _spell(5, 12, "disk_full", "disk_freed", b)
    yield from _spell(15, 22, "disk_hung", "disk_thawed", b)
    yield from _spell(33, 35, "power_cut", "power_on", b)
    yield from _spell(34, 36, "power_cut", "power_on", c)


def lost_zone(dice: random.Random, _: list[int]) -> Iterator[Step]:
    """A zone is dark for over 40 s, and a third machine reboots before it returns."""
    zone = dice.choice([(0, 1), (2, 3)])
    for replica in zone:
        yield from _spell(0, 42, "power_cut", "power_on", replica)
    yield from _spell(34, 35, "power_cut", "power_on", dice.choice([r for r in range(5) if r not in zone]))


def short_absence(_: random.Random, cast: list[int]) -> Iterator[Step]:
    """One is stopped for 30 s, and returns just after two others have stopped. The three must go on."""
    yield from _spell(0, 30, "kill", "start", cast[0])
    for replica in cast[1:3]:
        yield from _spell(29, 42, "kill", "start", replica)


def planned_repair(_: random.Random, cast: list[int]) -> Iterator[Step]:
    """The operator excludes a machine that is off, so two more can reboot without it."""
    yield from _spell(0, 24, "power_cut", "power_on", cast[0])
    yield 3, "exclude", cast[0]
    for replica in cast[1:3]:
        yield from _spell(9, 10, "power_cut", "power_on", replica)


def _dark(t: float, replicas: list[int], *changes: tuple[str, int]) -> Iterator[Step]:
    """A reboot, in which disks change."""
    yield from ((t, "reboot", replica) for replica in replicas)
    yield from ((t + 1, how, replica) for how, replica in changes)
    yield from ((t + 2, "start", replica) for replica in replicas)


def third_bad_disk(dice: random.Random, cast: list[int]) -> Iterator[Step]:
    """Two miss some updates. After a blackout two others are unmounted, and the fifth is old or damaged."""
    a, b, c, d, e = cast
    yield CALM_S - 4, "backup", e
    yield from ((CALM_S, "kill", replica) for replica in (a, b))
    yield from _without_replace(CALM_S + 3, CALM_S + 21)
    yield from _dark(CALM_S + 4, cast, ("wipe", c), ("wipe", d), (dice.choice(["roll_back", "damage"]), e))
    yield from _dark(CALM_S + 20, [c, d], ("remount", c), ("remount", d))


def dead_disks(_: random.Random, cast: list[int]) -> Iterator[Step]:
    """A blackout kills two disks for good. Nothing may be saved until the operator says so."""
    yield from _without_replace(CALM_S - 1, CALM_S + 10)
    yield from _dark(CALM_S, cast, ("discard", cast[0]), ("discard", cast[1]))


def blackout(_: random.Random, cast: list[int]) -> Iterator[Step]:
    """For three blocks only three are back, and none of them can be trusted."""
    for index, replica in enumerate(cast):
        yield from _spell(0, 4 if index >= 2 else 19, "power_cut", "power_on", replica)


def overlapping_reboots(_: random.Random, cast: list[int]) -> Iterator[Step]:
    for (start, end), replica in zip([(0, 2), (1, 4), (3, 5)], cast, strict=False):
        yield from _spell(start, end, "power_cut", "power_on", replica)


def _unmounted(cast: list[int], seconds: float) -> Iterator[Step]:
    """Two beside a trusted majority rebuild by themselves, which makes their own disks old."""
    yield from _without_replace(0, seconds + len(cast) / 2)
    for index, replica in enumerate(cast):
        yield from _swap_disk(0, "wipe", replica)
        yield from _swap_disk(seconds + index / 2, "remount" if len(cast) > 2 else "restore", replica)


def two_unmounted(_: random.Random, cast: list[int]) -> Iterator[Step]:
    return _unmounted(cast[:2], 7)


def three_unmounted(_: random.Random, cast: list[int]) -> Iterator[Step]:
    return _unmounted(cast[:3], 5)


def five_unmounted(_: random.Random, cast: list[int]) -> Iterator[Step]:
    return _unmounted(cast, 4)


def bad_disks(_: random.Random, cast: list[int]) -> Iterator[Step]:
    yield from _spell(0, 7, "disk_full", "disk_freed", cast[0])
    yield from _spell(2, 6, "disk_hung", "disk_thawed", cast[1])
    yield from _spell(4, 6, "disk_full", "disk_freed", cast[2])


def three_hung(_: random.Random, cast: list[int]) -> Iterator[Step]:
    for index, replica in enumerate(cast[:3]):
        yield from _spell(3 + index, 19 - index / 2, "disk_hung", "disk_thawed", replica)


def five_full(_: random.Random, cast: list[int]) -> Iterator[Step]:
    for index, replica in enumerate(cast):
        yield from _spell(index / 2, 14 + index / 2, "disk_full", "disk_freed", replica)
    yield from _spell(5, 5.5, "reboot", "start", cast[0])


def partitions(dice: random.Random, cast: list[int]) -> Iterator[Step]:
    """The client is left with a majority, then with a minority, and then hears only two. Processes fail meanwhile."""
    for t, size, one_way in [(0, 2, False), (6, 3, False), (11, 3, True)]:
        order = dice.sample(cast, len(cast))
        yield t, "partition", {"sides": [order[:size], [*order[size:], "client"]], "one_way": one_way}
        yield t + 5 - size, "heal", {}
    for index, replica in enumerate(cast):
        start = 2.5 * index + dice.uniform(0, 2)
        fault, remedy = dice.choice([("kill", "start"), ("reboot", "start"), ("pause", "resume")])
        yield from _spell(start, start + dice.uniform(0.2, 2), fault, remedy, replica)


SHORT: list[Act] = [
    sleeper,
    blackout,
    overlapping_reboots,
    two_unmounted,
    three_unmounted,
    bad_disks,
    partitions,
]
LONG: list[Act] = [*SHORT, short_absence, planned_repair, lost_zone, five_unmounted, three_hung, five_full]
# Last, since a later fault could take the third disk that these leave.
FINALE: list[Act] = [third_bad_disk, dead_disks]


def draw(seed: int, acts: list[Act], gap_s: float) -> list[Line]:
    dice, start = random.Random(seed), 0.0
    faults: list[Line] = []
    for act in [*dice.sample(acts, len(acts)), *FINALE]:
        steps = sorted(act(dice, dice.sample(range(5), 5)), key=lambda step: step[0])
        for t, op, subject in steps:
            fields = {"replica": subject} if isinstance(subject, int) else subject
            faults.append({"s": round(start + t, 2), "op": op, "act": act.__name__} | fields)
        start += steps[-1][0] + gap_s
    return faults
