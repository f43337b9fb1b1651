"""Draws random faults for a pool. At most two machines are harmed at a time, so every promise must hold."""

import random

from audit.pool import Line

# After a fault that costs a disk or a reboot, the rebuild gets this long before its turn goes to another.
REBUILD_MS = 3000.0


class PoolStorm:
    def __init__(self, dice: random.Random, header: Line, end_ms: float) -> None:
        self.dice, self.header, self.end_ms = dice, header, end_ms
        self.repair_ms = 1000 * header["repair_after_s"]
        self.hosts = list(range(header["hosts"]))
        self.next_host = len(self.hosts)
        self.events: list[Line] = []
        self.busy_until: dict[object, float] = {}

    def draw(self, gap_ms: float) -> list[Line]:
        kinds = [self.host] * 4 + [self.replica, self.partition] * 2
        kinds += [self.control, self.grow, self.drain, self.destroy, self.restart_client]
        t = 0.0
        while (t := t + self.dice.expovariate(1 / gap_ms)) < self.end_ms - 500:
            self.dice.choice(kinds)(t)
        return self.events

    def _add(self, t: float, op: str, **fields: object) -> None:
        self.events.append({"t": t, "op": op, **fields})

    def _take(self, subject: object, t: float, until: float) -> bool:
        is_free = self.busy_until.get(subject, -1) < t
        if is_free:
            self.busy_until[subject] = until
        return is_free

    def _take_turn(self, t: float, end: float) -> bool:
        return any(self._take(("turn", turn), t, end + REBUILD_MS) for turn in range(2))

    def _end(self, t: float) -> float:
        length = self.dice.choice([300, 1500, self.repair_ms, 2 * self.repair_ms])
        return float(min(t + length * self.dice.uniform(1, 1.5), self.end_ms))

    def _outage(self, t: float, **whom: int) -> None:
        end = self._end(t)
        if self._take(tuple(whom.items()), t, end) and self._take_turn(t, end):
            remedies = {"kill": "start", "power_off": "start", "pause": "resume", "chain_off": "chain_on"}
            op = self.dice.choice(list(remedies))
            self._add(t, op, **whom)
            if remedies[op] == "start" and self.dice.random() < 0.3:
                self._add(t + 1, "wipe", **whom)
            self._add(end, remedies[op], **whom)

    def host(self, t: float) -> None:
        self._outage(t, host=self.dice.choice(self.hosts))

    def replica(self, t: float) -> None:
        self._outage(t, cell=self.dice.randrange(self.header["cells"]), replica=self.dice.randrange(5))

    def partition(self, t: float) -> None:
        if self._take("network", t, end := self._end(t)):
            parties: list[int | str] = [*self.hosts, "client", "control"]
            self.dice.shuffle(parties)
            cut = self.dice.choice([1, 1, 2, len(parties) // 2])
            self._add(t, "partition", sides=[parties[:cut], parties[cut:]], one_way=self.dice.random() < 0.3)
            self._add(end, "heal")

    def control(self, t: float) -> None:
        if self._take("control", t, end := self._end(t)):
            self._add(t, "control_off")
            self._add(end, "control_on")

    def grow(self, t: float) -> None:
        self._add(t, "add_host", host=self.next_host)
        self.hosts.append(self.next_host)
        self.next_host += 1

    def drain(self, t: float) -> None:
        if self._take("drain", t, t + self.end_ms / 2):
            self._add(t, "drain", host=self.dice.choice(self.hosts))

    def destroy(self, t: float) -> None:
        """With no room its replicas stay lost, so it keeps its turn."""
        host = self.dice.choice(self.hosts)
        is_free = self.busy_until.get((("host", host),), -1) < t
        if is_free and t > self.end_ms / 2 and self._take_turn(t, self.end_ms):
            self._add(t, "destroy", host=host)
            self.hosts.remove(host)

    def restart_client(self, t: float) -> None:
        self._add(
            t, "restart_client", **self.dice.choice([{}, {"node": self.dice.randrange(self.header["nodes"])}])
        )
