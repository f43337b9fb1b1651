"""Runs rival routing nodes against a local cluster whose replicas fail, and judges what they were told.

Every few seconds another node starts from an old backup and takes over through a gateway of its own, while
the earlier ones carry on. Nodes also send steps that are badly signed, early or repeated, and order closes.
Two of the replicas also lose their disks, or get old copies of them.
"""

import argparse
import itertools
import json
import random
import shutil
import signal
import tempfile
import threading
import time
from collections.abc import Callable
from contextlib import ExitStack, suppress
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path

import quorumwatch
from drill import REPLICAS, Site
from peer import Peer, p2wsh, point_of, sha256
from quorumwatch import Writer, pb

from audit import calls
from audit.operating import Operator
from audit.probes import Diary
from audit.record import Line
from audit.transaction import decode

THREADS = 4
LIVE_CHANNELS = 24
LIVE_NODES = 3
ODDS = {"next": 60, "read": 12, "unsigned": 6, "early": 4, "open": 2, "close": 1, "wrong role": 0.3}
BASE_SAT = 100_000
# No more than two disks may be bad at a time.
UNLUCKY = ("replica1", "replica2")
# Steps that a loaded node keeps in flight, each for a channel of its own.
LOAD_CHANNELS = 32
# Only a hang reaches this.
PATIENCE = 60.0
# Long enough for each replica to have had its turn to send.
SENDERS_TURNS = 8.0


@dataclass
class Versioned(Peer):
    """Rival steps for one number differ in the node's balance."""

    version: int = 0

    def commitment(self, number: int) -> pb.Commitment:
        commitment = super().commitment(0)
        commitment.number = number
        commitment.to_holder_sat += self.version
        commitment.to_counterparty_sat -= self.version
        return commitment


@dataclass
class Channel:
    id: int
    peer: Versioned
    points: list[bytes]
    newest: int = 0


class Probe:
    def __init__(self, site: Site) -> None:
        self.site = site
        # The opening steps of channels that carry only load.
        self.ballast: list[tuple[int, pb.Step]] = []
        self.calls: list[Line] = []
        self.channels: list[Channel] = []
        self.live: list[Channel] = []
        self.versions = itertools.count(1)

    def record(self, line: Line, call: Callable[[], Line]) -> Line:
        line = line | {"t": time.monotonic()}
        try:
            line |= call() | {"result": "ok"}
        except quorumwatch.Error as error:
            line |= {"result": type(error).__name__.lower(), "cause": str(error)}
        self.calls.append(line | {"done": time.monotonic()})
        return line

    def record_broadcasts(self) -> None:
        """Waits until no more come."""
        seen = -1
        while seen != (seen := self.site.chain("getmempoolinfo")["size"]):
            time.sleep(SENDERS_TURNS)
        funded = {channel.peer.funding_txid[::-1].hex(): channel for channel in self.channels}
        lines: list[Line] = []
        page: Line = {"next": 0}
        while (page := self.site.chain("sim_record", page["next"]))["events"]:
            lines += page["events"]
        for line in lines:
            tx = decode(bytes.fromhex(line["hex"])) if line["event"] == "submit" else None
            if tx and (channel := funded.get(tx.inputs[0][0])):
                number = tx.commitment_number(channel.peer.obscure)
                self.calls.append({"op": "broadcast", "ch": channel.id, "number": number, "result": "ok"})


class Node:
    def __init__(self, probe: Probe, index: int, dice: random.Random) -> None:
        self.probe, self.index = probe, index
        self.stopped = threading.Event()
        self.fenced = False
        # The backup is up to two states old.
        self.believed = {channel.id: max(channel.newest - dice.randrange(3), 0) for channel in probe.live}
        self.address = probe.site.free_address()
        self.name = f"gateway{index}"
        probe.site.spawn(self.name, "gateway", "--dir", probe.site.hosts / "node", "--listen", self.address)
        self.writer = self._client("node")
        self.threads = [threading.Thread(target=self._work, args=[dice.random()]) for _ in range(THREADS)]
        self.threads += [threading.Thread(target=self._load, args=opening) for opening in probe.ballast]

    def _client(self, member: str) -> Writer:
        channel = quorumwatch.connect(self.address, self.probe.site.hosts / member)
        return Writer(self.probe.site.cleanup.enter_context(channel), timeout=15)

    def connect(self) -> None:
        """A node has connected for certain once it has opened a channel."""
        give_up = time.monotonic() + PATIENCE
        while not self.open():
            if time.monotonic() > give_up:
                raise SystemExit(f"writer {self.index} never connected: {self.probe.calls[-1:]}")
            time.sleep(0.05)
        self.probe.record({"op": "connect", "writer": self.index}, dict)

    def open(self) -> bool:
        with suppress(quorumwatch.Error):
            keys = self.writer.new_channel()
            peer = Versioned(keys.basepoints, funding_txid=sha256(keys.basepoints.funding))
            output = {
                "value": peer.params().funding.value_sat,
                "script_pubkey": p2wsh(peer.funding_script).hex(),
            }
            self.probe.site.chain("sim_fund", [[peer.funding_outpoint, output]])
            channel = Channel(keys.channel, peer, list(self.writer.keys(keys.channel, 0, 1024).points))
            if self.update(channel, 0, 0) == "ok":
                self.probe.channels.append(channel)
                self.probe.live = [*self.probe.live, channel][-LIVE_CHANNELS:]
                return True
        return False

    def update(self, channel: Channel, number: int, version: int, signed: bool = True, role: str = "") -> str:
        peer = replace(channel.peer, version=version)
        step = peer.step(number, channel.points[number if signed else number + 1])
        if number == 0:
            step.open.CopyFrom(peer.params())

        def call() -> Line:
            saved = (self._client(role) if role else self.writer).update(channel.id, step)
            channel.newest = max(channel.newest, number)
            verified = peer.accepts_commitment(number, saved.signatures.commitment)
            verified &= saved.next_point == channel.points[number + 1]
            verified &= number == 0 or point_of(saved.revocation.secret) == channel.points[number - 1]
            answer = sha256(saved.revocation.secret + saved.signatures.commitment).hex()
            return {"seq": saved.seq, "verified": verified, "answer": answer}

        line = {"op": "wrong_role" if role else "update", "writer": self.index, "ch": channel.id}
        line |= {"number": number, "version": version, "signed": signed}
        result = str(self.probe.record(line, call)["result"])
        self.fenced |= result == "fenced"
        return result

    def read(self, channel: Channel) -> bool:
        def call() -> Line:
            found = self.writer.read(channel.id)
            held = found.holder.commitment
            self.believed[channel.id] = held.number
            version = held.to_holder_sat - BASE_SAT
            return {"number": held.number, "version": version, "closing": found.phase != pb.PHASE_OPEN}

        return bool(
            self.probe.record({"op": "read", "writer": self.index, "ch": channel.id}, call)["result"] == "ok"
        )

    def close(self, channel: Channel) -> None:
        def call() -> Line:
            return {"number": self.writer.close(channel.id).holder_number, "closing": True}

        self.probe.record({"op": "close", "writer": self.index, "ch": channel.id}, call)

    def _work(self, seed: float) -> None:
        dice = random.Random(seed)
        while not self.stopped.wait(dice.expovariate(5 if self.fenced else 100)):
            channel = dice.choice(self.probe.live)
            number = self.believed.get(channel.id, 0) + 1
            send = partial(self.update, channel, version=next(self.probe.versions))
            match dice.choices([*ODDS], [*ODDS.values()])[0]:
                case "next":
                    result = send(number)
                    while result in ("ok", "unknown") and dice.random() < (0.1 if result == "ok" else 0.8):
                        result = send(number)
                    if result == "ok":
                        self.believed[channel.id] = max(number, self.believed.get(channel.id, 0))
                    elif result == "refused" and dice.random() < 0.5:
                        self.read(channel)
                case "read":
                    self.read(channel)
                case "unsigned":
                    send(number, signed=False)
                case "early":
                    send(number + 1)
                case "open":
                    self.open()
                case "close":
                    self.close(channel)
                case _:
                    send(number, role=dice.choice(["operator", "replica0"]))

    def _load(self, channel: int, step: pb.Step) -> None:
        """Repeats one step, which needs no signing here and a whole round there."""
        result = ""
        while result != "fenced" and not self.stopped.wait(0 if result == "ok" else 0.05):
            line = {"op": "load", "writer": self.index}
            result = self.probe.record(line, lambda: {"seq": self.writer.update(channel, step).seq})["result"]

    def open_ballast(self) -> None:
        for _ in range(LOAD_CHANNELS):
            keys = self.writer.new_channel()
            peer = Peer(keys.basepoints, funding_txid=sha256(keys.basepoints.funding))
            step = peer.step(0, keys.points[0])
            step.open.CopyFrom(peer.params())
            self.writer.update(keys.channel, step)
            self.probe.ballast.append((keys.channel, step))

    def stop(self) -> None:
        self.stopped.set()
        self.probe.site.processes[self.name].kill()
        for thread in self.threads:
            thread.join()


def harm(site: Site, name: str, seed: float, calm: threading.Event) -> None:
    """Each replica is away a quarter of the time, whatever the others do, so the majority comes and goes."""
    dice = random.Random(seed)
    while not calm.wait(dice.expovariate(1 / 3)):
        process, fault = site.processes[name], dice.choice(["pause", "pause", "kill", "kill", "power_off"])
        process.send_signal(signal.SIGSTOP if fault == "pause" else signal.SIGKILL)
        calm.wait(dice.expovariate(1))
        if fault == "pause":
            process.send_signal(signal.SIGCONT)
            continue
        process.wait()
        if fault == "power_off":
            shutil.rmtree(site.memory / name, ignore_errors=True)
        if name in UNLUCKY and dice.random() < 0.5:
            spoil(site.hosts / name / "data", dice)
        site.start(name)


def spoil(data: Path, dice: random.Random) -> None:
    """Keeps a copy for later, and leaves an earlier copy or nothing."""
    copies = sorted(data.parent.glob("copy*"))
    if data.exists():
        data.rename(data.with_name(f"copy{len(copies)}"))
    if copies and dice.random() < 0.6:
        shutil.copytree(dice.choice(copies), data)


def run(site: Site, seed: int, seconds: float, loaded: bool) -> list[Line]:
    dice, probe, calm = random.Random(seed), Probe(site), threading.Event()
    if loaded:
        opener = Node(probe, -1, dice)
        opener.connect()
        opener.open_ballast()
    site.cleanup.callback(calm.set)
    operator = Operator(site.binary, site.hosts / "operator", Diary(site.folder / "operator.diary"))
    threading.Thread(target=operator.answer_status, daemon=True).start()
    hands = [threading.Thread(target=harm, args=[site, name, dice.random(), calm]) for name in REPLICAS]
    for hand in hands:
        hand.start()
    nodes: list[Node] = []
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        # The node before it is sometimes asleep at the takeover, with work in hand.
        sleepers = [site.processes[node.name] for node in nodes[-1:] if dice.random() < 0.4]
        for sleeper in sleepers:
            sleeper.send_signal(signal.SIGSTOP)
        node = Node(probe, len(nodes), dice)
        site.cleanup.callback(node.stopped.set)
        node.connect()
        nodes.append(node)
        for thread in node.threads:
            thread.start()
        for sleeper in sleepers:
            sleeper.send_signal(signal.SIGCONT)
        if len(nodes) > LIVE_NODES:
            nodes[-LIVE_NODES - 1].stop()
        time.sleep(dice.uniform(0.2, 3))

    calm.set()
    for hand in hands:
        hand.join()
    for node in nodes:
        node.stop()
    site.wait_until_ready()
    last = Node(probe, len(nodes), dice)
    last.connect()
    if not all(map(last.read, probe.channels)):
        raise SystemExit(f"a healthy cluster failed a read: {probe.calls[-1]}")
    probe.record_broadcasts()
    return probe.calls


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path, help="the quorumwatch program")
    parser.add_argument("--out", type=Path, required=True, help="where to write the calls, as JSON Lines")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=40)
    parser.add_argument("--load", action="store_true", help="each node also repeats steps as fast as it can")
    args = parser.parse_args()
    with ExitStack() as cleanup:
        folder = Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
        made = run(Site(args.binary.resolve(), folder, cleanup), args.seed, args.seconds, args.load)
    args.out.write_text("".join(json.dumps(call) + "\n" for call in made))
    findings = calls.judge(made)
    print(findings)
    raise SystemExit(bool(findings.broken))


if __name__ == "__main__":
    main()
