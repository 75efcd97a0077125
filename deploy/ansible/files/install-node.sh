#!/bin/sh
# Usage: install-node.sh install|distribute
# Installs the files that tasks/copy-files.yaml has copied, and then starts or reloads the node.
set -eu
trap '' HUP # An interruption of the playbook closes the terminal.
directory=$(mktemp -d /var/cache/baton-files.XXXXXXXX)
trap 'rm -rf /var/cache/baton-files*' EXIT
base64 --decode /var/cache/baton-files | tar -xz -C "$directory"
mv "$directory/install-files" "$directory/.install-files"

if [ "$1" = distribute ]; then
	sh "$directory/.install-files" "$directory"
	systemctl reload baton
	exit
fi

dpkg --install /var/cache/baton.deb
# The unit is enabled last, since that marks a complete installation. An earlier node may have left it enabled.
systemctl disable baton
sh "$directory/.install-files" "$directory"
systemctl start baton
systemctl enable baton
sync /etc/systemd/system/multi-user.target.wants
