"""The guests that boot from Ceph RBD: the smallest one, and one with a server's usual devices."""

POOL = "vms"
# Guest vmN reports each acknowledged write to this UDP port plus N on the monitor's machine.
FIRST_REPORT_PORT = 10000
DOMAIN_KINDS = ["minimal", "realistic"]
# The boot sector touches almost none of it, but QEMU must be able to map it.
REALISTIC_MEMORY_MIB = 2048
REALISTIC_VCPUS = 2
SPARE_PCIE_PORTS = "<controller type='pci' model='pcie-root-port'/>" * 14

MINIMAL_MACHINE = """<memory unit='MiB'>16</memory>
<os><type arch='x86_64' machine='pc'>hvm</type></os>"""
MINIMAL_DEVICES = "<controller type='usb' model='none'/><memballoon model='none'/>"

REALISTIC_MACHINE = f"""<memory unit='MiB'>{REALISTIC_MEMORY_MIB}</memory>
<vcpu>{REALISTIC_VCPUS}</vcpu>
<os><type arch='x86_64' machine='q35'>hvm</type></os><features><acpi/><apic/></features>
<clock offset='utc'><timer name='rtc' tickpolicy='catchup'/><timer name='pit' tickpolicy='delay'/>
<timer name='hpet' present='no'/></clock>"""
# An unprivileged libvirtd cannot create a tap device.
REALISTIC_DEVICES = f"""<controller type='pci' model='pcie-root'/>{SPARE_PCIE_PORTS}
<controller type='usb' model='qemu-xhci' ports='15'/><input type='tablet' bus='usb'/>
<interface type='user'><model type='virtio'/></interface>
<channel type='unix'><target type='virtio' name='org.qemu.guest_agent.0'/></channel>
<graphics type='vnc' port='-1' listen='127.0.0.1'/><video><model type='vga'/></video>
<memballoon model='virtio'/>
<rng model='virtio'><backend model='random'>/dev/urandom</backend></rng>"""


def make_domain_xml(vm_index: int, monitor_address: str, ceph_config_path: str,
                    kind: str = "minimal") -> str:
    machine, devices = {"minimal": (MINIMAL_MACHINE, MINIMAL_DEVICES),
                        "realistic": (REALISTIC_MACHINE, REALISTIC_DEVICES)}[kind]
    return f"""<domain type='qemu'><name>vm{vm_index}</name>{machine}<devices>
<disk type='network' device='disk'><driver name='qemu' type='raw' cache='none' error_policy='stop'/>
<source protocol='rbd' name='{POOL}/vm{vm_index}'><config file='{ceph_config_path}'/></source>
<target dev='vda' bus='virtio'/></disk><serial type='udp'>
<source mode='connect' host='{monitor_address}' service='{FIRST_REPORT_PORT + vm_index}'/></serial>
{devices}</devices></domain>"""
