"""Finds what a seed was computed from, in the bytecode of the call that passes it.

The result is a set of inputs, which is empty for a constant. A string in it is the text of a value whose origin
the code does not show. The host looks for those in the function's settings and files.
"""

from __future__ import annotations

import builtins
import contextlib
import importlib
from collections.abc import Callable, Iterable
from types import CodeType, FrameType, FunctionType
from typing import Any, Optional

Inputs = frozenset[object]
# Returns the inputs of a generator's seed, or None for any other object.
GeneratorLookup = Callable[[object], Optional[Inputs]]

CONSTANT: Inputs = frozenset()
VARIABLE: Inputs = frozenset([1])  # the clock, entropy or the process ID
OPAQUE: Inputs = frozenset([2])  # code that cannot be followed

_MAX_ASSIGNMENT_DEPTH = 8
_MAX_TEXT_LENGTH = 200
_VARIABLE_FUNCTIONS = {
    *("time", "time_ns", "monotonic", "monotonic_ns", "perf_counter", "perf_counter_ns", "now", "utcnow", "today"),
    *("getpid", "urandom", "getrandom", "uuid1", "uuid4", "randbelow", "randbits", "token_bytes", "token_hex"),
}
_NUMPY_CONSTRUCTORS = {
    *("default_rng", "Generator", "RandomState", "SeedSequence"),
    *("MT19937", "PCG64", "PCG64DXSM", "Philox", "SFC64"),
}
_PURE_FUNCTIONS = {
    *("abs", "bytes", "float", "int", "len", "max", "min", "ord", "pow", "round", "str", "sum"),
    *("adler32", "crc32", "blake2b", "blake2s", "md5", "sha1", "sha256", "sha512", *_NUMPY_CONSTRUCTORS),
}
_LITERAL_LOADS = ("LOAD_CONST", "LOAD_SMALL_INT")
_VARIABLE_LOADS = ("LOAD_NAME", "LOAD_GLOBAL", "LOAD_DEREF", "LOAD_FAST")
_VARIABLE_STORES = ("STORE_NAME", "STORE_GLOBAL", "STORE_DEREF", "STORE_FAST")
_ATTRIBUTE_LOADS = ("LOAD_ATTR", "LOAD_METHOD")
_PURE_OPERATIONS = ("BINARY_", "UNARY_", "BUILD_", "CALL", "CONVERT_VALUE", "FORMAT_", "LIST_")
_IGNORED_OPERATIONS = ("EXTENDED_ARG", "KW_NAMES", "NOP", "PRECALL")
_MISSING = object()


class _Bytecode:
    """The instructions of a code object, without those that only prepare the next one."""

    def __init__(self, code: CodeType) -> None:
        self.code = code
        self.instructions: list[Any] = []
        self.effects: list[int] = []
        self.indexes_by_offset: dict[int, int] = {}
        self.jump_targets: set[int] = set()
        self.store_indexes: dict[str, list[int]] = {}
        groups = [value if isinstance(value, (tuple, frozenset)) else [value] for value in code.co_consts]
        self.literals = {value for group in groups for value in group if type(value) in (int, str, bytes)}
        dis, effect = importlib.import_module("dis"), 0
        for instruction in dis.get_instructions(code):
            index = self.indexes_by_offset[instruction.offset] = len(self.instructions)
            effect += dis.stack_effect(instruction.opcode, instruction.arg)
            if instruction.is_jump_target:
                self.jump_targets.add(index)
            if instruction.opname.startswith(_VARIABLE_STORES):
                for name in _list_names(instruction):
                    self.store_indexes.setdefault(name, []).append(index)
            if instruction.opname not in _IGNORED_OPERATIONS:
                self.instructions.append(instruction)
                self.effects.append(effect)
                effect = 0

    def get_index(self, offset: int) -> int:
        """The offset of a running call may be that of its inline cache."""
        while offset > 0 and offset not in self.indexes_by_offset:
            offset -= 1
        return self.indexes_by_offset[offset]

    def find_operands(self, end: int, operand_count: int) -> list[Any] | None:
        """Return the instructions that push the last operand_count operands of the one at end, or None at a branch."""
        start = end
        while operand_count > 0:
            if start == 0 or start in self.jump_targets:
                return None
            start -= 1
            operand_count -= self.effects[start]
        return self.instructions[start:end]


_bytecodes: dict[int, _Bytecode] = {}  # by ID, because hashing a code object is slow


def _get_bytecode(frame: FrameType) -> _Bytecode:
    if id(frame.f_code) not in _bytecodes:
        _bytecodes[id(frame.f_code)] = _Bytecode(frame.f_code)
    return _bytecodes[id(frame.f_code)]


def clear_cache() -> None:
    _bytecodes.clear()


def _list_names(instruction: Any) -> Iterable[str]:
    return instruction.argval if isinstance(instruction.argval, tuple) else [instruction.argval]


def describe_value(value: Any) -> Inputs:
    """Return the text of a number or a string, or that of each element of a list."""
    if type(value).__module__ == "numpy" and hasattr(value, "tolist"):
        value = value.tolist()
    if isinstance(value, (list, tuple)):
        return CONSTANT.union(*map(describe_value, value)) if len(value) <= _MAX_TEXT_LENGTH else OPAQUE
    if isinstance(value, int):
        return frozenset([f"{value:d}"]) if value.bit_length() <= 3 * _MAX_TEXT_LENGTH else OPAQUE
    text = value.decode("latin-1") if isinstance(value, bytes) else value
    return frozenset([text]) if type(text) is str and len(text) <= _MAX_TEXT_LENGTH and text.isprintable() else OPAQUE


def resolve_inputs(inputs: Inputs, value: object) -> Inputs:
    """Judge value by itself if the code that computed it could not be followed."""
    if inputs >= VARIABLE:
        return VARIABLE
    return describe_value(value) if inputs >= OPAQUE else inputs


def _get_stored_attribute(owner: object, name: str) -> object:
    """Run no property or __getattr__ of the function."""
    with contextlib.suppress(AttributeError):
        return object.__getattribute__(owner, "__dict__").get(name, _MISSING)
    return _MISSING


class Call:
    """The call that frames[0] is making. frames are those of the function's own code, innermost first."""

    def __init__(self, frames: list[FrameType], get_generator_inputs: GeneratorLookup) -> None:
        self._frames, self._get_generator_inputs = frames, get_generator_inputs

    def trace_arguments(self) -> Inputs:
        """Return the inputs of the arguments."""
        try:
            bytecode = _get_bytecode(self._frames[0])
            index = bytecode.get_index(self._frames[0].f_lasti)
            call = bytecode.instructions[index]
            if (
                call.opname not in ("CALL", "CALL_FUNCTION", "CALL_FUNCTION_KW", "CALL_KW", "CALL_METHOD")
                or not call.arg
            ):
                return OPAQUE
            operands = bytecode.find_operands(index, call.arg + call.opname.endswith("_KW"))
            return self._trace(self._frames[0], operands, 0)
        except Exception:  # a module of the function shadows dis or opcode, for example
            return OPAQUE

    def trace_receiver(self, method_name: str) -> Inputs | None:
        """Return the inputs of the object and the arguments if the call is to method_name, and otherwise None."""
        with contextlib.suppress(Exception):
            bytecode = _get_bytecode(self._frames[0])
            index = bytecode.get_index(self._frames[0].f_lasti)
            operands = bytecode.find_operands(index, 1 - bytecode.effects[index]) or []
            arguments = bytecode.find_operands(index, bytecode.instructions[index].arg) or []
            callee = [step for step in operands[: len(operands) - len(arguments)] if step.opname != "PUSH_NULL"][-1]
            if callee.opname in _ATTRIBUTE_LOADS and callee.argval == method_name:
                return self._trace(self._frames[0], operands, 0)
        return None

    def _trace(self, frame: FrameType, instructions: list[Any] | None, depth: int) -> Inputs:
        if instructions is None or depth > _MAX_ASSIGNMENT_DEPTH:
            return OPAQUE
        inputs, steps = CONSTANT, [step for step in instructions if step.opname != "PUSH_NULL"]
        while steps:
            step = steps.pop(0)
            if step.opname in _LITERAL_LOADS:
                inputs |= OPAQUE if step.argval is None else CONSTANT
            elif step.opname.startswith(_VARIABLE_LOADS):
                *first_names, last_name = _list_names(step)
                inputs = inputs.union(*(self._trace_variable(frame, name, [], depth) for name in first_names))
                inputs |= self._trace_variable(frame, last_name, steps, depth)
            elif step.opname in _ATTRIBUTE_LOADS:
                inputs |= VARIABLE if step.argval in _VARIABLE_FUNCTIONS else CONSTANT
            elif not step.opname.startswith(_PURE_OPERATIONS):
                inputs |= OPAQUE
        return inputs

    def _trace_variable(self, frame: FrameType, name: str, steps: list[Any], depth: int) -> Inputs:
        """It removes from steps the attributes and the dictionary keys that it follows."""
        scopes = (frame.f_locals, frame.f_globals, vars(builtins))
        value, step_count = next((scope[name] for scope in scopes if name in scope), _MISSING), len(steps)
        while (inputs := self._get_generator_inputs(value)) is None and steps:
            member, length = _MISSING, 1
            # The methods of a built-in type, such as int.from_bytes, are as pure as the type.
            if steps[0].opname in _ATTRIBUTE_LOADS and not (callable(value) and name in _PURE_FUNCTIONS):
                member = _get_stored_attribute(value, steps[0].argval)
            if type(value) is dict and steps[0].opname in _LITERAL_LOADS and steps[1:] and _is_subscript(steps[1]):
                member, length = value.get(steps[0].argval, _MISSING), 2
            if member is _MISSING:
                break
            value, name = member, steps[0].argval
            del steps[:length]
        if inputs is not None:
            return inputs
        if callable(value):
            if name in _VARIABLE_FUNCTIONS or (name in _NUMPY_CONSTRUCTORS and steps and _has_no_arguments(steps[0])):
                return VARIABLE
            return CONSTANT if name in _PURE_FUNCTIONS and not isinstance(value, FunctionType) else OPAQUE
        if type(value) not in (int, float, str, bytes):
            return describe_value(value)
        inputs = self._trace_assignment(frame, name, value, depth) if len(steps) == step_count else OPAQUE
        if (
            inputs >= OPAQUE
            and not inputs >= VARIABLE
            and any(value in _get_bytecode(caller).literals for caller in self._frames)
        ):
            return CONSTANT
        return resolve_inputs(inputs, value)

    def _trace_assignment(self, frame: FrameType, name: str, value: object, depth: int) -> Inputs:
        """Follow the only assignment to a variable, if its function or module is still running."""
        if name not in frame.f_locals:
            modules = (caller for caller in self._frames if caller.f_code.co_name == "<module>")
            frame = next((module for module in modules if module.f_globals is frame.f_globals), frame)
        bytecode, code = _get_bytecode(frame), frame.f_code
        indexes = bytecode.store_indexes.get(name, [])
        if len(indexes) != 1 or name in code.co_varnames[: code.co_argcount + code.co_kwonlyargcount]:
            return OPAQUE
        operands = bytecode.find_operands(indexes[0], 1)
        # STORE_GLOBAL in a module shows that a function declares the name global. Another module may assign it too.
        store = bytecode.instructions[indexes[0]]
        is_replaced = operands and operands[-1].opname in _LITERAL_LOADS and operands[-1].argval != value
        if is_replaced or store.opname == "STORE_GLOBAL" or next(iter(_list_names(store))) != name:
            return OPAQUE
        return self._trace(frame, operands, depth + 1)


def _is_subscript(instruction: Any) -> bool:
    return bool(instruction.opname == "BINARY_SUBSCR" or instruction.argrepr == "[]")


def _has_no_arguments(instruction: Any) -> bool:
    return bool(instruction.opname.startswith("CALL") and not instruction.arg)
