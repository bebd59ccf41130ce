"""Random domain definitions and rules, as an inventory file."""

import json
import random
import uuid
from collections.abc import Iterator
from pathlib import Path

from qfence_lab.schema import Table

APPLICATION_SIZE = 10
TEAM_COUNT = 40


def format_disk(generator: random.Random, name: str, index: int) -> str:
    source = generator.choice([
        f"type='file' device='disk'>\n      <source file='/srv/vms/{name}/disk{index}.qcow2'/>",
        f"type='network' device='disk'>\n      <source protocol='rbd' name='vms/{name}-{index}'>\n"
        "        <host name='ceph.example' port='6789'/>\n      </source>"])
    return (f"    <disk {source}\n"
            "      <driver name='qemu' type='qcow2' cache='none' io='native'/>\n"
            f"      <backingStore/>\n      <target dev='vd{'abcd'[index]}' bus='virtio'/>\n"
            f"      <serial>{generator.getrandbits(64):016x}</serial>\n    </disk>\n")


def format_domain(generator: random.Random, name: str, memory_mib: int, size_bytes: int) -> str:
    """A q35 guest with up to four disks and three interfaces, extended by PCIe ports."""
    parts = [
        f"<domain type='kvm'>\n  <name>{name}</name>\n"
        f"  <uuid>{uuid.UUID(int=generator.getrandbits(128))}</uuid>\n"
        f"  <description>{generator.randbytes(generator.randrange(64)).hex()}</description>\n"
        f"  <memory unit='MiB'>{memory_mib}</memory>\n  <vcpu placement='static'>2</vcpu>\n"
        f"  <os>\n    <type arch='x86_64' machine='pc-q35-7.{generator.randrange(3)}'>hvm</type>\n"
        "  </os>\n  <features>\n    <acpi/>\n    <apic/>\n  </features>\n"
        "  <cpu mode='host-model' check='partial'/>\n  <devices>\n"]
    parts += [format_disk(generator, name, index) for index in range(generator.randint(1, 4))]
    parts += [f"    <interface type='bridge'>\n"
              f"      <mac address='52:{generator.randbytes(5).hex(':')}'/>\n"
              f"      <source bridge='br{generator.randrange(8)}'/>\n"
              "      <model type='virtio'/>\n    </interface>\n"
              for _ in range(generator.randint(1, 3))]
    head = "".join(parts)
    ports = _PORTS[:(size_bytes - len(head)) // len(_PORTS[0])]
    return head + "".join(ports) + "  </devices>\n</domain>\n"


_PORTS = [f"    <controller type='pci' index='{port}' model='pcie-root-port'>\n"
          f"      <model name='pcie-root-port'/>\n"
          f"      <target chassis='{port}' port='{port:#x}'/>\n"
          f"      <address type='pci' bus='0x00' slot='{2 + port // 8:#04x}' "
          f"function='{port % 8:#x}'/>\n    </controller>\n" for port in range(1, 200)]


def generate_vms(generator: random.Random, vm_count: int) -> Iterator[Table]:
    """The VMs are disabled, because a lab's host cannot run them. Their XML averages 10 KiB."""
    for index in range(vm_count):
        name, memory_mib = f"guest-{index}", generator.choice([1024, 2048, 4096])
        yield {"name": name, "memory_mib": memory_mib, "vcpus": 2, "enabled": False,
               "priority": generator.randrange(100, 900),
               "tags": ["stored", f"team-{generator.randrange(TEAM_COUNT)}",
                        f"app-{index // APPLICATION_SIZE}"],
               "libvirt_xml": format_domain(generator, name, memory_mib,
                                            generator.randrange(7240, 13240))}


def generate_rules(generator: random.Random, vm_count: int) -> Iterator[Table]:
    """One rule for each application."""
    for index in range(vm_count // APPLICATION_SIZE):
        names = [f"guest-{APPLICATION_SIZE * index + offset}" for offset in range(APPLICATION_SIZE)]
        rules: list[Table] = [{"kind": "rack_anti_affinity", "vms": names[:3]},
                              {"kind": "host_anti_affinity", "vms": names[:4]},
                              {"kind": "affinity", "vms": names[:2]},
                              {"kind": "start_after", "vms": names[2:], "after": names[:2]},
                              {"kind": "host_spread", "tags": [f"app-{index}"]}]
        yield {"name": f"rule-{index}", **generator.choice(rules)}


def write_inventory(generator: random.Random, vm_count: int, path: Path) -> None:
    with path.open("w") as file:
        for table, elements in (("vms", generate_vms), ("rules", generate_rules)):
            for element in elements(generator, vm_count):
                file.write(f"[[{table}]]\n")
                file.writelines(f"{key} = {json.dumps(value)}\n" for key, value in element.items())


def generate_fleet_rules(document: Table) -> Iterator[Table]:
    """Rules for the stand-in VMs of make_fleet(): four spread rules, and four for each 20 VMs."""
    names = {vms["name"]: [f"{vms['name']}-{number + 1}" for number in range(vms["count"])]
             for vms in document["vms"]}
    for group in ("web", "app", "service", "dev"):
        yield {"name": f"spread-{group}", "kind": "host_spread", "vms": names[group]}
    for index in range(len(names["service"]) // 3):
        services = names["service"][3 * index:3 * index + 3]
        servers = names["web"][6 * index:6 * index + 6]
        yield {"name": f"service-{index}", "kind": "rack_anti_affinity", "vms": services}
        yield {"name": f"web-{index}", "kind": "host_anti_affinity", "vms": servers}
        yield {"name": f"pair-{index}", "kind": "affinity",
               "vms": names["app"][2 * index:2 * index + 2]}
        yield {"name": f"order-{index}", "kind": "start_after", "vms": servers,
               "after": services[:1]}
