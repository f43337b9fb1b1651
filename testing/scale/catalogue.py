"""The scenes: what each plays, on how many cores, and which stretches it reports."""

from dataclasses import dataclass

from .conditions import Slow

ZONES = (Slow(0, links={2: 1, 3: 1, 4: 1}),)
GRAY = (
    Slow(4, disks={0: 25}),
    Slow(8, disks={0: 25, 1: 25}),
    Slow(12),
    Slow(16, disks={0: 250}),
    Slow(20, disks={0: 250, 1: 250}),
    Slow(24),
    Slow(28, links={0: 50}),
    Slow(32, links={0: 50, 1: 50}),
    Slow(36),
    Slow(40, links={0: 300, 1: 300}),
    Slow(44, links={0: 10, 1: 10}, disks={0: 25}),
    Slow(48),
    Slow(52, disks={0: 25, 1: 25, 2: 25}),
    Slow(56, links={0: 50, 1: 50, 2: 50}),
    Slow(60),
)


@dataclass(frozen=True)
class Scene:
    stretches: tuple[tuple[int, int], ...]
    # With none, all processes share all cores, and no disk or link is slowed.
    cores_each: int = 2
    slow: tuple[Slow, ...] = ()


SCENES = {
    "share": Scene(((4, 39),), slow=ZONES),
    "hosts": Scene(((2, 16), (16, 32), (32, 46), (46, 55)), slow=ZONES),
    "zones": Scene(((2, 16), (16, 32), (32, 46), (46, 55)), slow=ZONES),
    "gray": Scene(((3, 27), (27, 51), (52, 63)), slow=GRAY),
    "climb": Scene(((13, 18), (19, 24), (25, 30), (31, 36), (37, 41))),
    "mass": Scene(((5, 40),)),
    "million": Scene(((2, 12), (23, 29), (29, 44), (44, 69), (69, 99), (99, 149))),
    "idle": Scene(((5, 18),)),
    "reconnect": Scene(((1, 17), (17, 29)), cores_each=1),
    "hiccup": Scene(((2, 9), (9, 23)), cores_each=1),
    "overload": Scene(((2, 6), (8, 16), (26, 35)), cores_each=1),
    "crowd-surge": Scene(((3, 6), (6, 10), (16, 27)), cores_each=1),
    "repair": Scene(((3, 21), (21, 27), (27, 39)), cores_each=0),
}
