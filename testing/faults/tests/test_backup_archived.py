"""A bucket lists a backup that it will not hand out."""

import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qs, urlsplit

from faults.rig.cluster import Cluster
from faults.rig.verdict import expect_failure
from faults.tests.test_backup_bucket import give_keys

ARCHIVED, SOUND = "channels-1", "channels-2"


class Archive(BaseHTTPRequestHandler):
    def answer(self) -> tuple[int, str]:
        url = urlsplit(self.path)
        if prefix := parse_qs(url.query).get("prefix"):
            rest = "<Size>4</Size><LastModified>2026-01-01T00:00:00Z</LastModified>"
            rows = [f"<Contents><Key>{prefix[0]}{name}</Key>{rest}</Contents>" for name in (ARCHIVED, SOUND)]
            return 200, f"<ListBucketResult>{''.join(rows)}</ListBucketResult>"
        if self.command == "GET" and url.path.endswith(ARCHIVED):
            return 403, "<Error><Code>InvalidObjectState</Code></Error>"
        return 200, "copy"

    def do_GET(self) -> None:
        status, body = self.answer()
        self.send_response(status)
        self.send_header("Content-Length", str(len(body)))
        self.send_header("ETag", '"1"')
        self.send_header("Last-Modified", self.date_time_string())
        self.end_headers()
        if self.command == "GET":
            self.wfile.write(body.encode())

    do_HEAD = do_GET


def test_the_other_nodes_copies_are_fetched(cluster: Cluster) -> None:
    server = cluster.cleanup.enter_context(ThreadingHTTPServer(("127.0.0.1", 0), Archive))
    threading.Thread(target=server.serve_forever, daemon=True).start()
    cluster.cleanup.callback(server.shutdown)
    give_keys(cluster.bundle("operator"))
    folder = cluster.folder / "fetched"
    done = cluster.command("backup", "fetch", f"http://127.0.0.1:{server.server_port}/backups/ours", folder)
    assert done.returncode != 0 and "InvalidObjectState" in done.stderr, done.stderr
    expect_failure("one-archived-backup-stops-recover", (folder / SOUND).exists(), right=True, today=False)
