"""Records the installed libvirt's disk operations: python3 record_transcript.py OUTPUT_PATH.

Each line of the output is a step. It has the `command` that libvirtd sent and QEMU's `output`, and,
if they have changed, the `domain` in libvirt's status before, and QEMU's `statistics` and `tops`
afterwards. `written` names the images whose content has changed. A step without a command ends
the `operation` of virsh.
"""

import json
import os
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path
from xml.etree import ElementTree

SNAPSHOT = "snapshot-create-as db --no-metadata --diskspec vda,file={0}/"
WRITE = ("qemu-monitor-command --hmp db 'qemu-io -d /machine/peripheral/virtio-disk0/virtio-backend"
         " \"write -P {} 0 4k\"'; ")
OPERATIONS = [
    SNAPSHOT + "first.img --disk-only",
    WRITE.format(1) + "blockcommit db vda --active --pivot --wait",
    SNAPSHOT + "middle.img --disk-only",
    WRITE.format(2) + SNAPSHOT + "top.img --live --memspec {0}/memory",
    "blockcommit db vda --top {0}/middle.img --wait",
    "blockcopy db vda {0}/shallow.img --shallow --pivot --wait", "blockpull db vda --wait",
    "blockcopy db vda {0}/aborted.img --wait --finish", "backup-begin db {0}/pull.xml",
    "domjobabort db", "attach-disk db {0}/extra.img sdb --cache none", "detach-disk db sdb",
    "blockresize db vda 2M"]
DOMAIN_XML = """<domain type='qemu'><name>db</name><memory unit='MiB'>16</memory>
    <os><type arch='x86_64' machine='pc'>hvm</type></os><devices>
    <disk type='file'><driver type='raw' cache='none'/><source file='{0}/base.img'/>
    <target dev='vda' bus='virtio'/></disk><controller type='scsi' model='virtio-scsi'/>
    <controller type='usb' model='none'/><memballoon model='none'/></devices></domain>"""
BACKUP_XML = """<domainbackup mode='pull'><server transport='unix' socket='{0}/nbd'/><disks>
    <disk name='vda' type='file'><scratch file='{0}/scratch.img'/></disk></disks></domainbackup>"""


def prune_statistics(node):
    return {key: prune_statistics(value) if isinstance(value, dict) else value
            for key, value in node.items() if key in ("qdev", "node-name", "parent", "backing")}


class Recorder:
    def __init__(self, home):
        self.home, self.steps, self.values = home, [], {}
        self.qemu = socket.socket(socket.AF_UNIX)

    def add_step(self, step, **values):
        step |= {key: value for key, value in values.items() if self.values.get(key) != value}
        self.values |= values
        self.steps.append(step)

    def read_domain(self):
        domain = ElementTree.parse(self.home / "run/libvirt/qemu/run/db.xml").find("domain")
        text = "".join(ElementTree.tostring(disk, "unicode") for disk in domain.iter("disk"))
        return ElementTree.canonicalize(
            f"<domain><name>db</name><devices>{text}</devices></domain>", strip_text=True)

    def read_images(self):
        return {str(path): path.read_bytes() for path in self.home.glob("*.img")}

    def execute_command(self, line, events, descriptors=()):
        socket.send_fds(self.qemu, [line], descriptors)
        while "event" in (message := json.loads(self.replies.readline())):
            events.append(message)
        return message

    def query_qemu(self, name, events):
        return self.execute_command(json.dumps({"execute": name}).encode(), events)["return"]

    def relay_messages(self, listener, qemu_path):
        client = listener.accept()[0]
        self.qemu.connect(qemu_path)
        self.replies = self.qemu.makefile("rb")
        client.sendall(self.replies.readline())
        while (packet := socket.recv_fds(client, 1 << 16, 1))[0]:
            domain, images, output = self.read_domain(), self.read_images(), []
            output.append(reply := self.execute_command(packet[0], output, packet[1]))
            for descriptor in packet[1]:
                os.close(descriptor)
            time.sleep(0.2)  # Each job ends or becomes ready in this time.
            statistics = list(map(prune_statistics, self.query_qemu("query-blockstats", output)))
            tops = [disk["inserted"]["file"] for disk in self.query_qemu("query-block", output)]
            written = [path for path, content in self.read_images().items()
                       if images.get(path, b"") != content]
            client.sendall(b"".join(json.dumps(line).encode() + b"\r\n" for line in output))
            command = json.loads(packet[0])
            if "return" in reply:
                reply["return"] = {}
            self.add_step({
                "command": command,
                "output": [{key: line[key] for key in line.keys() - {"timestamp"}}
                           for line in output],
                "written": written}, domain=domain, statistics=statistics, tops=tops)


def record_operations(home):
    def run_virsh(command):
        return subprocess.run(["virsh", "-q", "-c", "qemu:///session", command.format(home)],
                              env=environment, check=True)

    def start_libvirtd():
        process = subprocess.Popen(["/usr/sbin/libvirtd"], env=environment)
        time.sleep(10)
        return process

    environment = {"PATH": os.defpath, "HOME": home, "XDG_CONFIG_HOME": home,
                   "XDG_RUNTIME_DIR": home / "run", "LIBVIRT_DRIVER_DIR": home / "drivers",
                   "LIBVIRT_AUTOSTART": "0"}
    for name in ("run", "libvirt", "drivers"):
        (home / name).mkdir()
    driver = next(Path("/usr/lib").glob("*/libvirt/connection-driver/libvirt_driver_qemu.so"))
    (home / "drivers" / driver.name).symlink_to(driver)
    (home / "libvirt/qemu.conf").write_text('stdio_handler = "file"\nsecurity_driver = "none"\n')
    (home / "db.xml").write_text(DOMAIN_XML.format(home))
    (home / "pull.xml").write_text(BACKUP_XML.format(home))
    for name in ("base.img", "extra.img"):
        (home / name).write_bytes(b"d" * (1 << 20))
    libvirtd, recorder = start_libvirtd(), Recorder(home)
    try:
        run_virsh("create {0}/db.xml")
        monitor = next(home.glob("libvirt/qemu/lib/domain-*/monitor.sock"))
        qemu_path = str(monitor.rename(monitor.with_name("qemu.sock")))
        (listener := socket.socket(socket.AF_UNIX)).bind(str(monitor))
        listener.listen()
        threading.Thread(target=recorder.relay_messages, args=[listener, qemu_path],
                         daemon=True).start()
        libvirtd.terminate()
        libvirtd.wait()
        libvirtd = start_libvirtd()
        recorder.steps.clear()
        recorder.steps.append(dict(recorder.values))
        for operation in OPERATIONS:
            run_virsh(operation)
            time.sleep(2)
            recorder.add_step({"operation": operation.format(home)}, domain=recorder.read_domain())
    finally:
        os.kill(int((home / "run/libvirt/qemu/run/db.pid").read_text()), signal.SIGKILL)
        libvirtd.terminate()
        libvirtd.wait()
    return "".join(json.dumps(step, sort_keys=True, separators=(",", ":")) + "\n"
                   for step in recorder.steps).replace(str(home), "/images")


if __name__ == "__main__":
    with open(sys.argv[1], "w") as output_file:
        if os.geteuid() == 0:  # As root, libvirtd would use this machine's /etc/libvirt.
            os.setgroups([])
            os.setgid(65534)
            os.setuid(65534)
        with tempfile.TemporaryDirectory(prefix="qmp-", dir="/tmp") as directory:
            output_file.write(record_operations(Path(directory)))
