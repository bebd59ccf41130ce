"""Declarative validation of TOML tables."""

import difflib
import re
from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass
from typing import Any

from .errors import FieldError

Table = dict[str, Any]
# Returns the normalized value, or raises FieldError.
Parser = Callable[[Any], Any]
REQUIRED: Any = object()


@dataclass(frozen=True)
class Field:
    """One key of a table. A `default` of None leaves an omitted key out of the result.

    `refers_to` is the kind of name that the value must be: selector, host, vm or vm_or_group.
    """

    parse: Parser
    default: Any = REQUIRED
    refers_to: str | None = None


def suggest_name(name: str, known_names: Iterable[str]) -> str:
    """Returns the end of an error message about the unknown `name`."""
    names = list(known_names)
    matches = difflib.get_close_matches(name.lower(), names[:2000], n=1)
    if matches:
        return f"; did you mean '{matches[0]}'?"
    return f"; expected one of {', '.join(names)}" if 0 < len(names) <= 40 else ""


def parse_table(table: Any, fields: Mapping[str, Field]) -> Table:
    for key in parse_any_table(table):
        if key not in fields:
            raise FieldError("unknown key" + suggest_name(key, fields), key)
    result = {}
    for key, field in fields.items():
        if key in table:
            result[key] = parse_nested(field.parse, table[key], key)
        elif field.default is REQUIRED:
            raise FieldError("required key is missing", key)
        elif field.default is not None:
            result[key] = field.default
    return result


def parse_nested(parse: Parser, value: Any, *path: str | int) -> Any:
    try:
        return parse(value)
    except FieldError as error:
        raise error.prepend_path(*path) from None


def make_parser(description: str, is_valid: Callable[[Any], Any]) -> Parser:
    def parse(value: Any) -> Any:
        if not is_valid(value):
            raise FieldError(f"expected {description}, got {value!r:.80}")
        return value
    return parse


def expect_integer(minimum: int, maximum: int) -> Parser:
    return make_parser(f"an integer from {minimum} to {maximum}",
                       lambda value: type(value) is int and minimum <= value <= maximum)


def expect_number(minimum: float, maximum: float) -> Parser:
    return make_parser(f"a number from {minimum} to {maximum}",
                       lambda value: type(value) in (int, float) and minimum <= value <= maximum)


def expect_choice(*choices: str) -> Parser:
    return make_parser(f"one of {', '.join(choices)}", lambda value: value in choices)


def expect_table(fields: Mapping[str, Field]) -> Parser:
    return lambda value: parse_table(value, fields)


def expect_array(parse_element: Parser, allow_empty: bool = True) -> Parser:
    def parse(value: Any) -> list[Any]:
        if not isinstance(value, list):
            raise FieldError(f"expected an array, got {value!r:.80}")
        if not value and not allow_empty:
            raise FieldError("expected at least one element")
        return [parse_nested(parse_element, element, index) for index, element in enumerate(value)]
    return parse


def list_strings(value: str | list[str]) -> list[str]:
    return [value] if isinstance(value, str) else value


def parse_one_or_more_strings(value: Any) -> Any:
    parse_strings(list_strings(value))
    return value


parse_any_table = make_parser("a table", lambda value: isinstance(value, dict))
parse_boolean = make_parser("true or false", lambda value: isinstance(value, bool))
parse_string = make_parser("a string", lambda value: isinstance(value, str))
parse_strings = expect_array(parse_string, allow_empty=False)
parse_name = make_parser(
    "a name of at most 56 letters, digits, '-', '_' or '.' that starts with a letter or digit",
    lambda value: isinstance(value, str) and re.fullmatch(r"[A-Za-z0-9][\w.-]{0,55}", value, re.A))
parse_api_path = make_parser(
    "a URL path such as /v1/status",
    lambda value: isinstance(value, str) and re.fullmatch(r"/[!-~]*", value))
MAX_DURATION_S = 7 * 86400
parse_duration_s = expect_number(0.001, MAX_DURATION_S)
parse_launch_ms = expect_integer(0, 1000 * MAX_DURATION_S)
