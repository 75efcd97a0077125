#!/bin/sh
# Fails unless the package accepts the node's configuration. The last line of its output says whether the node runs that package.
set -eu
package=/var/cache/baton.deb
executable=/var/cache/baton/usr/bin/baton
rm -rf /var/cache/baton
dpkg-deb --extract $package /var/cache/baton
# The check requires the archive's credentials, which may be in the service's environment, but does not use them.
AWS_ACCESS_KEY_ID=unused AWS_SECRET_ACCESS_KEY=unused $executable config check

if [ "$(dpkg-query --show --showformat '${Status} ${Version}' baton | cut -d ' ' -f 3-)" = "installed $(dpkg-deb --field $package Version)" ] &&
	cmp -s $executable /usr/bin/baton && [ ! -e /usr/local/bin/baton ] &&
	[ "/proc/$(systemctl show --value --property MainPID baton)/exe" -ef /usr/bin/baton ]; then
	echo current
else
	echo outdated
fi
