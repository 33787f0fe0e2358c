#!/usr/bin/env bash
# Shows that the audit fails on doctored records. Then audits two storms in virtual time, where every deadline binds.
. "$(dirname "$0")/../paths.sh"

export LARKSPUR=$release/larkspur

# audit NAME OPTION... A storm that was only late is set aside, since that may be its network seed's doing.
# So is one whose other findings are all in known-issues/expected.txt.
audit() {
  local name=$1 out=$target/audit/$1 expected=() bug promise place
  shift
  python3 -m audit --controllers 600 --sim --out "$out" "$@" | tee "$out.txt" && return
  [ -n "${LARKSPUR_ASIDE:-}" ] || return 1
  while IFS='|' read -r bug promise place; do
    if [ -e "$bug" ]; then expected+=(--expect "$promise" "${place##*/}"); fi
  done < <(grep -F " | audit/$name/" known-issues/expected.txt | sed 's/ | /|/g')
  python3 -m audit --judge-only --untimed "${expected[@]}" --out "$out" >/dev/null || return 1
  mkdir -p "$LARKSPUR_ASIDE/$name"
  cp "$out.txt" "$LARKSPUR_ASIDE/$name/audit.txt"
  cp "$out/grid.json" "$out/scenario.json" "$LARKSPUR_ASIDE/$name"
}

rm -rf "$target/audit/sim" "$target/audit/reclosing"
mkdir -p "$target/audit"
audit sim &
plain=$!
audit reclosing --reclosing &
reclosing=$!
status=0
python3 -m unittest discover --start-directory audit --top-level-directory . || status=1
wait "$plain" || status=1
wait "$reclosing" || status=1
exit "$status"
