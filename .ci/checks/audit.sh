#!/usr/bin/env bash
# Shows that the audit fails on doctored records, then audits one storm twice: in virtual time, where every deadline
# binds, and on real processes, where all binds but lateness.
set -euo pipefail
cd "$(dirname "$0")/../.."
venv=${CARGO_TARGET_DIR:-target}/audit-venv
python3 -m venv "$venv"
"$venv/bin/pip" install -q mypy ruff
"$venv/bin/ruff" check --no-cache --line-length 120 --extend-select E501,I audit
"$venv/bin/mypy" --strict --cache-dir "$venv/mypy" --exclude audit/tests audit
python3 -m unittest discover --start-directory audit --top-level-directory .
python3 -m audit --sim "$@"
python3 -m audit --untimed "$@"
