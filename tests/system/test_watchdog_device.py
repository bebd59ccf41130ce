"""qfence-watchdog with Linux's drivers. The devices exist only inside a QEMU guest."""

import re
import shutil
import subprocess

import pytest

from debian_packages import unpack_files
from qfence_lab.processes import get_program_path

MODULES = ("watchdog.ko", "i6300esb.ko", "softdog.ko", "ipmi_msghandler.ko", "ipmi_si.ko",
           "ipmi_watchdog.ko")


def run_command(*command, **options):
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True, errors="replace",
                          **options).stdout


@pytest.fixture(scope="module")
def kernel_directory():
    dependencies = run_command("apt-cache", "depends", "linux-image-amd64")
    return unpack_files(re.search(r"linux-image-\d\S+", dependencies)[0],
                        {"vmlinuz": "*/vmlinuz-*"} | {name: f"*/{name}" for name in MODULES})


@pytest.fixture(scope="module")
def run_guest(kernel_directory, tmp_path_factory):
    root = tmp_path_factory.mktemp("guest")
    for name, program in [("init", "watchdog-guest-init"), ("qfence-watchdog", "qfence-watchdog")]:
        shutil.copy(get_program_path(program), root / name)
        for library in re.findall(r"\s/(\S+)", run_command("ldd", root / name)):
            (root / library).parent.mkdir(parents=True, exist_ok=True)
            shutil.copy(f"/{library}", root / library)
    for module in MODULES:
        shutil.copy(kernel_directory / module, root)
    (root / "proc").mkdir()
    (root / "sys").mkdir()
    run_command("find . ! -name initrd | cpio --quiet -o -H newc -O initrd", shell=True, cwd=root)

    def run(fault):
        """Returns the guest's console output, and whether the device reset the guest."""
        console_path = root / f"{fault}.log"
        run_command(
            "qemu-system-x86_64", "-accel", "tcg", "-m", "256", "-nodefaults", "-display", "none",
            "-serial", f"file:{console_path}", "-no-reboot", "-device", "i6300esb",
            "-device", "ipmi-bmc-sim,id=bmc", "-device", "isa-ipmi-kcs,bmc=bmc",
            "-action", "watchdog=reset", "-kernel", kernel_directory / "vmlinuz",
            "-initrd", root / "initrd", "-append",
            f"console=ttyS0 quiet no_timer_check panic=-1 qfence_guest_fault={fault}", timeout=300)
        output = console_path.read_text(errors="replace")
        assert "panic" not in output and "remaining_ms" in output, output
        return output, "survived" not in output

    yield run
    shutil.rmtree(root)


def get_last_remaining_ms(output):
    return int(re.findall(r"remaining_ms (-?\d+)\n", output)[-1])


@pytest.mark.parametrize(
    "fault", ["freeze", "kill", "freeze_then_kill", "hung_stop", "kill_and_restart_with_survivor",
              "ipmi_freeze_then_kill"])
def test_device_resets_guest_before_deadline(run_guest, fault):
    output, was_reset = run_guest(fault)
    print(f"{fault}: reset {get_last_remaining_ms(output)} ms before the deadline")
    assert "vm running" in output and "vm stopped" not in output
    assert was_reset
    assert get_last_remaining_ms(output) > 500


@pytest.mark.parametrize("fault", ["lease_expiry", "terminate"])
def test_verified_stop_causes_no_reset(run_guest, fault):
    output, was_reset = run_guest(fault)
    assert "vm running" in output
    assert "vm stopped" in output or fault == "terminate"
    assert not was_reset
    assert get_last_remaining_ms(output) < 0
    assert "is_real_time true" in output and "doctor true" in output
    assert int(re.search(r"VmLck:\s+(\d+)", output)[1]) > 0


def test_device_that_cannot_meet_deadline_admits_no_vm(run_guest):
    output, was_reset = run_guest("slow_device")
    assert "vm running" not in output
    assert "doctor false /dev/watchdog needs a stop budget of 125500 ms" in output
    assert not was_reset


@pytest.mark.parametrize("fault, message", [("softdog_refused", "is softdog"),
                                            ("ipmi_refused", "action=reset")])
def test_device_that_may_not_reset_is_refused_and_stopped(run_guest, fault, message):
    output, was_reset = run_guest(fault)
    assert message in output and "vm running" not in output
    assert not was_reset
