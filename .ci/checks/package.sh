#!/usr/bin/env bash
# Installs a pole's package into an empty folder, beside a later release, and heals a fault with the installed programs.
. "$(dirname "$0")/../paths.sh"

scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
export DPKG_ROOT=$scratch/root
mkdir -p "$DPKG_ROOT"/{usr/bin,etc/alternatives,var/lib/dpkg/alternatives,var/log}
# The folder has no C library, so nothing could meet the package's needs.
in_root() { dpkg --root "$DPKG_ROOT" --force-script-chrootless,not-root,depends,bad-path "$@"; }
in_use() { dirname "$(readlink "$DPKG_ROOT/etc/alternatives/larkspur-node")"; }

package=$(packaging/build.sh "$release" "$scratch")
version=$(dpkg-deb --field "$package" Version)
stat --format '%n has %s bytes.' "$package"
[ "$(stat --format %s "$package")" -le 6000000 ]

mkdir "$scratch/later"
cp -r examples packaging LICENSE "$scratch/later"
echo 'version = "99.0.0"' >"$scratch/later/Cargo.toml"
later=$("$scratch/later/packaging/build.sh" "$release" "$scratch")

in_root --install "$package"
in_root --install "$later"
[ "$(in_use)" = "/usr/lib/larkspur/$version" ]
if in_root --remove "larkspur-pole-$version"; then
  echo "The release in use was removed." >&2
  exit 1
fi
update-alternatives --set larkspur /usr/lib/larkspur/99.0.0/larkspur
in_root --remove "larkspur-pole-$version"
[ "$(in_use)" = /usr/lib/larkspur/99.0.0 ]

for protocol in dnp3 modbus; do
  LARKSPUR_POLE=$DPKG_ROOT$(in_use) \
    "$venv/bin/python" crates/driver/tests/bench/end_to_end.py "$release/larkspur" $protocol a_fault_is_healed_then_repaired
done
in_root --remove larkspur-pole-99.0.0
[ ! -L "$DPKG_ROOT/usr/bin/larkspur-node" ]
