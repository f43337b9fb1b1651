"""One stream of the node's events, read in the background until it ends."""

import threading
from collections.abc import Iterator

import quorumwatch
from quorumwatch import pb


class Listener:
    def __init__(self, writer: quorumwatch.Writer) -> None:
        self.events: list[pb.Event] = []
        self.has_ended = False
        self.error: quorumwatch.Error | None = None
        threading.Thread(target=self._read, args=(writer.events(),), daemon=True).start()

    def _read(self, stream: Iterator[pb.Event]) -> None:
        try:
            for event in stream:
                self.events.append(event)
        except quorumwatch.Error as error:
            self.error = error
        self.has_ended = True

    def of_kind(self, kind: str) -> list[pb.Event]:
        """`kind` is a field of `Event`, such as "htlc_failed"."""
        return [event for event in self.events if event.WhichOneof("kind") == kind]
