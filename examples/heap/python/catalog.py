"""An inverted index from a word to the products that it describes."""

import heapq
from collections.abc import Iterator
from typing import Any

import records


def build_products_by_word() -> dict[str, list[dict[str, Any]]]:
    """Return the index, whose last list keeps the products without a word alive."""
    products = [
        {"number": index, "code": records.compute_digest(index), "offer": {"cents": records.compute_cents(index)}}
        for index in range(records.RECORD_COUNT)
    ]
    terms = range(records.TERM_COUNT)
    return {f"word-{term}": [products[index] for index in records.list_matches(term)] for term in terms} | {
        "": products
    }


PRODUCTS_BY_WORD = build_products_by_word()


def read_lines(key: int) -> Iterator[str]:
    """Quote the cheapest products for one word."""
    matches = PRODUCTS_BY_WORD[f"word-{key % records.TERM_COUNT}"]
    for product in heapq.nsmallest(10, matches, key=lambda match: (match["offer"]["cents"], match["number"])):
        yield f"{product['code']} {product['offer']['cents']}\n"


handler = records.create_handler(read_lines)
