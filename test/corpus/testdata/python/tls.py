"""Continues an in-memory TLS session from before the snapshot, and starts new ones."""

import contextlib
import ssl
from typing import Any

SERVER_CONTEXT = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
SERVER_CONTEXT.load_cert_chain("certificate.pem", "key.pem")
CLIENT_CONTEXT = ssl.create_default_context(cafile="certificate.pem")


def connect() -> tuple[ssl.SSLObject, ssl.SSLObject]:
    upstream, downstream = ssl.MemoryBIO(), ssl.MemoryBIO()
    client = CLIENT_CONTEXT.wrap_bio(downstream, upstream, server_hostname="example.com")
    server = SERVER_CONTEXT.wrap_bio(upstream, downstream, server_side=True)
    for peer in (client, server) * 3:
        with contextlib.suppress(ssl.SSLWantReadError):
            peer.do_handshake()
    return client, server


SESSION = connect()


def handler(step: int, _context: Any) -> Any:
    messages = []
    for client, server in (SESSION, connect()):
        client.write(b"step %d" % step)
        messages.append([server.read().decode(), client.version()])
    return messages
