"""Checks the dependency order of src/, and that its pure directories perform no I/O."""

import re
from pathlib import Path

import pytest

SOURCE_DIRECTORY = Path(__file__).parents[1] / "src"
# A library is a directory with a CMakeLists.txt. It includes only those that are listed before it.
PURE_LIBRARIES = """
    base formats/json formats/nbd formats/domain_xml core/guest
    core/raft core/lease core/watchdog core/state core/placement core/forecast core/storage
    core/boot core/agent core/log core/routing
    core/leader core/node""".split()
ADAPTERS = """
    base/os base/tls images security watchdog/protocol watchdog/transport slots slots/writer
    daemon/host daemon/storage config daemon/transport daemon/raft_store daemon/api storage_helper
    cli/client cli/inventory cli/setup""".split()
# Nothing includes a program.
PROGRAMS = """
    daemon watchdog libvirt ready cli blockd storage_helper/block storage_helper/kernel
    storage_helper/rbd""".split()
LIBRARIES = PURE_LIBRARIES + ADAPTERS + PROGRAMS
# Add a header only if it gives no access to sockets, threads or files.
PURE_HEADERS = set("""
    algorithm array atomic bit cctype charconv chrono cmath compare concepts cstddef cstdint cstdlib
    cstring deque filesystem functional initializer_list iterator limits list map memory numeric
    optional queue random ranges set span stdexcept string string_view tuple type_traits
    unordered_map unordered_set utility variant vector
    boost/crc.hpp boost/dynamic_bitset/dynamic_bitset.hpp boost/pfr/tuple_size.hpp
    boost/uuid/name_generator_sha1.hpp boost/uuid/uuid_io.hpp
    fmt/format.h fmt/ranges.h pugixml.hpp tl/expected.hpp zlib.h zstd.h""".split())
PURE_HEADER_PREFIXES = ("boost/container/", "boost/preprocessor/", "boost/smart_ptr/",
                        "google/protobuf/", "nlohmann/")
# The impure names that PURE_HEADERS declare, also transitively.
IMPURE_NAME = re.compile(
    r"\b(?:\w+_clock::now|random_device|thread_local|std::(?:j?thread|this_thread|mutex)\b"
    r"|filesystem::(?!path\b)\w+"
    r"|(?:clock_gettime|time|s?rand|getenv|fopen|f?printf?|load_file|save_file)\()")


def find_library(relative_path):
    return max((name for name in LIBRARIES if relative_path.startswith(name + "/")), key=len)


def find_matches(library, pattern):
    """Returns (file name, match) for each match in the library's code, comments excluded."""
    return [(path.name, match) for path in sorted((SOURCE_DIRECTORY / library).rglob("*"))
            if path.suffix in (".h", ".cc", ".proto")
            and find_library(str(path.relative_to(SOURCE_DIRECTORY))) == library
            for match in re.findall(pattern, re.sub(r"// .*", "", path.read_text()))]


def test_every_library_is_listed():
    assert set(LIBRARIES) == {str(path.parent.relative_to(SOURCE_DIRECTORY))
                              for path in SOURCE_DIRECTORY.rglob("CMakeLists.txt")}


@pytest.mark.parametrize("library", LIBRARIES)
def test_library_includes_only_earlier_libraries(library):
    allowed = {library} | set(LIBRARIES[:LIBRARIES.index(library)]) - set(PROGRAMS)
    includes = find_matches(library, r'(?:#include|import) "(?!google/)(.+)"')
    assert [(file_name, header) for file_name, header in includes
            if find_library(header) not in allowed] == []


def test_raft_is_independent_of_its_application():
    assert find_matches("core/raft", r"(?i)(?<!re)lease|relay|watchdog|host_runtime|\bvm") == []


@pytest.mark.parametrize("library", PURE_LIBRARIES)
def test_pure_library_performs_no_io(library):
    includes = find_matches(library, r"#include <(.+)>")
    assert [(file_name, header) for file_name, header in includes
            if header not in PURE_HEADERS and not header.startswith(PURE_HEADER_PREFIXES)] == []
    # A failed QFENCE_CHECK prints its message before it aborts.
    expected = [("check.cc", "print(")] if library == "base" else []
    assert find_matches(library, IMPURE_NAME) == expected
