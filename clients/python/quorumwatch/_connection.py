"""How either writer reaches the gateway."""

import codecs
from pathlib import Path

import grpc

_OPTIONS = [
    # The gateway runs beside the node, where the host's web proxy does not reach.
    ("grpc.enable_http_proxy", 0),
    # The default back-off would keep a node waiting long after its gateway has restarted.
    ("grpc.initial_reconnect_backoff_ms", 100),
    ("grpc.max_reconnect_backoff_ms", 500),
    # A gateway whose host has lost power closes nothing, and a stream of events would wait for ever.
    ("grpc.keepalive_time_ms", 10_000),
    ("grpc.keepalive_timeout_ms", 20_000),
    ("grpc.http2.ping_timeout_ms", 20_000),
    ("grpc.keepalive_permit_without_calls", 1),
    ("grpc.http2.max_pings_without_data", 0),
]


def _read(path: Path) -> str:
    """However a person has saved it on the way here."""
    raw = path.read_bytes()
    is_wide = raw.startswith((codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE))
    text = raw.decode("utf-16" if is_wide else "utf-8-sig", errors="replace")
    return "".join(f"{line.strip()}\n" for line in text.splitlines())


def options(bundle: Path) -> list[tuple[str, str | int]]:
    # Certificates name nodes, not hosts. An added node's bundle has the name that only its own gateway shows.
    own = bundle / "gateway-name"
    name = _read(own).strip() if own.exists() else "node.quorumwatch"
    return [("grpc.ssl_target_name_override", name), *_OPTIONS]


def credentials(bundle: Path) -> grpc.ChannelCredentials:
    identity = _read(bundle / "identity.pem").encode()
    return grpc.ssl_channel_credentials(_read(bundle / "trusted.pem").encode(), identity, identity)
