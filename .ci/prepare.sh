#!/usr/bin/env bash
# Installs and builds all that the checks use, so that none of them does. Usage: prepare.sh rust|tools|release|tests|mutants|landing
. "$(dirname "$0")/paths.sh"

# Each program, and the Debian package that has it.
declare -A packages=(
  [chromium]=chromium [firefox-esr]=firefox-esr [ip]=iproute2 [pgrep]=procps [shellcheck]=shellcheck [strace]=strace
  [dpkg-architecture]=dpkg-dev [openssl]=openssl [prometheus]=prometheus [tshark]=tshark
)

install_packages() {
  local missing=()
  for program in "${!packages[@]}"; do
    command -v "$program" >/dev/null || missing+=("${packages[$program]}")
  done
  [ "${#missing[@]}" -eq 0 ] && return
  apt-get update -qq
  DEBIAN_FRONTEND=noninteractive apt-get install -y -qq --no-install-recommends "${missing[@]}"
}

# Builds the last landing's `larkspur` from the history, once. Its results are kept beside it, by program and input.
# Neither depends on this tree, so all of a user's clones share them.
build_landing() {
  local commit folder=${XDG_CACHE_HOME:-$HOME/.cache}/larkspur/landing
  commit=$(python3 -c 'import tomllib; print(tomllib.load(open(".ci/landing.toml", "rb"))["commit"])')
  mkdir -p "$target" "$folder"
  rm -rf "$target/landing"
  ln -s "$folder" "$target/landing"
  exec 9>"$folder.lock"
  flock 9
  [ -x "$folder/larkspur" ] && grep -qsx "$commit" "$folder/commit" && return
  [ "$(git rev-parse --is-shallow-repository)" = false ] || git fetch --quiet --unshallow
  if ! git cat-file -e "$commit^{commit}"; then
    echo "The last landing, $commit, is not in this clone's history." >&2
    return 1
  fi
  rm -rf "$folder"
  mkdir -p "$folder/source"
  git archive "$commit" | tar -x -C "$folder/source"
  (cd "$folder/source" && cargo build --release --locked --target-dir target --package larkspur --bin larkspur)
  mv "$folder/source/target/release/larkspur" "$folder"
  rm -rf "$folder/source"
  echo "$commit" >"$folder/commit"
}

case $1 in
rust)
  cargo fmt --version >/dev/null 2>&1 || rustup component add rustfmt
  cargo clippy --version >/dev/null 2>&1 || rustup component add clippy
  cargo fetch --locked --quiet
  ;;
tools)
  install_packages &
  python3 -m venv "$venv"
  "$venv/bin/pip" install -q --requirement .ci/requirements.txt
  (cd crates/web/pages && npm ci --no-audit --no-fund)
  wait $!
  ;;
release) cargo build --release --locked --workspace --exclude larkspur-model --bins --examples ;;
tests) cargo test --workspace --locked --no-run ;;
mutants) scripts/mutate.py --build-only ;;
landing) build_landing ;;
esac
