#!/usr/bin/env bash
# Shows that the audit fails on doctored records. Then audits two storms in virtual time, where every deadline binds.
. "$(dirname "$0")/../paths.sh"

export LARKSPUR=$release/larkspur
python3 -m unittest discover --start-directory audit --top-level-directory .
out=$target/audit
mkdir -p "$out"
audit() { python3 -m audit --controllers 600 --sim "$@"; }
audit --out "$out/sim" &
finding='^[^,]+, at -?[0-9]+ ms: '
# Python exits with 1 on a crash too.
audit --reclosing --out "$out/simreclosing" | tee "$out/reclosing.txt" ||
  { test $? -eq 1 && grep -qE "$finding" "$out/reclosing.txt"; } || exit
sed -nE "/$finding/s/^/reclosing: /p" "$out/reclosing.txt" | expect audit
wait $!
