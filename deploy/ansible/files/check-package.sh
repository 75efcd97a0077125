#!/bin/sh
# Fails if the package is an earlier release, or refuses the node's configuration. The last line of its output says whether the node runs that package.
set -eu
package=/var/cache/baton.deb
executable=/var/cache/baton/usr/bin/baton
rm -rf /var/cache/baton
dpkg-deb --extract $package /var/cache/baton
# An earlier release does not start once the minimum release has risen, and its check does not detect that.
get_release() { "$1" version | sed -n 's/^baton version \([0-9.]*\) .*/\1/p'; }
for installed in /usr/bin/baton /usr/local/bin/baton; do
	if [ -e $installed ] && dpkg --compare-versions "$(get_release $executable)" lt "$(get_release $installed)"; then
		echo "baton_package is an earlier release than $installed, which is $(get_release $installed): see 'Roll back' in docs/operations.md" >&2
		exit 1
	fi
done
# The check requires the archive's credentials, which may be in the service's environment, but does not use them.
AWS_ACCESS_KEY_ID=unused AWS_SECRET_ACCESS_KEY=unused $executable config check

if [ "$(dpkg-query --show --showformat '${Status} ${Version}' baton | cut -d ' ' -f 3-)" = "installed $(dpkg-deb --field $package Version)" ] &&
	cmp -s $executable /usr/bin/baton && [ ! -e /usr/local/bin/baton ] &&
	[ "/proc/$(systemctl show --value --property MainPID baton)/exe" -ef /usr/bin/baton ]; then
	echo current
else
	echo outdated
fi
