"""An HTTP server on loopback that stands for the services of guests."""

import ssl
import subprocess
import threading
from contextlib import suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from qfence_lab.live import wait_until

# By path: the start of a response, and a part that follows it without end.
ENDLESS_RESPONSES = {
    "/endless-header": (b"HTTP/1.1 200 OK\r\n", b"X-Padding: 0123456789\r\n"),
    "/endless-continue": (b"", b"HTTP/1.1 100 Continue\r\n\r\n"),
    "/endless-body": (b"HTTP/1.1 200 OK\r\n\r\n", b"0123456789" * 100)}


def make_certificate(path, address):
    """Writes a self-signed certificate for `address`, and its key beside it."""
    subprocess.run(["openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt",
                    "ec_paramgen_curve:P-256", "-nodes", "-subj", f"/CN={path.stem}", "-addext",
                    f"subjectAltName=IP:{address}", "-keyout", path.with_suffix(".key"),
                    "-out", path], check=True, capture_output=True)
    return path


class HealthHandler(BaseHTTPRequestHandler):
    def do_GET(self):
        self.server.requested_paths.append(self.path)
        if self.path == "/silent":
            self.server.is_closed.wait()
        elif self.path in ENDLESS_RESPONSES:
            start, repeated_part = ENDLESS_RESPONSES[self.path]
            with suppress(OSError):
                self.wfile.write(start)
                while True:
                    self.wfile.write(repeated_part)
        else:
            self.send_response(self.server.statuses.get(self.path, 503))
            self.send_header("Location", "/redirected")
            self.end_headers()

    def log_message(self, *arguments):
        pass


class HealthServer(ThreadingHTTPServer):
    request_queue_size = 128

    def __init__(self, certificate_path=None):
        super().__init__(("127.0.0.1", 0), HealthHandler)
        self.url = f"{'https' if certificate_path else 'http'}://127.0.0.1:{self.server_port}"
        if certificate_path:
            context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
            context.load_cert_chain(certificate_path, certificate_path.with_suffix(".key"))
            self.socket = context.wrap_socket(self.socket, server_side=True)
        self.statuses = {}  # By path. The default is 503.
        self.requested_paths = []
        self.is_closed = threading.Event()
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def server_close(self):
        self.is_closed.set()
        self.shutdown()
        super().server_close()

    def wait_for_requests(self, path, count):
        expected_count = self.requested_paths.count(path) + count
        wait_until(lambda: self.requested_paths.count(path) >= expected_count)
