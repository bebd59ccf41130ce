#!/bin/bash
# Usage, as root: build_guest.sh DIRECTORY
# Writes vmlinuz, initrd.img and disk.raw: Debian 12 with PostgreSQL and the guest agent. The kernel
# parameter role=db or role=app selects the service. Both report to the second serial port.
set -euo pipefail
mkdir -p "$1"
cd "$1"
mmdebstrap --variant=important --mode=root \
  --include=linux-image-amd64,systemd-sysv,dbus,udev,postgresql,qemu-guest-agent,zstd \
  bookworm root http://deb.debian.org/debian
echo '/dev/vda / ext4 errors=remount-ro 0 1' >root/etc/fstab
printf 'local all all trust\nhost all all 192.0.2.0/24 trust\n' >root/etc/postgresql/15/main/pg_hba.conf
echo "listen_addresses = '*'" >>root/etc/postgresql/15/main/postgresql.conf

cat >root/usr/local/bin/run-db <<'SCRIPT'
#!/bin/sh
# Reports the first commit, and then writes without end, so that a crash leaves WAL to replay.
ip address add 192.0.2.1/24 dev eth0 && ip link set eth0 up
until psql -qc 'insert into pgbench_history (tid) values (0)' 2>/dev/null; do sleep 0.2; done
echo committed >/dev/ttyS1
sleep 10
exec pgbench -n -c 2 -T 3600
SCRIPT
cat >root/usr/local/bin/run-app <<'SCRIPT'
#!/bin/sh
# Like many applications, it gives up if its database does not answer at its start.
ip address add 192.0.2.2/24 dev eth0 && ip link set eth0 up
psql -h 192.0.2.1 -qc 'insert into pgbench_history (tid) values (1)' || exit
touch /run/app-ready
echo committed >/dev/ttyS1
SCRIPT
for role in db app; do
  chmod +x root/usr/local/bin/run-$role
  cat >root/etc/systemd/system/run-$role.service <<UNIT
[Unit]
ConditionKernelCommandLine=role=$role
[Service]
Environment=PGUSER=postgres PATH=/usr/lib/postgresql/15/bin:/usr/bin:/usr/sbin
ExecStart=/usr/local/bin/run-$role
UNIT
  ln -s ../run-$role.service root/etc/systemd/system/multi-user.target.wants/
done

unshare --mount --net --pid --fork chroot root bash -ec '
  mount -t proc none /proc; mount -t tmpfs none /dev/shm
  pg_ctlcluster 15 main start; pgbench -U postgres -q -i -s 10 postgres; pg_ctlcluster 15 main stop'
install -m 644 root/vmlinuz root/initrd.img .
mke2fs -q -t ext4 -E lazy_itable_init=0,lazy_journal_init=0 -d root disk.raw 3G
rm -r root
