"""Checks src/ against the source layout table of docs/architecture.md."""

import re
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[1]
LAYERS_BY_DIRECTORY = {
    directory: layer
    for cell, layer in re.findall(r"^\| (`.*`) \| (Base|Formats|Core|Adapters|Programs) \|",
                                  (ROOT / "docs" / "architecture.md").read_text(), re.MULTILINE)
    for directory in re.findall(r"\w+", cell)}
DIRECTORIES = list(LAYERS_BY_DIRECTORY)
PURE_DIRECTORIES = [directory for directory, layer in LAYERS_BY_DIRECTORY.items()
                    if layer not in ("Adapters", "Programs")]
# Add a header only if it gives no access to sockets, threads or files.
PURE_HEADERS = set("""
    algorithm array atomic bit cctype charconv chrono cmath compare concepts cstddef cstdint cstdlib
    cstring deque filesystem functional initializer_list iterator limits list map memory numeric
    optional queue random ranges set span stdexcept string string_view tuple type_traits
    unordered_map unordered_set utility variant vector
    boost/crc.hpp fmt/format.h fmt/ranges.h pugixml.hpp tl/expected.hpp zstd.h""".split())
PURE_HEADER_PREFIXES = ("boost/container/", "boost/smart_ptr/", "google/protobuf/", "nlohmann/")
# The impure names that PURE_HEADERS declare, also transitively.
IMPURE_NAME = re.compile(
    r"\b(?:\w+_clock::now|random_device|thread_local|std::(?:j?thread|this_thread|mutex)\b"
    r"|filesystem::(?!path\b)\w+"
    r"|(?:clock_gettime|time|s?rand|getenv|fopen|f?printf?|load_file|save_file)\()")


def find_matches(directory, pattern):
    """Returns (file name, match) for each match in the directory's code, comments excluded."""
    return [(path.name, match) for path in sorted((ROOT / "src" / directory).iterdir())
            if path.suffix in (".h", ".cc", ".proto")
            for match in re.findall(pattern, re.sub(r"// .*", "", path.read_text()))]


def test_table_lists_every_directory():
    assert set(DIRECTORIES) == {path.name for path in (ROOT / "src").iterdir() if path.is_dir()}


@pytest.mark.parametrize("directory", DIRECTORIES)
def test_directory_includes_only_earlier_libraries(directory):
    allowed = {directory} | {name for name in DIRECTORIES[:DIRECTORIES.index(directory)]
                             if LAYERS_BY_DIRECTORY[name] != "Programs"}
    includes = find_matches(directory, r'(?:#include|import) "(?!google/)(.+)"')
    assert [(file_name, header) for file_name, header in includes
            if header.split("/")[0] not in allowed] == []


@pytest.mark.parametrize("directory", PURE_DIRECTORIES)
def test_pure_directory_performs_no_io(directory):
    includes = find_matches(directory, r"#include <(.+)>")
    assert [(file_name, header) for file_name, header in includes
            if header not in PURE_HEADERS and not header.startswith(PURE_HEADER_PREFIXES)] == []
    # A failed QFENCE_CHECK prints its message before it aborts.
    expected = [("check.cc", "print(")] if directory == "base" else []
    assert find_matches(directory, IMPURE_NAME) == expected
