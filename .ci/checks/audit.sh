#!/usr/bin/env bash
# Shows that the audit fails on doctored records. Then audits two storms in virtual time, where every deadline binds,
# and one on real processes, where all binds but lateness.
set -euo pipefail
cd "$(dirname "$0")/../.."
venv=${CARGO_TARGET_DIR:-target}/audit-venv
python3 -m venv "$venv"
"$venv/bin/pip" install -q mypy ruff
"$venv/bin/ruff" check --no-cache --line-length 120 --extend-select E501,I audit
"$venv/bin/mypy" --strict --cache-dir "$venv/mypy" --exclude audit/tests audit
python3 -m unittest discover --start-directory audit --top-level-directory .
cargo build --release --quiet -p larkspur
out=${CARGO_TARGET_DIR:-target}/audit
mkdir -p "$out"
audit() { python3 -m audit --controllers 600 "$@"; }
# One case is known to break, and no other may.
audit_reclosing() {
  audit --sim --reclosing --out "$out/simreclosing" "$@" | tee "$out/reclosing.txt" || test $? -eq 1
  grep -E '^[^,]+, at -?[0-9]+ ms: ' "$out/reclosing.txt" | diff known-issues/audit.txt -
}
runs=()
for way in sim untimed; do
  audit "--$way" --out "$out/$way" "$@" &
  runs+=($!)
done
audit_reclosing "$@" &
runs+=($!)
status=0
for run in "${runs[@]}"; do wait "$run" || status=1; done
exit "$status"
