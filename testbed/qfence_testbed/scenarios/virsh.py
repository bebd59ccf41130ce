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


@define_scenario("interrupted-jobs", vm_count=4, storage="nfs")
def _interrupt_jobs(testbed: Testbed) -> None:
    """a power loss during a copy and a commit, and just after a pivot and a hot-plug"""
    host = testbed.choose_host()
    for name, vm in testbed.get_vms().items():
        if vm["host"] != host.name:
            testbed.migrate_vm(name, host)
    testbed.has_block_jobs = True
    host.run_script("""
        truncate -s 1M /srv/vms/extra
        for name in vm2 vm3 vm4; do
          virsh snapshot-create-as $name --disk-only --no-metadata \\
              --diskspec vda,file=/srv/vms/$name.snap
        done""")
    testbed.wait_for_writes()
    host.run_script("""
        virsh blockcopy vm1 vda /srv/vms/vm1.copy --wait
        virsh blockcommit vm2 vda --active --wait
        virsh blockcommit vm3 vda --active --wait""")
    testbed.wait_for_writes()
    with testbed.expect_failover(host):
        host.run_script("""
            virsh attach-disk vm4 /srv/vms/extra vdb --cache none --io native
            virsh blockjob vm3 vda --pivot""")
        testbed.cut_power([host])
    top_images = {line.split()[3] for line in testbed.run_qfence("disk", "list").splitlines()
                  if line.split()[2] == "top"}
    if top_images != {f"/srv/vms/{name}" for name in "vm1 vm2.snap vm3 vm4.snap extra".split()}:
        raise LabError(f"the VMs have restarted on {sorted(top_images)}")
