"""A trie of objects with slots, whose leaves point into one shuffled list of tuples."""

import random
from collections.abc import Iterator

import records


class TrieNode:
    __slots__ = ("children", "position")

    def __init__(self) -> None:
        self.children: dict[str, TrieNode] = {}
        self.position = -1


ROOT = TrieNode()
RATES: list[tuple[bytes, int]] = []


def find_node(index: int) -> TrieNode:
    """Return the node of a record, and create the missing nodes on its path."""
    node = ROOT
    for digit in reversed(f"{index:07d}"):
        node = node.children.get(digit) or node.children.setdefault(digit, TrieNode())
    return node


for rate_index in random.Random(records.SEED).sample(range(records.RECORD_COUNT), records.RECORD_COUNT):
    find_node(rate_index).position = len(RATES)
    RATES.append((bytes.fromhex(records.compute_digest(rate_index)), records.compute_cents(rate_index)))


def read_lines(key: int) -> Iterator[str]:
    """Quote the delivery to 7 scattered postcodes."""
    for step in range(7):
        digest, cents = RATES[find_node(records.select_index(key, step)).position]
        yield f"{digest.hex()} {cents}\n"


handler = records.create_handler(read_lines)
