"""An operator uses virsh beside qfence."""

from qfence_lab.errors import LabError

from ..testbed import Testbed
from .runner import define_scenario


@define_scenario("virsh", vm_count=1, storage="nfs")
def _use_virsh(testbed: Testbed) -> None:
    """a second copy, a hot-plug, a release and import, and a snapshot just before a power loss"""
    host = testbed.choose_host()
    other_host = next(machine for machine in testbed.hosts if machine is not host)
    other_host.write_file("/tmp/vm1.xml", host.run_script("virsh dumpxml --migratable vm1"))
    other_host.run_script("""
        systemctl stop qfenced
        virsh create /tmp/vm1.xml >/tmp/refusal 2>&1 || true
        systemctl start qfenced
        grep 'would be a second copy' /tmp/refusal""")

    testbed.run_qfence("vm", "release", "vm1", "--wait")
    host.run_script("virsh list --persistent --name | grep vm1")
    testbed.wait_for_writes()
    testbed.wait_for_daemon(other_host)
    testbed.run_qfence("import", "libvirt", "--wait")
    testbed.run_qfence("vm", "set", "vm1", "--max-restart", 0, "--max-relocate", 0)

    # A commit of vda would write its records again, which the checker takes for a lost write.
    host.run_script("""
        mkdir -m 777 /srv/vms/backup
        truncate -s 1M /srv/vms/backup/extra
        virsh attach-disk vm1 /srv/vms/backup/extra vdb --cache none --io native
        virsh snapshot-create-as vm1 --no-metadata --live --memspec /srv/vms/backup/memory \\
            --diskspec vda,snapshot=no --diskspec vdb,file=/srv/vms/backup/top
        virsh blockcommit vm1 vdb --active --pivot --wait""")
    testbed.wait_for_writes()

    with testbed.expect_failover(host):
        host.run_script("""
            virsh snapshot-create-as vm1 --disk-only --no-metadata --diskspec vdb,snapshot=no \\
                --diskspec vda,file=/srv/vms/vm1.snap""")
        testbed.cut_power([host])
    if "/srv/vms/vm1.snap" not in testbed.run_qfence("vm", "export"):
        raise LabError("vm1 has restarted without its overlay")
