"""Builds HTML and SVG. Any value that is not Markup is escaped."""

import html
from collections.abc import Iterable, Sequence


class Markup(str):
    pass


def make_element(tag: str, *children: object, **attributes: object) -> Markup:
    """In an attribute's name, a trailing underscore is dropped and any other becomes a hyphen."""
    attribute_text = "".join(
        f' {name.rstrip("_").replace("_", "-")}="{_escape(value)}"'
        for name, value in attributes.items())
    return Markup(f"<{tag}{attribute_text}>{''.join(map(_escape, children))}</{tag}>")


def make_table(headings: Sequence[str], rows: Iterable[Sequence[object]]) -> Markup:
    return make_element(
        "table", make_element("tr", *(make_element("th", heading) for heading in headings)),
        *(make_element("tr", *(make_element("td", cell) for cell in row)) for row in rows))


def _escape(value: object) -> str:
    if isinstance(value, Markup):
        return value
    return f"{value:.2f}" if isinstance(value, float) else html.escape(str(value))
