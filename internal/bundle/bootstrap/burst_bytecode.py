"""Finds operands, arguments and assignments in the bytecode of every supported version of Python."""

from __future__ import annotations

import importlib
import itertools
from types import CodeType
from typing import Any, NamedTuple

LITERAL_LOADS = ("LOAD_CONST", "LOAD_SMALL_INT")
VARIABLE_LOADS = ("LOAD_NAME", "LOAD_GLOBAL", "LOAD_DEREF", "LOAD_FAST")
ATTRIBUTE_LOADS = ("LOAD_ATTR", "LOAD_METHOD")
ANY_KEY = object()
ENTRY = -1  # the position before the first step

_VARIABLE_STORES = ("STORE_NAME", "STORE_GLOBAL", "STORE_DEREF", "STORE_FAST")
_CALLS = ("CALL", "CALL_FUNCTION", "CALL_FUNCTION_KW", "CALL_KW", "CALL_METHOD")
# Execution never continues with the next instruction after these.
_TERMINATORS = (
    "JUMP_ABSOLUTE",
    "JUMP_BACKWARD",
    "JUMP_FORWARD",
    "RAISE_VARARGS",
    "RERAISE",
    "RETURN_CONST",
    "RETURN_VALUE",
)
_KEYED_METHODS = ("pop", "setdefault")
_MODIFYING_METHODS = (*_KEYED_METHODS, "clear", "insert", "popitem", "remove", "reverse", "sort", "update")
_ROTATION_LENGTHS = {"ROT_TWO": 2, "ROT_THREE": 3}
_DUPLICATING_OPERATIONS = ("COPY", "DUP_TOP", "UNPACK_")  # each pushes values that come from one operand
_IGNORED_OPERATIONS = ("EXTENDED_ARG", "KW_NAMES", "NOP", "PRECALL", "PUSH_NULL")


class Step(NamedTuple):
    """An instruction. position is its index in Bytecode.steps, and effect its change to the depth of the stack."""

    position: int
    opname: str
    argval: Any
    effect: int


class Arguments(NamedTuple):
    """The steps that push each operand of a call. The keys of values are indexes and keywords."""

    callee: list[Step]
    values: dict[int | str, list[Step]]


class Modification(NamedTuple):
    """A step that changes key, or ANY_KEY, in an object to which attribute_names lead from a variable."""

    position: int
    attribute_names: list[str]
    key: object


class Bytecode:
    """The instructions of a code object, without those that only prepare the next one."""

    def __init__(self, code: CodeType) -> None:
        self.code = code
        self.steps: list[Step] = []
        self.store_positions: dict[str, list[int]] = {}
        groups = [value if isinstance(value, (tuple, frozenset)) else [value] for value in code.co_consts]
        self.literals = {value for group in groups for value in group if type(value) in (int, str, bytes)}
        self._positions_by_offset: dict[int, int] = {}
        self._jump_sources: dict[int, list[int]] = {}  # by target
        self._protected_ranges: dict[int, list[range]] = {}  # by exception handler
        self._reaching_stores: dict[tuple[str, int], set[int]] = {}
        self._modifications: dict[str, list[Modification]] | None = None
        self._attribute_operands: dict[str, list[list[Step]]] = {}
        self._keywords: dict[int, tuple[str, ...]] = {}  # by the position of a call
        dis, effect = importlib.import_module("dis"), 0
        instructions = list(dis.get_instructions(code))
        for instruction in instructions:
            position = self._positions_by_offset[instruction.offset] = len(self.steps)
            effect += dis.stack_effect(instruction.opcode, instruction.arg)
            if instruction.opname == "KW_NAMES":
                self._keywords[position] = code.co_consts[instruction.arg]
            if instruction.opname not in _IGNORED_OPERATIONS:
                self._add_instruction(instruction, effect)
                effect = 0
        for jump in (each for each in instructions if each.opcode in dis.hasjrel or each.opcode in dis.hasjabs):
            source, target = self.get_position(jump.offset), self.get_position(jump.argval)
            if jump.opname.startswith("SETUP_"):  # before Python 3.11
                self._protected_ranges.setdefault(target, []).append(range(source, target))
            else:
                self._jump_sources.setdefault(target, []).append(source)
        for entry in getattr(dis.Bytecode(code), "exception_entries", []):
            protected = range(self.get_position(entry.start), self.get_position(entry.end))
            self._protected_ranges.setdefault(self.get_position(entry.target), []).append(protected)

    def _add_instruction(self, instruction: Any, effect: int) -> None:
        opname = instruction.opname
        if opname.count("_FAST") == 2:  # a pair, such as STORE_FAST_LOAD_FAST
            last_opname, last_effect = ("STORE_FAST", -1) if opname.endswith("STORE_FAST") else ("LOAD_FAST", 1)
            self._add_step(opname.partition("_")[0] + "_FAST", instruction.argval[0], effect - last_effect)
            self._add_step(last_opname, instruction.argval[1], last_effect)
        else:
            is_subscript = (opname, instruction.argrepr) == ("BINARY_OP", "[]")
            self._add_step("BINARY_SUBSCR" if is_subscript else opname, instruction.argval, effect)

    def _add_step(self, opname: str, argval: Any, effect: int) -> None:
        if opname.startswith(_VARIABLE_STORES):
            self.store_positions.setdefault(argval, []).append(len(self.steps))
        self.steps.append(Step(len(self.steps), opname, argval, effect))

    def get_position(self, offset: int) -> int:
        """The offset of a running call may be that of its inline cache."""
        while offset > 0 and offset not in self._positions_by_offset:
            offset -= 1
        return self._positions_by_offset[offset]

    def is_in_loop(self, position: int) -> bool:
        return any(target <= position <= max(sources) for target, sources in self._jump_sources.items())

    def find_operands(self, end: int, operand_count: int) -> list[Step] | None:
        """Return the steps that push the last operand_count operands of the one at end, or None at a branch."""
        start = end
        while operand_count > 0:
            if start == 0 or start in self._jump_sources or start in self._protected_ranges:
                return None
            start -= 1
            operand_count -= self.steps[start].effect
        return self.steps[start:end]

    def find_assigned_operand(self, store: int) -> list[Step] | None:
        """Return the steps that push the value of store, without the other values of a tuple assignment."""
        end, depth = store, 0  # of the value on the stack before the step at end
        while end > 1 and end not in self._jump_sources and end not in self._protected_ranges:
            step = self.steps[end - 1]
            if step.opname.startswith(_VARIABLE_STORES):
                depth += 1
            elif step.opname == "SWAP":
                depth = {0: step.argval - 1, step.argval - 1: 0}.get(depth, depth)
            elif length := _ROTATION_LENGTHS.get(step.opname):
                depth = (depth + 1) % length if depth < length else depth
            elif step.opname == "UNPACK_SEQUENCE" and self._builds_tuple(end - 2, step.argval) and depth < step.argval:
                end, depth = end - 1, step.argval - 1 - depth
            else:
                break
            end -= 1
        for _ in range(depth + 1):
            operands = self.find_operands(end, 1)
            if not operands or any(step.opname.startswith(_DUPLICATING_OPERATIONS) for step in operands):
                return self.find_operands(store, 1)
            end = operands[0].position
        return operands

    def _builds_tuple(self, position: int, length: int) -> bool:
        step = self.steps[position]
        return (step.opname, step.argval) == ("BUILD_TUPLE", length) and position + 1 not in self._jump_sources

    def find_arguments(self, position: int) -> Arguments | None:
        """Return None unless position is a call without a branch in its arguments. A callee with a branch is empty."""
        call, end, keywords = self.steps[position], position, self._keywords.get(position, ())
        if call.opname not in _CALLS:
            return None
        if call.opname.endswith("_KW"):
            end -= 1
            keywords = self.steps[end].argval
        keys: list[int | str] = [*range(call.argval - len(keywords)), *keywords]
        values: dict[int | str, list[Step]] = {}
        for key in reversed(keys):
            if (operands := self.find_operands(end, 1)) is None:
                return None
            values[key], end = operands, operands[0].position
        operands = self.find_operands(position, 1 - call.effect) or []
        return Arguments([step for step in operands if step.position < end], values)

    def find_reaching_stores(self, name: str, position: int) -> set[int]:
        """Return the stores whose value name may have at position. ENTRY stands for the value before any store."""
        if (name, position) not in self._reaching_stores:
            stores, visited, pending = {ENTRY, *self.store_positions.get(name, [])}, {position}, [position]
            reaching = self._reaching_stores[name, position] = set()
            while pending:
                current = pending.pop()
                completed = set(self._jump_sources.get(current, []))
                if current == 0 or not self.steps[current - 1].opname.startswith(_TERMINATORS):
                    completed.add(current - 1)
                reaching |= completed & stores
                # A step that raises an exception has stored nothing.
                earlier = (completed - stores).union(*self._protected_ranges.get(current, [])) - visited
                visited |= earlier
                pending += earlier
        return self._reaching_stores[name, position]

    def list_attribute_operands(self, name: str) -> list[list[Step]]:
        """Return the steps of each value that is stored in an attribute name or passed with that keyword."""
        if name not in self._attribute_operands:
            found = self._attribute_operands[name] = []
            for step in self.steps:
                is_keyword_call = step.opname.endswith("_KW") or step.position in self._keywords
                if is_keyword_call and (arguments := self.find_arguments(step.position)) and name in arguments.values:
                    found.append(arguments.values[name])
                elif (step.opname, step.argval) == ("STORE_ATTR", name) and (
                    owner := self.find_operands(step.position, 1)
                ):
                    found += filter(None, [self.find_operands(owner[0].position, 1)])
        return self._attribute_operands[name]

    def list_modifications(self, name: str) -> list[Modification]:
        """Return the steps that change an item or an attribute within a variable."""
        if self._modifications is None:
            self._modifications = {}
            for step in self.steps:
                operand_count, key = self._parse_modification(step) or (0, None)
                target = self.find_operands(step.position, operand_count)
                if target and target[0].opname.startswith(VARIABLE_LOADS):
                    loads = itertools.takewhile(lambda each: each.opname in ATTRIBUTE_LOADS, target[1:])
                    modification = Modification(step.position, [load.argval for load in loads], key)
                    self._modifications.setdefault(target[0].argval, []).append(modification)
        return self._modifications.get(name, [])

    def _parse_modification(self, step: Step) -> tuple[int, object] | None:
        """Return the number of operands of step that include its target, and the key that it changes."""
        previous = self.steps[step.position - 1]
        is_augmented = previous.opname.startswith(("SWAP", "ROT_"))
        if step.opname in ("STORE_ATTR", "DELETE_ATTR"):
            return 1 + is_augmented, step.argval
        if step.opname in ("STORE_SUBSCR", "DELETE_SUBSCR"):
            return 2 + is_augmented, _get_text_key(previous)
        if step.opname in ATTRIBUTE_LOADS and step.argval in _MODIFYING_METHODS:
            return 1, _get_text_key(self.steps[step.position + 1]) if step.argval in _KEYED_METHODS else ANY_KEY
        return None

    def is_assigned_by_closure(self, name: str) -> bool:
        inner_codes = (value for value in self.code.co_consts if isinstance(value, CodeType))
        closures = (get_bytecode(code) for code in inner_codes if name in code.co_freevars)
        return any(name in closure.store_positions or closure.is_assigned_by_closure(name) for closure in closures)


def _get_text_key(step: Step) -> object:
    """Another key may be any: a deletion shifts the items of a list, and two indexes can name the same item."""
    return step.argval if step.opname in LITERAL_LOADS and type(step.argval) is str else ANY_KEY


_bytecodes: dict[int, Bytecode] = {}  # by ID, because hashing a code object is slow


def get_bytecode(code: CodeType) -> Bytecode:
    if id(code) not in _bytecodes:
        _bytecodes[id(code)] = Bytecode(code)
    return _bytecodes[id(code)]


def clear_cache() -> None:
    _bytecodes.clear()
