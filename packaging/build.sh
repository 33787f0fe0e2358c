#!/usr/bin/env bash
# Makes a pole's Debian package from programs that are already built, and prints its path.
# Usage: packaging/build.sh PROGRAMS OUT [ARCHITECTURE]
# PROGRAMS is a folder such as target/release. ARCHITECTURE is Debian's name, such as armhf, and by default this machine's.
set -euo pipefail
umask 022

if [ $# -lt 2 ] || [ $# -gt 3 ]; then
  echo "Usage: packaging/build.sh PROGRAMS OUT [ARCHITECTURE]" >&2
  exit 2
fi
programs=$1 out=$2 architecture=${3:-$(dpkg --print-architecture)}
source=$(dirname "$0")/..
version=$(sed -n 's/^version = "\(.*\)"$/\1/p' "$source/Cargo.toml")
triplet=$(dpkg-architecture --host-arch "$architecture" --query DEB_HOST_GNU_TYPE 2>/dev/null)
root=$(mktemp -d)
trap 'rm -rf "$root"' EXIT
chmod 755 "$root"

# Each release has a folder and a package name of its own, so that it can be installed beside the running one.
release=/usr/lib/larkspur/$version
install -d "$root/DEBIAN" "$root$release" "$out"
# Each architecture's `strip` refuses another's programs.
"$triplet-strip" -o "$root$release/larkspur-node" "$programs/larkspur-node"
"$triplet-strip" -o "$root$release/larkspur" "$programs/larkspur-driver"
install -m 644 "$source"/examples/larkspur-*.service "$root$release"
install -D -m 644 "$source/LICENSE" "$root/usr/share/doc/larkspur-pole-$version/copyright"
glibc=$("$triplet-objdump" -T "$root$release"/larkspur{,-node} | grep -o 'GLIBC_[0-9.]*' | sort -V | tail -n 1)

for file in control postinst prerm; do
  sed "s/@VERSION@/$version/; s/@ARCHITECTURE@/$architecture/; s/@GLIBC@/${glibc#GLIBC_}/" \
    "$source/packaging/$file" >"$root/DEBIAN/$file"
done
chmod 755 "$root"/DEBIAN/{postinst,prerm}
package=$out/larkspur-pole-${version}_$architecture.deb
dpkg-deb --root-owner-group -Zxz --build "$root" "$package" >&2
echo "$package"
