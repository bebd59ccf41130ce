#!/usr/bin/python3
"""Logs in to a target without CHAP, which reinstates the session with that initiator and ISID.

    iscsi_login.py PORTAL TARGET INITIATOR ISID [LUN KEY]

With LUN and KEY, the session registers that reservation key. All numbers are hexadecimal.
"""

import socket
import struct
import sys

_HEADER_SIZE = 48
_IMMEDIATE_LOGIN, _SCSI_COMMAND = 0x43, 0x01
_TO_FULL_FEATURE_PHASE, _FINAL_SIMPLE_WRITE = 0x87, 0xa1
# LIO would propose each one that is missing, which costs another exchange.
_OPERATIONAL_KEYS = """SessionType=Normal ErrorRecoveryLevel=0 HeaderDigest=None DataDigest=None
    InitialR2T=Yes ImmediateData=Yes MaxOutstandingR2T=1 FirstBurstLength=8192 MaxBurstLength=8192
    DefaultTime2Wait=0 DefaultTime2Retain=0""".split()
_REGISTER_AND_IGNORE_KEY = bytes([0x5f, 6, 0, 0, 0, 0, 0, 0, 24, 0])


def exchange_pdu(connection: socket.socket, header: bytes, data: bytes) -> bytes:
    """Fills in the length of `data`, and returns the header of the response."""
    header = header[:5] + len(data).to_bytes(3, "big") + header[8:]
    connection.sendall(header.ljust(_HEADER_SIZE, b"\0") + data + bytes(-len(data) % 4))
    response = connection.recv(_HEADER_SIZE, socket.MSG_WAITALL)
    if length := int.from_bytes(response[5:8], "big"):
        connection.recv(length + -length % 4, socket.MSG_WAITALL)
    return response


def register_key(connection: socket.socket, lun: int, key: int) -> None:
    for number in range(4):  # The first commands of a session can get a unit attention.
        header = struct.pack(">BB6xH6xIII4x", _SCSI_COMMAND, _FINAL_SIMPLE_WRITE, lun, number + 1,
                             24, number) + _REGISTER_AND_IGNORE_KEY
        if exchange_pdu(connection, header, struct.pack(">8xQ8x", key))[2:4] == bytes(2):
            return
    sys.exit(f"lun={lun} refuses key={key:#x}")


def main(portal: str, target: str, initiator: str, isid: str, *registration: str) -> None:
    keys = [f"InitiatorName={initiator}", f"TargetName={target}", *_OPERATIONAL_KEYS, ""]
    with socket.create_connection((portal, 3260)) as connection:
        header = struct.pack(">BB6x", _IMMEDIATE_LOGIN, _TO_FULL_FEATURE_PHASE)
        response = exchange_pdu(connection, header + bytes.fromhex(isid), "\0".join(keys).encode())
        if response[1:2] != bytes([_TO_FULL_FEATURE_PHASE]) or response[36:38] != bytes(2):
            sys.exit(f"the login has failed: {response.hex()}")
        if registration:
            register_key(connection, *(int(text, 16) for text in registration))


if __name__ == "__main__":
    main(*sys.argv[1:])
