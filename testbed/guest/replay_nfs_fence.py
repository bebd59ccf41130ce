"""Runs on the NFS server: repeats the calls of a fence from a packet capture.

    replay_nfs_fence.py CAPTURE SERVER_ADDRESS OWNER_SUFFIX verbatim|with-new-id

It prints the status of each CREATE_SESSION. `with-new-id` confirms the client id that the repeated
EXCHANGE_ID has returned, as a late fence of one step would.
"""

import re
import socket
import sys
from pathlib import Path

EXCHANGE_ID, CREATE_SESSION = 42, 43
# A record of one fragment with qfence's credential, up to the opcode of its only operation.
CALL_PATTERN = re.compile(rb"\x80\0(..).{36}\0\0\0\x06qfence.{30}\0\0\0\x01\0\0\0(.)", re.DOTALL)


def main() -> None:
    capture = Path(sys.argv[1]).read_bytes()
    owner_suffix, uses_new_id = sys.argv[3].encode(), sys.argv[4] == "with-new-id"
    connection = socket.create_connection((sys.argv[2], 2049), timeout=30)
    reader = connection.makefile("rb")
    new_record = b""
    for match in CALL_PATTERN.finditer(capture):
        header, opcode = match[0], match[2][0]
        arguments = capture[match.end():match.start() + 4 + int.from_bytes(match[1], "big")]
        is_addition = opcode == EXCHANGE_ID and owner_suffix in arguments
        if not is_addition and not (opcode == CREATE_SESSION and new_record):
            continue
        if opcode == CREATE_SESSION and uses_new_id:
            arguments = new_record + arguments[len(new_record):]
        connection.sendall(header + arguments)
        reply = reader.read(int.from_bytes(reader.read(4), "big") & 0x7fffffff)
        new_record = reply[44:56] if is_addition else b""
        if opcode == CREATE_SESSION:
            print(int.from_bytes(reply[24:28], "big"))


if __name__ == "__main__":
    main()
