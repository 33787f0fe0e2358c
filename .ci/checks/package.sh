#!/usr/bin/env bash
# Installs a pole's package into an empty folder, beside a later release, and heals a fault with the installed programs.
. "$(dirname "$0")/../paths.sh"

scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
export DPKG_ROOT=$scratch/root
mkdir -p "$DPKG_ROOT"/{usr/bin,etc/alternatives,var/lib/dpkg/alternatives,var/log}
# The folder has no C library, so nothing could meet the package's needs.
in_root() { dpkg --root "$DPKG_ROOT" --force-script-chrootless,not-root,depends,bad-path "$@"; }
is_refused() {
  if in_root "$@"; then
    echo "The release in use gave way to: dpkg $*" >&2
    exit 1
  fi
}
in_use() { dirname "$(readlink "$DPKG_ROOT/etc/alternatives/larkspur-node")"; }

package=$(packaging/build.sh "$release" "$scratch")
version=$(dpkg-deb --field "$package" Version)
stat --format '%n has %s bytes.' "$package"
[ "$(stat --format %s "$package")" -le 6000000 ]

mkdir "$scratch/later"
cp -r examples packaging LICENSE "$scratch/later"
echo 'version = "99.0.0"' >"$scratch/later/Cargo.toml"
later=$("$scratch/later/packaging/build.sh" "$release" "$scratch")

mkdir "$scratch/other"
cp "$release/larkspur-node" "$scratch/other/larkspur-node"
cp "$release/larkspur-node" "$scratch/other/larkspur-driver"
other_build=$(packaging/build.sh "$scratch/other" "$scratch/other")

in_root --install "$package"
in_root --install "$package"
is_refused --install "$other_build"
in_root --unpack "$later"
is_refused --remove "larkspur-pole-$version"
in_root --configure larkspur-pole-99.0.0
[ "$(in_use)" = "/usr/lib/larkspur/$version" ]
is_refused --remove "larkspur-pole-$version"
update-alternatives --set larkspur /usr/lib/larkspur/99.0.0/larkspur
in_root --remove "larkspur-pole-$version"
[ "$(in_use)" = /usr/lib/larkspur/99.0.0 ]

for protocol in dnp3 modbus; do
  LARKSPUR_POLE=$DPKG_ROOT$(in_use) \
    "$venv/bin/python" crates/driver/tests/bench/end_to_end.py "$release/larkspur" $protocol a_fault_is_healed_then_repaired
done
in_root --remove larkspur-pole-99.0.0
[ ! -L "$DPKG_ROOT/usr/bin/larkspur-node" ]
