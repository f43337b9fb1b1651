"""A real S3 server on loopback, SeaweedFS, and a cluster that keeps its marks there."""

import hashlib
import hmac
import http.client
import json
import os
import re
import shutil
import subprocess
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

import pytest

from faults.rig.cluster import ALL, Cluster, reserve_address
from faults.rig.links import Link
from faults.rig.waiting import until

KEY_ID, SECRET = "quorumwatch", "a-secret-that-no-log-may-show"
KEYS = {"AWS_ACCESS_KEY_ID": KEY_ID, "AWS_SECRET_ACCESS_KEY": SECRET}
# They reach only the bucket of that name.
BACKUPS, BACKUP_SECRET = "backups", "another-secret-that-no-log-may-show"
SCOPE = ("us-east-1", "s3", "aws4_request")

needs_weed = pytest.mark.skipif(not shutil.which("weed"), reason="SeaweedFS's weed is not on the PATH")


class Server:
    def __init__(self, cleanup: ExitStack) -> None:
        folder = Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
        parts = [
            f"{part}.port{kind}" for part in ("master", "volume", "filer", "s3") for kind in ("", ".grpc")
        ]
        ports = {part: reserve_address(cleanup).split(":")[1] for part in parts}
        self.address = f"127.0.0.1:{ports['s3.port']}"
        users = [(KEY_ID, SECRET, ["Admin", "Read", "Write", "List"])]
        users += [(BACKUPS, BACKUP_SECRET, [f"{right}:{BACKUPS}" for right in ("Read", "Write", "List")])]
        identities = [
            {"name": name, "credentials": [{"accessKey": name, "secretKey": secret}], "actions": rights}
            for name, secret, rights in users
        ]
        (folder / "s3.json").write_text(json.dumps({"identities": identities}))
        options = ports | {
            "s3.config": f"{folder}/s3.json",
            "dir": str(folder),
            "ip": "127.0.0.1",
            "ip.bind": "127.0.0.1",
            "master.telemetry": "false",
            "master.peers": "none",
            "master.volumeSizeLimitMB": "16",
            "volume.max": "20",
            "volume.minFreeSpace": "0",
            "filer.localSocket": f"{folder}/filer.sock",
            "s3.localSocket": f"{folder}/s3.sock",
            "s3.port.iceberg": "0",
        }
        command = ["weed", "server", "-s3", *(f"-{name}={value}" for name, value in options.items())]
        with open(folder / "log", "wb") as log:
            process = subprocess.Popen(command, cwd=folder, stdout=log, stderr=log)
        cleanup.callback(process.wait)
        cleanup.callback(process.kill)

    def call(self, method: str, path: str, body: bytes = b"", query: str = "") -> tuple[int, bytes]:
        """Signed with AWS's version 4."""
        now, digest = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime()), hashlib.sha256(body).hexdigest()
        headers = {"host": self.address, "x-amz-content-sha256": digest, "x-amz-date": now}
        names, scope = ";".join(headers), "/".join([now[:8], *SCOPE])
        request = "\n".join(
            [method, path, query, *(":".join(one) for one in headers.items()), "", names, digest]
        )
        key = f"AWS4{SECRET}".encode()
        signed = f"AWS4-HMAC-SHA256\n{now}\n{scope}\n{hashlib.sha256(request.encode()).hexdigest()}"
        for step in (now[:8], *SCOPE, signed):
            key = hmac.digest(key, step.encode(), "sha256")
        proof = f"AWS4-HMAC-SHA256 Credential={KEY_ID}/{scope}, SignedHeaders={names}, Signature={key.hex()}"
        connection = http.client.HTTPConnection(self.address, timeout=30)
        try:
            connection.request(
                method, f"{path}?{query}".rstrip("?"), body, headers | {"authorization": proof}
            )
            reply = connection.getresponse()
            return reply.status, reply.read()
        finally:
            connection.close()


class Bucket:
    """A prefix of the server's one bucket, since each bucket would take seven volumes. Replicas reach it through `link`."""

    def __init__(self, cleanup: ExitStack, server: Server) -> None:
        self.server, self.name, self.prefix = server, "bucket", os.urandom(4).hex()
        self.link = Link(cleanup, server.address)
        self.url = f"http://{self.link.address}/{self.name}/{self.prefix}"
        until(lambda: server.call("PUT", f"/{self.name}")[0] in (200, 409), "the bucket")
        # A new server takes its first put at once, and holds the second until it has elected its master.
        for _ in range(3):
            until(
                lambda: server.call("PUT", f"/{self.name}/warm/up", b"1")[0] == 200, "the bucket's first puts"
            )

    def _must(self, method: str, key: str, body: bytes = b"", query: str = "") -> bytes:
        status, reply = self.server.call(method, f"/{self.name}/{key}".rstrip("/"), body, query)
        assert status < 300, reply
        return reply

    def contents(self) -> dict[str, bytes]:
        keys = re.findall(
            r"<Key>(\w+/[0-9a-f]+-\d)</Key>", self._must("GET", "", query=f"prefix={self.prefix}").decode()
        )
        return {key: self._must("GET", key) for key in keys}

    def put(self, contents: dict[str, bytes]) -> None:
        for key, body in contents.items():
            self._must("PUT", key, body)

    def empty(self) -> None:
        for key in self.contents():
            self._must("DELETE", key)

    def give_to(self, cluster: Cluster) -> None:
        """For a cluster's `edit`. Its first replica has the keys in its variables, and the others in their bundles."""
        set_marks(cluster, self.url)
        cluster.env["replica0"] = KEYS
        for replica in ALL[1:]:
            write_keys(cluster.bundle(replica))


def write_keys(bundle: Path, secret: str = SECRET) -> None:
    keys = bundle / "bucket-keys"
    keys.touch(0o600)
    keys.write_text(f"[default]\naws_access_key_id = {KEY_ID}\naws_secret_access_key = {secret}\n")


def set_marks(cluster: Cluster, marks: str) -> None:
    for replica in ALL:
        file = cluster.bundle(replica) / "cluster.toml"
        file.write_text(f'marks = "{marks}"\n' + re.sub(r"^marks = .*\n", "", file.read_text()))
