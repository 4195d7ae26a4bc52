#!/bin/bash
# The first process of a host of docs/site.md, in new mount and PID namespaces. It gives the host
# the files of the Debian package, in directories that no other host sees.
# usage: boot.sh HOST_DIRECTORY PACKAGING_DIRECTORY PROGRAM
set -euo pipefail
umask 022
cd "$1"
mkdir -p etc/{bird,pumice,sysctl.d} home
for name in alternatives ld.so.cache; do
    cp -a "/etc/$name" etc/
done
printf 'root:x:0:0::/root:/bin/sh\npumice:x:990:990::/var/lib/pumice:/bin/false\n' >etc/passwd
printf 'root:x:0:\npumice:x:990:\n' >etc/group
echo '127.0.0.1 localhost' >etc/hosts

mount -t tmpfs -o mode=755 tmpfs /run
install -d /run/{bin,bird}
touch /run/bin/pumice
mount --bind "$3" /run/bin/pumice
install -D -t /run/units "$2"/systemd/*.service
mount -t tmpfs -o mode=755 tmpfs /usr/share/doc
install -D -m 644 -t /usr/share/doc/pumice/examples "$2"/{bird,systemd}/*.conf
mount --bind etc /etc
mount -t tmpfs -o mode=755 tmpfs /var/lib
install -d -o pumice /run/pumice /var/lib/pumice
# Without udev, only root may open this device. The units have another user.
mount -t tmpfs -o mode=755 tmpfs /dev/net
mknod -m 600 /dev/net/tun c 10 200
chown pumice /dev/net/tun
echo booted
while true; do
    sleep 3600
done
