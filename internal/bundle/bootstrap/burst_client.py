"""A Runtime API client on one blocking connection.

Every page that a restored copy touches costs a fault, so this speaks only the
HTTP that our server sends, and does not use http.client.
"""

from __future__ import annotations

import json
import os
import socket

_PREFIX = b"/2018-06-01/runtime"
_RECEIVE_BYTES = 2048

RESTORE_NEXT = b"GET " + _PREFIX + b"/restore/next HTTP/1.1\r\n\r\n"
PRIME_NEXT = b"GET " + _PREFIX + b"/init/prime HTTP/1.1\r\n\r\n"
INVOCATION_NEXT = b"GET " + _PREFIX + b"/invocation/next HTTP/1.1\r\n\r\n"


def format_post(path: bytes, body: bytes, headers: bytes = b"") -> bytes:
    """Return a POST request for a path under the Runtime API's prefix. Each of headers ends in a line break."""
    return b"POST %b%b HTTP/1.1\r\n%bContent-Length: %d\r\n\r\n%b" % (_PREFIX, path, headers, len(body), body)


def get_header(head: bytes, marker: bytes) -> bytes:
    """Return the value after marker, a line break and a header name, or b""."""
    return head.partition(marker)[2].partition(b"\r\n")[0]


def connect() -> socket.socket:
    """Open a blocking connection to the Runtime API."""
    host, _, port = os.environ["AWS_LAMBDA_RUNTIME_API"].rpartition(":")
    connection = socket.socket()
    connection.settimeout(None)  # the function may have set a default
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    connection.connect((host.encode(), int(port)))
    return connection


class Client:
    """Sends requests, which may be pipelined, and receives replies in order."""

    def __init__(self, connection: socket.socket) -> None:
        self.send = connection.sendall
        self._receive = connection.recv
        self._pending = b""

    def receive_reply(self) -> tuple[bytes, bytes]:
        """Return the head and the body of the next reply."""
        pending = self._pending
        while b"\r\n\r\n" not in pending:
            pending += self._receive_bytes(_RECEIVE_BYTES, 0)
        head, _, pending = pending.partition(b"\r\n\r\n")
        length = int(get_header(head, b"\r\nContent-Length: "))
        while len(pending) < length:
            pending += self._receive_bytes(length - len(pending), socket.MSG_WAITALL)
        self._pending = pending[length:]
        return head, pending[:length]

    def post_json(self, path: bytes, value: object) -> tuple[int, bytes]:
        """Return the status and the body of the reply, or raise RuntimeError if the host refuses value."""
        self.send(format_post(path, json.dumps(value).encode()))
        head, body = self.receive_reply()
        if not head.startswith(b"HTTP/1.1 2"):
            raise RuntimeError(f"the host has refused POST {path.decode()}: {body.decode()}")
        return int(head.split()[1]), body

    def _receive_bytes(self, byte_count: int, flags: int) -> bytes:
        received = self._receive(byte_count, flags)
        if not received:
            raise SystemExit("the Runtime API closed the connection")
        return received
