"""Serves and fetches HTTP on the sandbox's own loopback."""

import http.server
import threading
import urllib.request
from typing import Any


def handler(step: int, _context: Any) -> Any:
    with http.server.HTTPServer(("localhost", 8000 + step), http.server.SimpleHTTPRequestHandler) as server:
        threading.Thread(target=server.handle_request).start()
        with urllib.request.urlopen(f"http://localhost:{8000 + step}/loopback.py") as response:
            return [response.status, len(response.read())]
