"""When the testbed attaches QEMU's debugger to a machine that does not answer."""

import itertools
from unittest import mock

import pytest

from qfence_testbed.machine import Machine
from qfence_testbed.system import CommandError


def format_registers(*offsets):
    return "".join(f"CPU#{index}\nRIP=ffffffff8100{offset:04x} RFL=00000246 CPL=0 HLT=0\n"
                   for index, offset in enumerate(offsets))


@pytest.mark.parametrize("samples, expected_connection_count", [
    pytest.param([(offset, offset + 1000) for offset in range(100)], 0, id="healthy"),
    pytest.param([(1,)], 0, id="one-vcpu"),
    pytest.param([(1, 2), (1, 3)], 1, id="stuck")])
def test_debugger_is_attached_only_to_a_stuck_vcpu(samples, expected_connection_count):
    machine = Machine("host-1", 1)
    machine.run_script = mock.Mock(side_effect=[CommandError("no route to host"), "booted"])
    machine.read_registers = mock.Mock(
        side_effect=(format_registers(*sample) for sample in itertools.cycle(samples)))
    machine.send_command = mock.Mock()
    with mock.patch("socket.socket") as make_socket, mock.patch("time.sleep"):
        connection = make_socket.return_value.__enter__.return_value
        connection.recv.return_value = b"$90#69"
        machine.wait_for_boot()
    assert connection.connect.call_count == expected_connection_count
