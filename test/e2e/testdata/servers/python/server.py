"""An HTTP server that accepts in another thread than the main one."""

import http.server
import os
import random
import threading

GENERATOR = random.Random()


class Handler(http.server.BaseHTTPRequestHandler):
    def do_POST(self) -> None:
        body = self.rfile.read(int(self.headers["Content-Length"]))
        self.send_response(200)
        self.end_headers()
        self.wfile.write(b"served %b %d" % (body, GENERATOR.getrandbits(64)))

    def log_message(self, *_arguments: object) -> None:
        pass


thread = threading.Thread(target=http.server.HTTPServer(("localhost", int(os.environ["PORT"])), Handler).serve_forever)
thread.start()
thread.join()
