"""Finds what a seed was computed from, in the bytecode of the call that passes it.

The result is a set of inputs, which is empty for a constant. A string in it is the text of a value whose origin
the code does not show. The host looks for those in the function's settings and files.
"""

from __future__ import annotations

import builtins
import contextlib
import functools
import os
import sys
import time
from collections.abc import Callable
from types import FrameType, FunctionType, MethodType
from typing import Any, NamedTuple, cast

from burst_bytecode import ANY_KEY, ATTRIBUTE_LOADS, ENTRY, LITERAL_LOADS, VARIABLE_LOADS, Arguments, Step, get_bytecode
from burst_evaluation import evaluate_steps

Inputs = frozenset[object]

CONSTANT: Inputs = frozenset()
VARIABLE: Inputs = frozenset([1])  # the clock, entropy or the process ID
OPAQUE: Inputs = frozenset([2])  # code that cannot be followed
_RETURNED: Inputs = frozenset([3])  # a function's result, which need not depend on each of its inputs

_MAX_ASSIGNMENT_COUNT = 64
_MAX_ATTRIBUTE_OPERAND_COUNT = 16
_MAX_FUNCTION_COUNT = 16
_MAX_HISTORY_LENGTH = 8
_MAX_TEXT_LENGTH = 200
# The host takes each of these for a constant, but several of them in a sequence can be a key or a permutation.
_SMALL_NUMBER_TEXTS, _MAX_SMALL_ELEMENT_COUNT = frozenset(map(str, range(256))), 2
_MAX_CLOCK_OFFSET_SECONDS = 2 * 86400  # covers a date's midnight in each time zone
_VARIABLE_FUNCTIONS = {
    *("time", "time_ns", "monotonic", "monotonic_ns", "perf_counter", "perf_counter_ns", "now", "utcnow", "today"),
    *("getpid", "urandom", "getrandom", "uuid1", "uuid4", "randbelow", "randbits", "token_bytes", "token_hex"),
}
_NUMPY_CONSTRUCTORS = {
    *("default_rng", "Generator", "RandomState", "SeedSequence"),
    *("MT19937", "PCG64", "PCG64DXSM", "Philox", "SFC64"),
}
_MUTABLE_CONSTRUCTORS = {"blake2b", "blake2s", "md5", "sha1", "sha256", "sha512", *_NUMPY_CONSTRUCTORS}
_PURE_FUNCTIONS = {
    *("abs", "bytes", "float", "int", "len", "max", "min", "ord", "pow", "round", "str", "sum"),
    *("adler32", "crc32", *_MUTABLE_CONSTRUCTORS),
}
# The order of a set's elements differs between processes, so BUILD_SET is absent.
_CONTAINER_OPERATIONS = ("BUILD_CONST_KEY_MAP", "BUILD_LIST", "BUILD_MAP", "LIST_")
_PURE_OPERATIONS = (
    *("BINARY_", "UNARY_", "BUILD_SLICE", "BUILD_STRING", "BUILD_TUPLE", "CALL", "CONVERT_VALUE", "FORMAT_"),
    *("INPLACE_", *_CONTAINER_OPERATIONS),
)
# These bring no input into a function's body.
_LOCAL_OPERATIONS = (
    *("LOAD_FAST", "STORE_FAST", "COPY", "DUP_TOP", "POP_TOP", "ROT_", "SWAP", "UNPACK_SEQUENCE"),
    *("COMPARE_OP", "CONTAINS_OP", "TO_BOOL", "JUMP_", "NOT_TAKEN", "POP_JUMP_", "RESUME", "RETURN_VALUE"),
    *("END_FOR", "FOR_ITER", "GET_ITER", "POP_ITER"),
)
_SCALAR_TYPES = (int, float, str, bytes)
# These can neither remove an input from their receiver nor add one that is not an argument.
_PURE_METHODS = {
    *(name for scalar_type in _SCALAR_TYPES for name in dir(scalar_type) if not name.startswith("_")),
    *("digest", "hexdigest", "update"),
}
_MISSING = object()


class Seeding(NamedTuple):
    """What a generator's seed was computed from, and where."""

    inputs: Inputs
    call_site: str
    # The earlier inputs of the generator, newest first. Each has the offset that every running code object,
    # by its ID, had reached when they were replaced.
    history: tuple[tuple[Inputs, dict[int, int]], ...] = ()


class _Alternatives(NamedTuple):
    """An input that is constant if either of its sets of inputs is."""

    traced: Inputs
    described: Inputs


class _ReturnedFrame:
    """Stands for the frame of a call that has returned. The values of its variables are not known."""

    def __init__(self, function: FunctionType) -> None:
        self.f_code, self.f_globals, self.f_lasti = (
            function.__code__,
            function.__globals__,
            len(function.__code__.co_code),
        )
        self.f_locals = dict.fromkeys(self.f_code.co_varnames, _MISSING)


def list_evidence(inputs: Inputs) -> set[object]:
    """Return the inputs whose verdicts is_constant needs."""
    groups = (list_evidence(each.traced | each.described) if type(each) is _Alternatives else {each} for each in inputs)
    return set().union(*groups)


def is_constant(inputs: Inputs, constants: set[object]) -> bool:
    """constants has the elements of list_evidence that are constant."""
    return all(
        any(is_constant(option, constants) for option in each) if type(each) is _Alternatives else each in constants
        for each in inputs
    )


def combine_alternatives(first: Inputs, second: Inputs) -> Inputs:
    """Return inputs that are constant if first or second is."""
    return frozenset([_Alternatives(first, second)])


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
    return VARIABLE if inputs >= VARIABLE else _add_description(inputs, lambda: describe_value(value))


def _add_description(inputs: Inputs, describe: Callable[[], Inputs]) -> Inputs:
    if inputs >= VARIABLE or inputs.isdisjoint(OPAQUE | _RETURNED):
        return inputs
    if inputs >= OPAQUE:
        return describe()
    return CONSTANT if inputs == _RETURNED else frozenset([_Alternatives(inputs - _RETURNED, describe())])


def _get_stored_attribute(owner: object, name: str) -> object:
    """Run no property or __getattr__ of the function."""
    with contextlib.suppress(AttributeError):
        return object.__getattribute__(owner, "__dict__").get(name, _MISSING)
    return _MISSING


def _get_variable(frame: FrameType, name: str) -> Any:
    return next((scope[name] for scope in (frame.f_locals, frame.f_globals, vars(builtins)) if name in scope), _MISSING)


def _get_current_position(frame: FrameType) -> int:
    return get_bytecode(frame.f_code).get_position(frame.f_lasti)


def _find_current_arguments(frame: FrameType) -> Arguments | None:
    return get_bytecode(frame.f_code).find_arguments(_get_current_position(frame))


def _is_reassigned(frame: FrameType, load: Step) -> bool:
    """Report whether a variable may have another value now than load has pushed."""
    current, stores = _get_current_position(frame), get_bytecode(frame.f_code).store_positions.get(load.argval, [])
    return any(load.position < store < current or current < load.position for store in stores)


def _is_modified(frame: FrameType, load: Step, value: object, next_steps: list[Step]) -> bool:
    """Report whether frame has since changed an item or attribute that next_steps may have read from value."""
    current, names = _get_current_position(frame), [step.argval for step in next_steps]
    is_container = type(value) in (dict, list) or value is os.environ
    has_variable_key = is_container and any(map(_is_variable_load, next_steps[:2]))
    return any(
        (load.position + len(next_steps) < position < current or current < load.position)
        and names[: len(attribute_names)] == attribute_names
        and (key in names or has_variable_key or (key is ANY_KEY and (is_container or attribute_names)))
        for position, attribute_names, key in get_bytecode(frame.f_code).list_modifications(load.argval)
    )


def _is_variable_load(step: Step) -> bool:
    return step.opname.startswith(VARIABLE_LOADS)


def _is_current_date(value: Any) -> bool:
    """Report whether value is a date, a datetime or a struct_time that the clock may have given."""
    datetime = sys.modules.get("datetime")
    fields = value.timetuple() if datetime and type(value) in (datetime.date, datetime.datetime) else value
    return type(fields) is time.struct_time and abs(time.mktime(fields) - time.time()) < _MAX_CLOCK_OFFSET_SECONDS


def _is_range(value: object) -> bool:
    return type(value) is list and type(value[0]) is int and value == list(range(value[0], value[0] + len(value)))


def _is_called(frame: FrameType, load: Step, next_steps: list[Step]) -> bool:
    calls = (get_bytecode(frame.f_code).find_arguments(step.position) for step in next_steps)
    return any(arguments and load in arguments.callee for arguments in calls)


def _creates_mutable_value(step: Step) -> bool:
    is_name = step.opname.startswith((*VARIABLE_LOADS, *ATTRIBUTE_LOADS))
    return step.argval in _MUTABLE_CONSTRUCTORS if is_name else step.opname.startswith(_CONTAINER_OPERATIONS)


def _get_inputs_at(seeding: Seeding, frame: FrameType, position: int) -> Inputs:
    """Return the inputs that a generator had when frame was at position."""
    inputs, bytecode = seeding.inputs, get_bytecode(frame.f_code)
    for earlier_inputs, offsets in seeding.history:
        replaced_at = bytecode.get_position(offsets.get(id(frame.f_code), 0))
        if not (position < replaced_at < _get_current_position(frame) or _get_current_position(frame) < position):
            return inputs
        inputs = inputs | earlier_inputs if bytecode.is_in_loop(position) else earlier_inputs
    return OPAQUE if len(seeding.history) == _MAX_HISTORY_LENGTH else inputs


def _get_member(owner: object, name: str) -> object:
    """Return a stored attribute or a method, without running code of the function."""
    is_class = issubclass(type(owner), type)
    if not is_class and (member := _get_stored_attribute(owner, name)) is not _MISSING:
        return member
    owner_class: Any = owner if is_class else type(owner)
    method: Any = next((vars(base)[name] for base in owner_class.__mro__ if name in vars(base)), _MISSING)
    if type(method.__func__ if type(method) in (classmethod, staticmethod) else method) is not FunctionType:
        return _MISSING
    return method.__get__(None if is_class else owner, owner_class)


def _count_bound_parameters(caller: FrameType, callee: list[Step], frame: FrameType) -> int | None:
    """Return 1 if the call supplies self, or None if callee does not pass its arguments directly to frame."""
    if not callee or not callee[0].opname.startswith(VARIABLE_LOADS):
        return None
    function = _get_variable(caller, callee[0].argval)
    if function is super and callee[-1].argval == frame.f_code.co_name == "__init__":
        return 1
    for step in callee[1:]:
        function = _get_member(function, step.argval) if step.opname in ATTRIBUTE_LOADS else _MISSING
    bound_count = 0
    if issubclass(type(function), type):
        function, bound_count = _get_member(function, "__init__"), 1
    elif type(function) is MethodType:
        function, bound_count = function.__func__, 1
    return bound_count if type(function) is FunctionType and function.__code__ is frame.f_code else None


def _parse_lookup(frame: FrameType, container: Any, steps: list[Step]) -> tuple[Step, list[Step], int] | None:
    """If steps begin with a subscript, get or getenv of container, return its key, its default and its step count."""
    is_mapping = type(container) is dict or container is os.environ
    if (is_mapping or type(container) in (list, tuple)) and steps[1:] and steps[1].opname == "BINARY_SUBSCR":
        return steps[0], [], 2
    is_get = is_mapping and steps[0].opname in ATTRIBUTE_LOADS and steps[0].argval == "get"
    for index, step in enumerate(steps if is_get or container is os.getenv else []):
        arguments = get_bytecode(frame.f_code).find_arguments(step.position)
        if arguments and arguments.values.get(0) == [steps[is_get]]:
            return steps[is_get], arguments.values.get(1, arguments.values.get("default", [])), index + 1
    return None


def _get_item(frame: FrameType, container: Any, key_step: Step) -> object:
    """Return _MISSING if the key is not known, and raise LookupError if container lacks it."""
    key: Any = key_step.argval if key_step.opname in LITERAL_LOADS else _MISSING
    if key_step.opname.startswith(VARIABLE_LOADS) and not _is_reassigned(frame, key_step):
        key = _get_variable(frame, key_step.argval)
    return (os.environ if container is os.getenv else container)[key] if type(key) in _SCALAR_TYPES else _MISSING


def _repeat_lookups(frame: FrameType, steps: list[Step]) -> object:
    """Return what steps would push now, or _MISSING unless they are a literal or lookups within a variable."""
    if steps and steps[-1].opname in LITERAL_LOADS:
        return steps[-1].argval
    if len(steps) < 2 or not _is_variable_load(steps[0]) or _is_reassigned(frame, steps[0]):
        return _MISSING
    value, steps = _get_variable(frame, steps[0].argval), steps[1:]
    while steps and value is not _MISSING:
        if lookup := _parse_lookup(frame, value, steps):
            key, default, step_count = lookup
            try:
                value = _get_item(frame, value, key)
            except LookupError:
                value = _repeat_lookups(frame, default)
        else:
            is_attribute, step_count = steps[0].opname in ATTRIBUTE_LOADS, 1
            value = _get_stored_attribute(value, steps[0].argval) if is_attribute else _MISSING
        steps = steps[step_count:]
    return value


class Call:
    """The call that frames[0] is making. frames are those of the function's own code, innermost first."""

    def __init__(self, frames: list[FrameType], find_seeding: Callable[[object], Seeding | None]) -> None:
        self._frames, self._find_seeding = frames, find_seeding
        self._assignment_count = 0
        self._followed_attributes: set[str] = set()
        self._function_inputs: dict[FunctionType, Inputs] = {}

    def replace_seeding(self, previous: Seeding | None, seeding: Seeding) -> Seeding:
        """Return seeding with the history of a generator to which this call gives it."""
        history = previous.history if previous else ()
        if previous and previous.inputs != seeding.inputs:
            history = ((previous.inputs, {id(frame.f_code): frame.f_lasti for frame in self._frames}), *history)
        return seeding._replace(history=history[:_MAX_HISTORY_LENGTH])

    def trace_arguments(self) -> Inputs:
        """Return the inputs of the arguments."""
        with contextlib.suppress(Exception):  # a module of the function shadows dis or opcode, for example
            if (arguments := _find_current_arguments(self._frames[0])) and arguments.values:
                inputs = (self._trace(self._frames[0], steps) for steps in arguments.values.values())
                return self._describe_bound_arguments(arguments.callee).union(*inputs)
        return OPAQUE

    def _describe_bound_arguments(self, callee: list[Step]) -> Inputs:
        """Judge the arguments that a functools.partial adds to those of the call."""
        frame, is_variable = self._frames[0], len(callee) == 1 and _is_variable_load(callee[0])
        function: Any = _get_variable(frame, callee[0].argval) if is_variable else _repeat_lookups(frame, callee)
        is_partial = type(function) is functools.partial
        return self._describe_value([*function.args, *function.keywords.values()]) if is_partial else CONSTANT

    def trace_method(self, *names: str, includes_receiver: bool = False) -> Inputs | None:
        """Return the inputs of the arguments if the call is to a method with one of names, and otherwise None."""
        with contextlib.suppress(Exception):
            callee, values = _find_current_arguments(self._frames[0]) or Arguments([], {})
            if callee and callee[-1].opname in ATTRIBUTE_LOADS and callee[-1].argval in names:
                operands = [*values.values(), *[callee] * includes_receiver]
                return CONSTANT.union(*(self._trace(self._frames[0], steps) for steps in operands))
        return None

    def _trace(self, frame: FrameType, operands: list[Step] | None) -> Inputs:
        if not operands:
            return OPAQUE
        has_returned = isinstance(frame, _ReturnedFrame)
        inputs, steps = _RETURNED if has_returned else CONSTANT, list(operands)
        while steps and not (has_returned and inputs >= OPAQUE):
            step = steps.pop(0)
            if has_returned and step.opname.startswith(_LOCAL_OPERATIONS):
                continue
            if step.opname in (*LITERAL_LOADS, "RETURN_CONST"):
                inputs |= OPAQUE if step.argval is None and not _is_slice_bound(steps) else CONSTANT
            elif step.opname.startswith(VARIABLE_LOADS):
                inputs |= self._trace_variable(frame, step, steps)
            elif step.opname in ATTRIBUTE_LOADS:
                inputs |= VARIABLE if step.argval in _VARIABLE_FUNCTIONS else CONSTANT
                inputs |= OPAQUE if step.argval == "__hash__" else CONSTANT
                inputs |= OPAQUE if inputs >= _RETURNED and step.argval not in _PURE_METHODS else CONSTANT
            elif not step.opname.startswith(_PURE_OPERATIONS):
                inputs |= OPAQUE
        return inputs

    def _trace_variable(self, frame: FrameType, load: Step, steps: list[Step]) -> Inputs:
        """It removes from steps the attributes and the lookups that it follows."""
        value = _MISSING if _is_reassigned(frame, load) else _get_variable(frame, load.argval)
        if value is not _MISSING and type(value) not in _SCALAR_TYPES:
            is_modified = _is_modified(frame, load, value, steps) and not self._find_seeding(value)
            return self._trace_object(frame, load, value, steps) | (OPAQUE if is_modified else CONSTANT)
        inputs = self._trace_assignment(frame, load, value)
        if value is _MISSING and inputs >= _RETURNED:
            inputs |= OPAQUE  # the result may have been mutable
        return _add_description(inputs, lambda: self._describe_value(value))

    def _trace_object(self, frame: FrameType, load: Step, value: Any, steps: list[Step]) -> Inputs:
        """load has the name or the key by which the code has reached value."""
        if seeding := self._find_seeding(value):
            return OPAQUE if isinstance(frame, _ReturnedFrame) else _get_inputs_at(seeding, frame, load.position)
        if _is_current_date(value):
            return VARIABLE
        name = load.argval
        has_attribute = bool(steps) and steps[0].opname in ATTRIBUTE_LOADS
        # The methods of a built-in type, such as int.from_bytes, are as pure as the type.
        is_pure = callable(value) and name in _PURE_FUNCTIONS
        if has_attribute and not is_pure and (member := _get_stored_attribute(value, steps[0].argval)) is not _MISSING:
            return self._trace_object(frame, steps.pop(0), member, steps)
        if steps and (inputs := self._trace_lookup(frame, value, steps)) is not None:
            return inputs
        if callable(value):
            if name in _VARIABLE_FUNCTIONS or (name in _NUMPY_CONSTRUCTORS and steps and _has_no_arguments(steps[0])):
                return VARIABLE
            if isinstance(value, FunctionType):
                # The text of a function contains its address.
                return self._trace_function(value) if _is_called(frame, load, steps) else OPAQUE
            return CONSTANT if is_pure else OPAQUE
        if load.opname in ATTRIBUTE_LOADS and type(value) in _SCALAR_TYPES:
            return self._trace_attribute(name, value)
        # A method of a list, such as pop, may have removed the seed from it.
        inputs = OPAQUE if has_attribute and isinstance(value, list) else self._describe_value(value)
        return (
            OPAQUE if len(inputs & _SMALL_NUMBER_TEXTS) > _MAX_SMALL_ELEMENT_COUNT and not _is_range(value) else inputs
        )

    def _trace_attribute(self, name: str, value: object) -> Inputs:
        """Any code may have stored value, so an expression of the running code counts only if it gives value again."""
        described = self._describe_value(value)
        if described == CONSTANT or name in self._followed_attributes:
            return described
        self._followed_attributes.add(name)
        options = []
        for frame in self._frames:
            for steps in get_bytecode(frame.f_code).list_attribute_operands(name)[:_MAX_ATTRIBUTE_OPERAND_COUNT]:
                if evaluate_steps(steps, functools.partial(_get_variable, frame), _get_stored_attribute) == value:
                    options.append(self._trace(frame, steps))
        self._followed_attributes.remove(name)
        traced = CONSTANT.union(*(option for option in options if option != described))
        is_known = any(option != described for option in options) and traced.isdisjoint(OPAQUE | VARIABLE | _RETURNED)
        is_known &= _SMALL_NUMBER_TEXTS.isdisjoint(list_evidence(traced))  # such an operand may be variable
        return frozenset([_Alternatives(traced, described)]) if is_known and described != OPAQUE else described

    def _trace_function(self, function: FunctionType) -> Inputs:
        """Return everything that function reads besides its arguments. A variable input may not reach its result."""
        if function not in self._function_inputs and len(self._function_inputs) < _MAX_FUNCTION_COUNT:
            self._function_inputs[function] = OPAQUE  # for a recursive call
            assignment_count, frame = self._assignment_count, cast(FrameType, _ReturnedFrame(function))
            defaults = [*(function.__defaults__ or ()), *(function.__kwdefaults__ or {}).values()]
            inputs = self._describe_value(defaults) | self._trace(frame, self._list_body(frame))
            self._assignment_count = assignment_count
            self._function_inputs[function] = inputs if inputs.isdisjoint(OPAQUE | VARIABLE) else OPAQUE
        return self._function_inputs.get(function, OPAQUE)

    def _list_body(self, frame: FrameType) -> list[Step] | None:
        """Return None if the steps and the present values of their globals may not determine what frame has read."""
        if frame.f_code.co_freevars or frame.f_code.co_cellvars:
            return None
        steps, stores = get_bytecode(frame.f_code).steps, get_bytecode(self._find_module(frame).f_code).store_positions
        is_reassigned = any(step.opname == "LOAD_GLOBAL" and len(stores.get(step.argval, [])) > 1 for step in steps)
        has_set = any(type(step.argval) is frozenset for step in steps)
        return None if is_reassigned or has_set or _NUMPY_CONSTRUCTORS.intersection(frame.f_code.co_names) else steps

    def _find_module(self, frame: FrameType) -> FrameType:
        """Return the frame of frame's module if that is still running, and otherwise frame."""
        modules = (caller for caller in self._frames if caller.f_code.co_name == "<module>")
        return next((module for module in modules if module.f_globals is frame.f_globals), frame)

    def _trace_lookup(self, frame: FrameType, container: Any, steps: list[Step]) -> Inputs | None:
        if (lookup := _parse_lookup(frame, container, steps)) is None:
            return None
        key, default, step_count = lookup
        try:
            item = _get_item(frame, container, key)
        except LookupError:
            del steps[:step_count]
            return self._trace(frame, [key]) | self._trace(frame, default)
        if item is _MISSING:
            return None
        del steps[:step_count]
        return self._trace(frame, [key]) | self._trace_object(frame, key, item, steps)

    def _describe_value(self, value: object) -> Inputs:
        """Judge a value of unknown origin. A literal of the running code is constant."""
        if isinstance(value, (list, tuple)) and len(value) <= _MAX_TEXT_LENGTH:
            return CONSTANT.union(*map(self._describe_value, value))
        if type(value) in _SCALAR_TYPES and any(value in get_bytecode(each.f_code).literals for each in self._frames):
            return CONSTANT
        return describe_value(value)

    def _trace_assignment(self, frame: FrameType, load: Step, value: object) -> Inputs:
        """Follow the only assignment that reaches load, if its function or module is still running.

        value is _MISSING if the variable no longer holds it.
        """
        name, position = load.argval, load.position
        if name not in frame.f_locals and name not in frame.f_code.co_varnames:
            frame = self._find_module(frame)
            position = position if value is _MISSING else _get_current_position(frame)
        bytecode, code = get_bytecode(frame.f_code), frame.f_code
        is_parameter = name in code.co_varnames[: code.co_argcount + code.co_kwonlyargcount]
        stores = [store for store in bytecode.find_reaching_stores(name, position) if store != ENTRY or is_parameter]
        self._assignment_count += 1
        is_shared = name in code.co_freevars or bytecode.is_assigned_by_closure(name)
        if len(stores) != 1 or is_shared or self._assignment_count > _MAX_ASSIGNMENT_COUNT:
            return OPAQUE
        if stores[0] == ENTRY:
            frame, operands = self._find_argument(frame, name)
        elif bytecode.steps[stores[0]].opname == "STORE_GLOBAL":
            return OPAQUE  # in a module, it shows that a function declares the name global
        else:
            operands = bytecode.find_assigned_operand(stores[0]) or []
        if value is _MISSING:
            return OPAQUE if any(map(_creates_mutable_value, operands)) else self._trace(frame, operands)
        # Another module may have assigned it, or another function may have changed the container that it came from.
        present_value = _repeat_lookups(frame, operands)
        is_replaced = present_value is not _MISSING and (
            type(present_value) not in _SCALAR_TYPES or present_value != value
        )
        return OPAQUE if is_replaced else self._trace(frame, operands)

    def _find_argument(self, frame: FrameType, name: str) -> tuple[FrameType, list[Step]]:
        """Return the caller and its steps that compute a parameter of frame. There are none if it is not known."""
        caller, code = frame.f_back, frame.f_code
        if caller is None or caller not in self._frames or (arguments := _find_current_arguments(caller)) is None:
            return frame, []
        bound_count, index = _count_bound_parameters(caller, arguments.callee, frame), code.co_varnames.index(name)
        if bound_count is None:
            return frame, []
        if index < code.co_argcount and index - bound_count in arguments.values:
            return caller, arguments.values[index - bound_count]
        return caller, arguments.values.get(name, []) if index >= code.co_posonlyargcount else []


def _is_slice_bound(next_steps: list[Step]) -> bool:
    """Report whether the step before next_steps has pushed a bound of a slice."""
    is_start = bool(next_steps) and next_steps[0].opname.startswith((*LITERAL_LOADS, *VARIABLE_LOADS))
    return any(step.opname.endswith("_SLICE") for step in next_steps[: 1 + is_start])


def _has_no_arguments(step: Step) -> bool:
    return step.opname.startswith("CALL") and not step.argval
