"""qfence-watchdog with Linux's drivers. The devices exist only inside a QEMU guest."""

import lzma
import re
import shutil
import subprocess

import pytest

from debian_packages import unpack_files
from mock_bmc import MockBmc
from qfence_lab.processes import get_program_path

MODULES = ("watchdog.ko", "i6300esb.ko", "softdog.ko", "ipmi_msghandler.ko", "ipmi_si.ko",
           "ipmi_watchdog.ko", "lpc_ich.ko", "intel_pmc_bxt.ko", "iTCO_vendor_support.ko",
           "iTCO_wdt.ko", "sch_ingress.ko", "sch_netem.ko", "cls_bpf.ko", "inet_diag.ko",
           "tcp_diag.ko", "tun.ko")
XZ_MAGIC = b"\xfd7zXZ\0\0"
ITCO_OPTIONS = ("-machine", "q35", "-global", "ICH9-LPC.noreboot=off")
# The guest's clock and devices count its instructions, 4 ns each, so the machine's load delays
# nothing in it. A mock BMC runs in real time, so its guest must too.
INSTRUCTION_CLOCK_OPTIONS = ("-icount", "shift=2,sleep=off")
FILTER_PROGRAMS = ("bash", "bpftool", "grep", "ip", "ss", "stat", "tc", "timeout")
pytestmark = pytest.mark.xdist_group("watchdog_guest")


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
    programs = {"init": get_program_path("watchdog-guest-init"),
                "bin/qfence-watchdog": get_program_path("qfence-watchdog")} | {
        f"bin/{name}": shutil.which(name, path="/usr/sbin:/usr/bin") for name in FILTER_PROGRAMS}
    (root / "bin").mkdir()
    shutil.copytree(programs["init"].parents[1] / "libexec", root / "libexec")
    for name, program in programs.items():
        shutil.copy(program, root / name)
        for library in re.findall(r"\s/(\S+)", run_command("ldd", root / name)):
            (root / library).parent.mkdir(parents=True, exist_ok=True)
            shutil.copy(f"/{library}", root / library)
    for module in MODULES:
        shutil.copy(kernel_directory / module, root)
    (root / "proc").mkdir()
    (root / "sys").mkdir()
    (root / "tmp").mkdir()
    run_command("find . ! -name initrd | cpio --quiet -o -H newc -O initrd", shell=True, cwd=root)
    # Under emulation, the kernel takes longer to decompress itself than to boot.
    image = (kernel_directory / "vmlinuz").read_bytes()
    (root / "vmlinux").write_bytes(
        lzma.LZMADecompressor().decompress(image[image.index(XZ_MAGIC):]))

    def run(fault, bmc=None):
        """Returns the guest's console output, and whether the device reset the guest."""
        console_path = root / f"{fault}.log"
        bmc_options = ("-device", "ipmi-bmc-sim,id=bmc") if bmc is None else (
            "-chardev", f"socket,id=mock,host=127.0.0.1,port={bmc.port},reconnect=1",
            "-device", "ipmi-bmc-extern,id=bmc,chardev=mock")
        run_command(
            "qemu-system-x86_64", "-accel", "tcg", "-m", "256", "-nodefaults", "-display", "none",
            "-serial", f"file:{console_path}", "-no-reboot", "-device", "i6300esb",
            *(ITCO_OPTIONS if fault.startswith("itco") else ()),
            *(INSTRUCTION_CLOCK_OPTIONS if bmc is None else ()),
            *bmc_options, "-device", "isa-ipmi-kcs,bmc=bmc",
            "-action", "watchdog=reset", "-kernel", root / "vmlinux",
            "-initrd", root / "initrd", "-append",
            f"console=ttyS0 quiet no_timer_check panic=-1 qfence_guest_fault={fault}", timeout=300,
            start_new_session=True)  # The scheduler divides the CPU among sessions.
        output = console_path.read_text(errors="replace")
        assert "panic" not in output and "remaining_ms" in output, output
        return output, "survived" not in output

    yield run
    shutil.rmtree(root)


def get_last_remaining_ms(output):
    return int(re.findall(r"remaining_ms (-?\d+)\n", output)[-1])


@pytest.mark.parametrize(
    "fault", ["freeze", "kill", "freeze_then_kill", "hung_stop", "kill_and_restart_with_survivor",
              "ipmi_freeze_then_kill", "itco_freeze_then_kill"])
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
    assert ("doctor false /dev/watchdog (i6300ESB timer, timeout 30 s) needs a stop budget of "
            "36875 ms") in output
    assert not was_reset


def test_device_gets_next_timeout_that_it_accepts(run_guest):
    output, was_reset = run_guest("itco_lease_expiry")
    assert ("(iTCO_wdt, timeout 3 s) is in use, with a stop budget of 11500 ms; this host's VMs "
            "run through a blackout of 32250 ms") in output
    assert "vm stopped" in output and not was_reset


def test_bmc_that_refuses_keepalives_from_the_start_gives_no_lease(run_guest):
    with MockBmc(first_failed_keepalive=1) as bmc:
        output, _ = run_guest("ipmi_mock_broken", bmc)
    assert "cannot send the first keepalive" in output and "vm running" not in output


def test_bmc_that_begins_to_refuse_keepalives_ends_the_lease(run_guest):
    with MockBmc(first_failed_keepalive=16) as bmc:
        output, _ = run_guest("ipmi_mock_failing", bmc)
    assert re.search("vm running.*device_failed.*vm stopped", output, re.DOTALL)


def test_slow_bmc_resets_no_healthy_host(run_guest):
    with MockBmc(slow_keepalive=16) as bmc:
        output, _ = run_guest("ipmi_mock_slow", bmc)
    assert "vm running" in output and "vm stopped" not in output
    assert MockBmc.DELAY_S < bmc.get_longest_interval_s() < bmc.timeout_s
    assert len(bmc.keepalive_times) < 4.5 * (bmc.keepalive_times[-1] - bmc.keepalive_times[0])


def test_kernel_resets_guest_whose_bmc_is_late(run_guest):
    with MockBmc() as bmc:
        output, was_reset = run_guest("ipmi_mock_hung_stop", bmc)
    assert "vm running" in output and "vm stopped" not in output
    assert was_reset and get_last_remaining_ms(output) > 500


def test_guest_with_storage_in_tunnel_never_counts_as_frozen(run_guest):
    output, was_reset = run_guest("block_with_tunnel")
    assert "undrained" in output and '"blocked"' not in output
    assert was_reset and get_last_remaining_ms(output) > 500


def test_slot_writer_passes_the_filter_that_blocks_a_guest_on_the_short_lease(run_guest):
    output, was_reset = run_guest("block_on_short_lease")
    assert "is_in_force true" in output, output
    stall, remainder = output.split('"blocked"')[1].split("stall ended")
    # The first report may be of bytes that had arrived before the seal.
    assert "storage" not in stall.split("remaining_ms", 2)[2]
    assert re.search("slot_won.*thawed.*storage written", remainder, re.DOTALL), remainder
    assert "vm stopped" not in output and not was_reset


def test_guest_with_storage_in_tunnel_keeps_the_long_lease(run_guest):
    output, _ = run_guest("block_on_short_lease_with_tunnel")
    assert "is_in_force false a freeze would reset the host" in output, output


@pytest.mark.parametrize("cause, detail", [("unfiltered_guest", "the filter cannot block"),
                                           ("hazard", "it has a TPM")])
def test_guest_with_unsafe_freeze_is_created_after_the_disable(run_guest, cause, detail):
    output, _ = run_guest(f"block_on_short_lease_with_{cause}")
    before_disable, after_disable = re.split(f"is_in_force true a freeze .*{detail}", output)
    assert "created" not in before_disable
    assert "created" in after_disable and "is_in_force false" in after_disable


def test_interface_with_ingress_qdisc_is_sealed_without_reset(run_guest):
    output, was_reset = run_guest("block_with_ingress")
    assert '"blocked"' in output and not was_reset
    before_deadline, after_deadline = output.split("remaining_ms -", 1)
    assert "storage written" in before_deadline and "storage" not in after_deadline


@pytest.mark.parametrize("fault", ["block_and_resume", "block_and_discard", "block_and_revoke",
                                   "block_and_restart"])
def test_filter_holds_writes_of_undrained_guest(run_guest, fault):
    output, was_reset = run_guest(fault)
    assert "stall ended" in output, output
    stall, remainder = output.split("stall ended")
    before_deadline, after_deadline = stall.split("remaining_ms -", 1)
    assert "storage written" in before_deadline and "storage" not in after_deadline
    if fault == "block_and_resume":
        assert re.search("storage connected.*storage written", remainder, re.DOTALL)
        assert "vm stopped" not in output and not was_reset
    elif fault == "block_and_discard":
        assert re.search("vm stopped.*storage connected", remainder, re.DOTALL)
        assert "storage written" not in remainder and not was_reset
    else:
        assert "storage written" not in remainder and was_reset


@pytest.mark.parametrize("fault, message", [("softdog_refused", "is softdog"),
                                            ("ipmi_refused", "action=reset")])
def test_device_that_may_not_reset_is_refused_and_stopped(run_guest, fault, message):
    output, was_reset = run_guest(fault)
    assert message in output and "vm running" not in output
    assert not was_reset
