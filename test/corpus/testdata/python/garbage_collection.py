"""Mutates and collects a cyclic graph that was built before the snapshot."""

import gc
import weakref
from typing import Any


class Node:
    def __init__(self, value: int) -> None:
        self.value = value
        self.edges: list[Node] = [self]


NODES = [Node(value) for value in range(50_000)]
for index, node in enumerate(NODES):
    node.edges.append(NODES[index * 31 % len(NODES)])


def handler(step: int, _context: Any) -> Any:
    if step % 2:
        gc.unfreeze()
    for index in range(step, len(NODES), 7):
        NODES[index] = Node(NODES[index].edges[-1].value + step)
    garbage = [weakref.ref(Node(value)) for value in range(20_000)]
    gc.collect()
    return [sum(node.edges[-1].value for node in NODES), sum(reference() is not None for reference in garbage)]
