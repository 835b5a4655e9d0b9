"""Uses files, pipes and event descriptors that were left open before the snapshot."""

import os
import select
import socket
import tempfile
from pathlib import Path
from typing import Any

HALF_READ = os.open(__file__, os.O_RDONLY)
os.read(HALF_READ, 100)
DUPLICATE = os.dup(HALF_READ)
DELETED = tempfile.TemporaryFile(buffering=0)  # noqa: SIM115
DELETED.write(b"deleted")
Path("/tmp/state").mkdir(mode=0o750)
os.chdir("/tmp/state")
os.umask(0o027)
APPENDED = os.open("log", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
os.symlink("log", "link")
READ_END, WRITE_END = os.pipe()
os.write(WRITE_END, b"buffered")
NEAR_END, FAR_END = socket.socketpair()
FAR_END.send(b"queued")
COUNTER = os.eventfd(5, os.EFD_NONBLOCK)
EPOLL = select.epoll()
EPOLL.register(COUNTER, select.EPOLLIN)


def handler(step: int, _context: Any) -> Any:
    for descriptor in (WRITE_END, APPENDED, DELETED.fileno(), FAR_END.fileno()):
        os.write(descriptor, b"%d" % step)
    os.eventfd_write(COUNTER, step)
    contents = [os.read(HALF_READ, 9), os.read(DUPLICATE, 9), os.read(READ_END, 4), NEAR_END.recv(2)]
    contents += [os.pread(DELETED.fileno(), 99, 0), Path("link").read_bytes()]
    modes = [os.stat(".").st_mode, os.umask(0o027)]
    return [repr(contents), len(EPOLL.poll(0)), os.eventfd_read(COUNTER), len(EPOLL.poll(0)), modes]
