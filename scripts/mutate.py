#!/usr/bin/env python3
"""Takes out each safety rule in turn, and prints the first check that catches that.

scripts/mutants/ has each rule and its removal. `find` is an expression in `file`, under crates/, and `replace` is one
of the same type. `find` must occur once, or else the first is taken that follows `after`, which must occur once.
A rule that only backs another up is taken out `along_with` it, or else `redundant` says why nothing can miss it.
`untested` is for a rule that matters, and whose removal no check reaches yet.

A copy of the source is built once, with every removal behind a switch that an environment variable turns on.
scripts/mutants/caught-by.tsv names the test that catches each. Only if that one no longer does are all the others tried.
Exits with 1 if a removal goes uncaught, which means that a test is missing or that the rule can be deleted, and with 2
if a pattern no longer applies. What fails on the untouched source is other checks' to report, and catches nothing here.
"""

import argparse
import json
import os
import re
import signal
import subprocess
import sys
import threading
import tomllib
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass, replace
from itertools import chain
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
NAMED_TESTS = ROOT / "scripts" / "mutants" / "caught-by.tsv"
# Of CPU, so that a busy machine changes nothing. The regressions, which take longest, need under half of it.
PATIENCE_S = 1500
SWITCH = """
fn mutant(name: &str) -> bool {
    static ON: std::sync::LazyLock<String> = std::sync::LazyLock::new(|| std::env::var("MUTANT").unwrap_or_default());
    *ON == name
}
"""


class SetupError(Exception):
    """The run would show nothing."""


@dataclass(frozen=True)
class Check:
    """One program of tests, or one test in it."""

    crate: str
    # Its name in Cargo. A crate's unit tests have its library's.
    target: str
    test: str = ""

    @property
    def arguments(self) -> list[str]:
        return ["--exact", self.test] if self.test and self.target != REGRESSIONS else []


# Its one test plays hundreds of folders, so there a folder is named in place of a test.
REGRESSIONS = "regressions"
# Their tests run the controller in virtual time.
SIMULATING = ("model", "verify")
# These take minutes, so they are tried last.
SLOW = (REGRESSIONS, "no_promise_is_broken")
# These play random runs, in which a rule matters only by luck.
NEVER = ("garbled", "swarm", "storm", "sweep", "pushes", "command_line")
FAILED_TEST = re.compile(r"^test (\S+) \.\.\. FAILED", re.MULTILINE)
FAILED_REGRESSION = re.compile(r"/regressions/(\S+) --seed ")


@dataclass(frozen=True)
class Mutant:
    name: str
    rule: str
    file: str
    find: str
    replace: str
    after: str = ""
    along_with: str = ""
    redundant: str = ""
    untested: str = ""

    @property
    def crate(self) -> str:
        return self.file.split("/")[0]

    def span(self, text: str) -> tuple[int, int]:
        """Where `find` is. The layout of the code doesn't matter."""

        def spans(code: str) -> list[tuple[int, int]]:
            pattern = r"\s*".join(map(re.escape, re.findall(r"\w+|\S", code)))
            return [match.span() for match in re.finditer(pattern, text)]

        marks = spans(self.after or self.find)
        found = [span for span in spans(self.find) if len(marks) == 1 and span[0] >= marks[0][0]]
        if not found:
            raise SetupError(f"{self.name}: crates/{self.file} has no one place for {self.after} .. {self.find}")
        return found[0]


def patch(mutants: list[Mutant]) -> dict[str, str]:
    """The new text of each file under crates/."""
    insertions: defaultdict[str, list[tuple[int, int, str]]] = defaultdict(list)
    errors = []
    for mutant in mutants:
        try:
            start, end = mutant.span((ROOT / "crates" / mutant.file).read_text())
        except (SetupError, OSError) as error:
            errors.append(str(error))
            continue
        opening = f'(if crate::mutant("{mutant.along_with or mutant.name}") {{ {mutant.replace} }} else {{ '
        insertions[mutant.file] += [(start, -end, opening), (end, 0, " })")]
    if errors:
        raise SetupError("\n".join(errors))
    texts = {}
    for file, edits in insertions.items():
        text = (ROOT / "crates" / file).read_text()
        for at, _, inserted in sorted(edits, reverse=True):
            text = text[:at] + inserted + text[at:]
        texts[file] = text
    for root in {f"{mutant.crate}/src/lib.rs" for mutant in mutants}:
        texts[root] = texts.get(root, (ROOT / "crates" / root).read_text()) + SWITCH
    return texts


def check_syntax(texts: dict[str, str]) -> None:
    """A `find` that is no expression shows here at once, and otherwise only when the copy is built."""
    errors = []
    for file, text in texts.items():
        parsed = subprocess.run(["rustfmt", "--edition=2024"], input=text, capture_output=True, text=True, check=False)
        if parsed.returncode != 0:
            errors.append(f"{file} is no Rust with its mutants in:\n{parsed.stderr}")
    if errors:
        raise SetupError("\n".join(errors))


class Workspace:
    """Which tests there are, and which crates each can reach."""

    def __init__(self) -> None:
        printed = subprocess.check_output(["cargo", "metadata", "--no-deps", "--format-version=1"], cwd=ROOT)
        self.packages = {Path(it["manifest_path"]).parent.name: it for it in json.loads(printed)["packages"]}

    def reach(self, crate: str, with_tests: bool = True) -> set[str]:
        used = [it for it in self.packages[crate]["dependencies"] if "path" in it and (with_tests or not it["kind"])]
        return {crate}.union(*(self.reach(Path(it["path"]).name, with_tests=False) for it in used))

    def checks(self, crate: str) -> list[Check]:
        targets = [it for it in self.packages[crate]["targets"] if it["kind"] in (["test"], ["lib"])]
        return [Check(crate, target["name"]) for target in targets]

    def seeing(self, mutant: Mutant) -> list[Check]:
        """The nearest and the quickest first."""
        others = [crate for crate in SIMULATING if mutant.crate in self.reach(crate) - {crate}]
        checks = [check for crate in [mutant.crate, *others] for check in self.checks(crate)]
        checks = [check for check in checks if check.target not in NEVER]
        return sorted(checks, key=lambda check: SLOW.index(check.target) if check.target in SLOW else -1)

    def named(self, mutant: Mutant, target: str, test: str) -> list[Check]:
        """It may be in any crate, but the nearest with that target is meant."""
        everywhere = [check for crate in self.packages for check in self.checks(crate)]
        return [replace(it, test=test) for it in self.seeing(mutant) + everywhere if it.target == target][:1]


class Copy:
    """The patched source, built."""

    def __init__(self, folder: Path, texts: dict[str, str], packages: set[str], cores: int) -> None:
        self.folder = folder
        self.command = ["cargo", "build", f"--jobs={cores}", "--message-format=json"]
        self.command += [f"--package={package}" for package in sorted(packages)]
        self.programs: dict[Check, str] = {}
        self.untouched: dict[Check, set[str]] = {}
        self.turns: dict[Check, threading.Lock] = {}
        wanted = {Path(name): (ROOT / name).read_bytes() for name in ("Cargo.toml", "Cargo.lock")}
        wanted |= {file: (ROOT / file).read_bytes() for file in source_files(ROOT)}
        wanted |= {Path("crates", file): text.encode() for file, text in texts.items()}
        # Only what differs is written, so that Cargo builds only that again.
        for file in source_files(folder) - set(wanted):
            (folder / file).unlink()
            with suppress(OSError):
                os.removedirs((folder / file).parent)
        for file, content in wanted.items():
            if not (folder / file).is_file() or (folder / file).read_bytes() != content:
                (folder / file).parent.mkdir(parents=True, exist_ok=True)
                (folder / file).write_bytes(content)

    def build(self, checks: set[Check]) -> None:
        targets = {check.target for check in checks}
        if not targets:
            return
        has_unit_tests = any(target.startswith("larkspur_") for target in targets)
        command = self.command + (["--tests"] if has_unit_tests else [f"--test={name}" for name in sorted(targets)])
        env = os.environ | {"CARGO_TARGET_DIR": str(self.folder / "target"), "CARGO_PROFILE_DEV_DEBUG": "false"}
        built = subprocess.run(command, cwd=self.folder, env=env, capture_output=True, text=True, check=False)
        lines = [json.loads(line) for line in built.stdout.splitlines()]
        if built.returncode != 0:
            errors = [line["message"]["rendered"] for line in lines if line.get("message", {}).get("level") == "error"]
            raise SetupError("the build failed:\n" + ("".join(errors) or built.stderr))
        for line in lines:
            if line.get("executable") and line["profile"]["test"]:
                self.programs[Check(Path(line["manifest_path"]).parent.name, line["target"]["name"])] = line[
                    "executable"
                ]

    def failures(self, check: Check, mutant: str) -> set[str]:
        """The tests that fail. A run that never ends catches nothing."""
        env = {name: value for name, value in os.environ.items() if name != "LARKSPUR_ASIDE"}
        env |= {"MUTANT": mutant, "LARKSPUR_REGRESSION": check.test, "RAYON_NUM_THREADS": "4", "RUST_TEST_THREADS": "4"}
        command = ["prlimit", f"--cpu={PATIENCE_S}", self.programs[replace(check, test="")], *check.arguments]
        cwd = self.folder / "crates" / check.crate
        ran = subprocess.run(command, cwd=cwd, env=env, capture_output=True, text=True, check=False)
        if ran.returncode == -signal.SIGKILL:
            if not mutant:
                raise SetupError(f"{check.target} stopped after {PATIENCE_S} s on the untouched code")
            print(f"warning: {mutant}: {check.target} stopped after {PATIENCE_S} s", file=sys.stderr)
            return set()
        if ran.returncode != 0 and not FAILED_TEST.search(ran.stdout):
            raise SetupError(f"{mutant}: {check.target} failed to run:\n{ran.stderr}")
        return set((FAILED_REGRESSION if check.target == REGRESSIONS else FAILED_TEST).findall(ran.stdout))

    def fails_anyway(self, check: Check) -> set[str]:
        with self.turns.setdefault(check, threading.Lock()):
            if check not in self.untouched:
                self.untouched[check] = self.failures(check, "")
        return self.untouched[check]

    def first_to_catch(self, mutant: Mutant, checks: list[Check]) -> Check | None:
        for check in checks:
            for test in sorted(self.failures(check, mutant.name)):
                if not self.fails_anyway(replace(check, test=test)):
                    if test != check.test:
                        print(f"{mutant.name} is caught by {check.target}: {test}", flush=True)
                    return replace(check, test=test)
        return None

    def catch(self, checks: dict[Mutant, list[Check]], cores: int) -> dict[Mutant, Check]:
        self.build({check for some in checks.values() for check in some})
        with ThreadPoolExecutor(cores) as pool:
            caught = pool.map(self.first_to_catch, checks.keys(), checks.values())
        return {mutant: check for mutant, check in zip(checks, caught, strict=True) if check}


def source_files(root: Path) -> set[Path]:
    found = set()
    for folder, inner, names in chain(os.walk(root / "crates"), os.walk(root / "examples")):
        inner[:] = [name for name in inner if name not in ("node_modules", "__pycache__")]
        found |= {Path(folder, name).relative_to(root) for name in names}
    return found


def load(names: list[str]) -> list[Mutant]:
    table = tomllib.loads("\n".join(file.read_text() for file in sorted((ROOT / "scripts" / "mutants").glob("*.toml"))))
    if unknown := set(names) - set(table):
        raise SetupError(f"scripts/mutants/ has no {', '.join(sorted(unknown))}")
    mutants = [Mutant(name, **fields) for name, fields in table.items()]
    return [mutant for mutant in mutants if not names or (mutant.along_with or mutant.name) in names]


def read_names(file: Path) -> dict[str, tuple[str, str]]:
    """Each mutant's target and test. With no test, any in that target is meant."""
    rows = [line.split("\t") for line in file.read_text().splitlines()] if file.exists() else []
    return {name: (target, "".join(test)) for name, target, *test in rows}


def write_names(file: Path, names: dict[str, tuple[str, str]]) -> None:
    kept = sorted({mutant.name for mutant in load([])} & set(names))
    file.write_text("".join("\t".join([name, *names[name]]) + "\n" for name in kept))


def try_all(mutants: list[Mutant], cores: int, folder: Path, record: bool, only_builds: bool) -> int:
    """Returns the exit status."""
    workspace = Workspace()
    # What the last search found saves the next one, even if nobody has recorded it.
    found_last = folder / NAMED_TESTS.name
    recorded, remembered = read_names(NAMED_TESTS), read_names(found_last)
    tried = [mutant for mutant in mutants if not (mutant.redundant or mutant.untested or mutant.along_with)]
    named: dict[Mutant, list[Check]] = {mutant: [] for mutant in tried}
    for names in (remembered, recorded):
        for mutant in (mutant for mutant in tried if mutant.name in names):
            named[mutant] += workspace.named(mutant, *names[mutant.name])
    crates = {mutant.crate for mutant in load([])} | {check.crate for some in named.values() for check in some}
    packages = {workspace.packages[crate]["name"] for crate in (*crates, *SIMULATING)}
    # With every patch, or a run of a few mutants would build it all again.
    copy = Copy(folder, patch(load([])), packages, cores)
    if only_builds:
        copy.build({check for some in named.values() for check in some})
        return 0
    caught = copy.catch(named, cores)
    unnamed = [mutant for mutant in tried if mutant not in caught]
    print(f"Their named tests caught {len(caught)}. Searching for: {' '.join(it.name for it in unnamed)}", flush=True)
    caught |= copy.catch({mutant: workspace.seeing(mutant) for mutant in unnamed}, cores)

    print("| name | rule removed | caught by |\n| --- | --- | --- |")
    for mutant in mutants:
        if check := caught.get(mutant):
            print(f"| `{mutant.name}` | {mutant.rule} | {check.target}: {check.test} |")
        elif mutant.redundant or mutant.untested:
            print(f"| `{mutant.name}` | {mutant.rule} | {'redundant' if mutant.redundant else '**untested**'} |")
    found = {mutant.name: (check.target, check.test) for mutant, check in caught.items()}
    news = {name: test for name, test in found.items() if test != recorded.get(name)}
    write_names(found_last, {} if record else remembered | news)
    if record:
        write_names(NAMED_TESTS, recorded | news)
    elif news:
        print(f"\nThese have no named test, or another caught them. --record names it: {' '.join(news)}")
    survivors = [mutant for mutant in tried if mutant not in caught]
    for mutant in survivors:
        print(f"SURVIVED: {mutant.name}, in crates/{mutant.file}: {mutant.rule}")
    return int(bool(survivors))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="mutants of scripts/mutants/ (default: all)")
    parser.add_argument("--cores", type=int, default=os.cpu_count(), help="how many to use (default: all)")
    parser.add_argument("--apply-only", action="store_true", help="only check that every pattern applies and parses")
    parser.add_argument("--build-only", action="store_true", help="only build the copy, for a later run")
    parser.add_argument("--record", action="store_true", help="name the tests that it took a search to find")
    args = parser.parse_args()
    try:
        mutants = load(args.names)
        if args.apply_only:
            check_syntax(patch(mutants))
            return 0
        target = ROOT / os.environ.get("CARGO_TARGET_DIR", "target")
        return try_all(mutants, max(1, args.cores), target / "mutants", args.record, args.build_only)
    except SetupError as error:
        print(f"error: {error}", file=sys.stderr)
        return 2


if __name__ == "__main__":
    sys.exit(main())
