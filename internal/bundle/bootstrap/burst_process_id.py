"""Reports a barrier for a saved process ID whose owner refuses to work under another one, which every copy has.

Any other saved ID is harmless, or makes its owner renew its state.
See journal/bugs/process-id-guards-failed-in-copies.md.
"""

from __future__ import annotations

import contextlib
import os
import sys
from collections.abc import Iterator
from typing import TYPE_CHECKING

from burst_barriers import add_barrier, describe_call_site, matches_site
from burst_patches import find_library_objects, replace_attribute

if TYPE_CHECKING:
    import ast

# Their import saves an ID, which they renew before they reach their guard.
_RENEWING_SITES = ("billiard/heap.py", "multiprocessing/heap.py")

_get_process_id = os.getpid
# By file and line: the one object that all reads there have got, and the call site of the last read.
_process_ids: dict[tuple[str, int], int] = {}
_call_sites: dict[tuple[str, int], str] = {}


def track_reads() -> None:
    """Give each line's reads one object, whose reference count tells whether any of them is still saved."""

    def read_process_id() -> int:
        process_id, caller = _get_process_id(), sys._getframe().f_back
        if caller is None or matches_site(caller, _RENEWING_SITES):
            return process_id
        position = caller.f_code.co_filename, caller.f_lineno
        _call_sites[position] = describe_call_site()
        shared_id = _process_ids.setdefault(position, process_id)
        return shared_id if shared_id == process_id else process_id

    replace_attribute(os, "getpid", read_process_id)


def _parse_nodes(path: str) -> list[ast.AST]:
    """Return no nodes for a file that cannot be parsed, or does not name getpid."""
    with contextlib.suppress(OSError, SyntaxError, ValueError), open(path, "rb") as file:
        if b"getpid" in (source := file.read()):
            import ast

            return list(ast.walk(ast.parse(source)))
    return []


def _find_targets(path: str, line_number: int) -> set[str]:
    """Return what line_number assigns, such as self._pid, directly or through a variable."""
    import ast

    assignments = [
        (node, {ast.unparse(target) for target in getattr(node, "targets", None) or [vars(node)["target"]]})
        for node in _parse_nodes(path)
        if isinstance(node, (ast.Assign, ast.AnnAssign, ast.NamedExpr))
    ]
    targets: set[str] = set()
    for node, names in assignments:
        if node.lineno <= line_number <= (node.end_lineno or 0):
            targets |= names
    copies = [names for node, names in assignments if isinstance(node.value, ast.Name) and node.value.id in targets]
    return targets.union(*copies)


def _iterate_guarded_operands(path: str) -> Iterator[str]:
    """Yield what the file asserts to equal the process ID, or compares with it in order to raise."""
    import ast

    for node in _parse_nodes(path):
        if not isinstance(node, (ast.Assert, ast.If)):
            continue
        operator: type[ast.cmpop] = ast.Eq
        if isinstance(node, ast.If):
            if isinstance(node.body[-1], ast.Raise):
                operator = ast.NotEq
            elif not (node.orelse and isinstance(node.orelse[-1], ast.Raise)):
                continue
        for part in ast.walk(node.test):
            if isinstance(part, ast.Compare) and isinstance(part.ops[0], operator) and "getpid" in ast.dump(part):
                yield from map(ast.unparse, (part.left, part.comparators[0]))


def _is_guarded(path: str, line_number: int) -> bool:
    """A base class in another file of the package's directory may have the guard."""
    directory, paths = os.path.dirname(path), [path]
    if os.path.isfile(f"{directory}/__init__.py"):
        paths = [f"{directory}/{name}" for name in os.listdir(directory) if name.endswith(".py")]
    targets = _find_targets(path, line_number)
    return any(operand in targets for other_path in paths for operand in _iterate_guarded_operands(other_path))


def report_guarded_ids() -> None:
    """Add a barrier for each line whose read is still saved and guarded."""
    for position in list(_process_ids):
        is_saved = sys.getrefcount(_process_ids[position]) > 2  # the dictionary and the argument
        if is_saved and _is_guarded(*position):
            add_barrier("state", _call_sites[position], "an object that refuses to work under another process ID")
    # psutil compares the start time instead, and takes a copy for another process that has reused the ID.
    if any(getattr(process, "pid", 0) == _get_process_id() for process in find_library_objects("psutil", "Process")):
        add_barrier("state", "initialization", "a psutil.Process of this process")
