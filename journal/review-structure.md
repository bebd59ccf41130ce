# Model review of the structure

A model that wrote none of the code checked that the core does no I/O, that dependencies point one
way, that each file has one job, and that no logic exists twice. It used the include graph, a token
clone detector, searches for helpers with the same purpose, and a scan for unreferenced functions.
It read the files that these pointed to, not every file.

## Dependencies

The include graph had no cycle, and the core had no I/O. The layout table in docs/architecture.md
omitted `json`, `watchdog_protocol` and `libvirt_driver`, and listed `setup` as a program.
`tests/test_architecture.py` now reads that table and enforces both rules. It checks includes and a
list of names, so a hand-written declaration of a system call would escape it.

## Repeated logic

The clone detector reported 53 pairs. Of these, 51 matched only in shape, such as schemas and
tables. Every copy below was found by searching for its purpose instead.

| Logic | Copies | Now in |
|---|---|---|
| Parsing an unsigned integer | 6 | `base/integer_parser.h` |
| Abbreviating a list of names | 3 | `base/text.h` |
| Replacing unprintable bytes | 2 | `base/text.h` |
| A task queue with an eventfd | 3 | `system/task_queue.h` |
| Opening a signalfd | 3 | `system/signals.h` |
| Connecting from a given IP address | 2 | `system/sockets.h` |
| Mutant hooks | 2 | `tests/simulation/instrumentation.cc` |
| Locating programs in tests | 3 | `tests/conftest.py`, `get_program_path` |
| Listing followers; asserting that enabled VMs run | 3; 2 | `tests/system/placement_helpers.py` |

Two copies differed. The watchdog now truncates a reason at 512 bytes instead of 500, and the API's
warnings have no comma before "and N more".

## Other fixes

- `host add`, `host join` and `cluster rotate-keys` ignored `--timeout-s`.
- `host join --set` split a TOML array at its commas.
- The API showed a witness that had never started as `online`.
- `api/http_server.cc` held both the listener and the connection's state machine.
- Six functions had no caller. One, `validate_stop_budget`, looked like a safety check; the
  watchdog and `qfence doctor` make that check themselves.
- Everyday words in names and comments were replaced, most often "room" by "capacity".

## Left as it is

| Finding | Reason |
|---|---|
| `tests/independent` repeats the lab's checker | It must share no code with what it checks. |
| CRC-32 comes from Boost in `cluster`, and from zlib in `storage` and `blockd` | Each is one library call. |
| Random ids come from libsodium, `std::random_device` and `getrandom` | Each is one library call, and the watchdog and `qfence-simvm` do not link libsodium. |
| Two mappings between protobuf and JSON | The key routes call protobuf's standard mapping; the public API has its own format. |
| `raft`, `lease` and `api` each compute a majority as `count / 2 + 1` | One expression, over three different voter sets. |
