<domain type="kvm">
  <name>db-1</name>
  <memory unit="MiB">512</memory>
  <vcpu>1</vcpu>
  <devices>
    <disk type="network" device="disk">
      <driver name="qemu" type="raw" cache="none"/>
      <source protocol="nbd" name="db-1"><host name="127.0.0.1" port="1000"/></source>
      <target dev="vda"/>
    </disk>
    <disk type="file" device="cdrom"><source file="/images/a.iso"/><readonly/></disk>
  </devices>
</domain>
