#!/bin/sh
# Installs the package that check-package.sh has accepted, and restarts nothing. It can be repeated after any interruption.
set -eu
trap '' HUP # An interruption of the playbook closes the terminal.
manual_unit=/etc/systemd/system/baton.service
manual_executable=/usr/local/bin/baton
backups=/var/backups/baton

# It prints nothing for 0.3 and earlier.
get_release() { "$1" version | sed -n 's/^baton version \([0-9.]*\) .*/\1/p'; }

unit=/lib/systemd/system/baton.service
executable=/usr/bin/baton
[ ! -e $manual_unit ] || unit=$manual_unit
[ ! -e $manual_executable ] || executable=$manual_executable
mkdir -p $backups
# Only an earlier release replaces the files for a rollback. The executable is saved last, and marks them complete.
if dpkg --compare-versions "$(get_release $executable)" lt "$(get_release /var/cache/baton/usr/bin/baton)" && ! cmp -s $executable $backups/baton; then
	install -m 644 $unit $backups/
	sync $backups/baton.service
	install $executable $backups/
	sync $backups/baton $backups /var/backups
fi

dpkg --install /var/cache/baton.deb

# A manual installation hides the package's files. Its unit may name its executable, which is therefore removed last.
if [ -e $manual_executable ]; then
	[ ! -e $manual_unit ] || mv $manual_unit $backups/manual.service
	rm -f /etc/sysctl.d/60-baton.conf
	ln -sf /lib/systemd/system/baton.service /etc/systemd/system/multi-user.target.wants/ # `systemctl reenable` would first disable it.
	sync /etc/systemd/system /etc/systemd/system/multi-user.target.wants
	rm $manual_executable
fi
