#!/usr/bin/env bash
# Makes a pole's Debian package from programs that are already built, and prints its path.
# Usage: packaging/build.sh PROGRAMS OUT [ARCHITECTURE]
# PROGRAMS is a folder such as target/release. ARCHITECTURE is Debian's name, such as armhf, and by default this machine's.
set -euo pipefail
umask 022

refuse() {
  echo "$1" >&2
  exit 2
}

if [ $# -lt 2 ] || [ $# -gt 3 ] || [[ $1 = -* || $2 = -* || -z $2 ]]; then
  refuse "Usage: packaging/build.sh PROGRAMS OUT [ARCHITECTURE]"
fi
programs=$1 out=$2 architecture=${3:-$(dpkg --print-architecture)}
source=$(dirname "$0")/..
version=$(sed -n 's/^version = "\(.*\)"$/\1/p' "$source/Cargo.toml")
for program in larkspur-node larkspur-driver; do
  [ -f "$programs/$program" ] || refuse "There is no $programs/$program. Build it first."
done
command -v dpkg-architecture >/dev/null || refuse "There is no dpkg-architecture. Install Debian's dpkg-dev."
triplet=$(dpkg-architecture --host-arch "$architecture" --query DEB_HOST_GNU_TYPE 2>/dev/null) ||
  refuse "$architecture is not Debian's name for an architecture, as amd64, arm64 and armhf are."
command -v "$triplet-strip" >/dev/null || refuse "There is no $triplet-strip. Install Debian's binutils-${triplet/_/-}."
root=$(mktemp -d)
trap 'rm -rf "$root"' EXIT
chmod 755 "$root"

# Each release has a folder and a package name of its own, so that it can be installed beside the running one.
release=/usr/lib/larkspur/$version
install -d "$root/DEBIAN" "$root$release"
# Each architecture's `strip` refuses another's programs.
wrong="The programs in $programs are not built for $architecture."
"$triplet-strip" -o "$root$release/larkspur-node" "$programs/larkspur-node" || refuse "$wrong"
"$triplet-strip" -o "$root$release/larkspur" "$programs/larkspur-driver" || refuse "$wrong"
digest=$(cat "$root$release"/larkspur{,-node} | sha256sum | cut -d ' ' -f 1)
echo "$digest" >"$root$release/digest"
install -m 644 "$source"/examples/larkspur-*.service "$root$release"
install -D -m 644 "$source/LICENSE" "$root/usr/share/doc/larkspur-pole-$version/copyright"
glibc=$("$triplet-objdump" -T "$root$release"/larkspur{,-node} | grep -o 'GLIBC_[0-9.]*' | sort -V | tail -n 1)

for file in control preinst postinst prerm; do
  sed "s/@VERSION@/$version/; s/@ARCHITECTURE@/$architecture/; s/@GLIBC@/${glibc#GLIBC_}/; s/@DIGEST@/$digest/" \
    "$source/packaging/$file" >"$root/DEBIAN/$file"
done
chmod 755 "$root"/DEBIAN/{preinst,postinst,prerm}
mkdir -p "$out"
package=$out/larkspur-pole-${version}_$architecture.deb
dpkg-deb --root-owner-group -Zxz --build "$root" "$package" >&2
echo "$package"
