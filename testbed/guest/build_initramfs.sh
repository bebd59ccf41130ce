#!/bin/bash
# Runs on a host. Builds the Linux guest's initramfs in the directory that holds its `writer`.
set -euo pipefail
cd "$(dirname "$0")"
modules="virtio virtio_ring virtio_pci_legacy_dev virtio_pci_modern_dev virtio_pci virtio_blk
  button evdev efivarfs"
mkdir -p root/{dev,efivars}
cp writer /bin/busybox root/
for module in $modules; do cp "$(modinfo --filename "$module")" root/; done
cat >root/init <<INIT
#!/busybox sh
/busybox mount -t devtmpfs none /dev
for module in $(echo $modules); do /busybox insmod /\$module.ko; done
/busybox mount -t efivarfs none /efivars
exec /writer "\$vm_name" "\$guest"
INIT
chmod +x root/init
(cd root && find . | busybox cpio -o -H newc) >initramfs
cp /boot/vmlinuz-* vmlinuz
sync
