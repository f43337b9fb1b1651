"""Faults on other machines reach the record on the player's clock."""

from audit import diaries
from audit.record import Line
from audit.timeline import CLIENT, Timeline

START_MS, AHEAD_MS = 1_000_000, 300


def faults_of(*lines: Line) -> list[Line]:
    """Replica 0 wrote them, and its clock is ahead."""
    late = [
        line | {key: line[key] + START_MS + AHEAD_MS for key in {"at", "since"} & {*line}} for line in lines
    ]
    replica = [{"op": "delay", "from": CLIENT, "ms": 2 + AHEAD_MS, "at": START_MS}, *late]
    player = [{"op": "delay", "from": 0, "ms": 2 - AHEAD_MS, "at": START_MS}]
    return diaries.faults([replica, [], [], [], [], player], START_MS)


def test_a_power_cut_follows_the_last_sign_of_life() -> None:
    [cut] = faults_of({"op": "boot", "at": 0}, {"op": "alive", "at": 500}, {"op": "boot", "at": 4000})
    assert (cut["op"], cut["between"]) == ("power_off", [480, 620])


def test_silence_from_the_player_cuts_one_way_and_from_the_chain() -> None:
    timeline = Timeline(faults_of({"op": "silence", "from": CLIENT, "since": 1000, "at": 2000}), hopeful=True)
    [during], [after] = timeline.during(1500, 1500), timeline.during(2100, 2100)
    assert during.cuts == {(CLIENT, 0)}
    assert during.off_chain == {0}
    assert not after.cuts | after.off_chain
