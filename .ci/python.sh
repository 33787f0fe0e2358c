# Sourced by the checks that have Python in them, from the repository's root.
target=${CARGO_TARGET_DIR:-target}

# python_with NAME [PACKAGE]... makes $venv. Each check has its own, since some run side by side.
python_with() {
  venv=$target/$1-venv
  shift
  python3 -m venv "$venv"
  "$venv/bin/pip" install -q --constraint .ci/python-versions.txt mypy ruff "$@"
}

# lint_python PATH [MYPY_OPTION]...
lint_python() {
  "$venv/bin/ruff" check --no-cache --line-length 120 "$1"
  "$venv/bin/mypy" --strict --cache-dir "$venv/mypy" "$@"
}
