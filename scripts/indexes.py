#!/usr/bin/env python3
"""Writes the lists of past and open bugs from their folders, and checks every link between the project's pages.

Exit status: 0, or 1 if a link is broken, a journal entry is not in the index, or with --check a page is out of date.
"""

import argparse
import re
import sys
from collections.abc import Iterator
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
MADE_HERE = "<!-- scripts/indexes.py writes this page. -->"
REST_MADE_HERE = "<!-- scripts/indexes.py writes the rest of this page, from known-issues/. -->"
KNOWN = ROOT / "known-issues"
# Worst first.
DANGERS = ("A line that should stay dark is fed", "Sources in parallel", "A close onto a fault", "A protection is lost")
HARMS = (
    *DANGERS,
    "A switch parts under fault current",
    "A line passes its rating",
    "Low voltage",
    "A move at the wrong time",
    "Lost data",
    "Security",
    "A crash or a hang",
    "A wrong answer",
    "Load stays dark",
    "Lateness",
)


def read(path: Path) -> str:
    return path.read_text(encoding="utf-8")


def headings(page: Path) -> list[str]:
    return re.findall(r"^#+ (.*)", read(page), re.MULTILINE)


def past_bugs() -> Iterator[str]:
    yield f"# Bugs, by mechanism\n\n{MADE_HERE}\n"
    yield "Each tells of the design of its day. [The index](../README.md) has the decisions that replaced those."
    for folder in sorted(path for path in (ROOT / "journal/bugs").iterdir() if path.is_dir()):
        pages = sorted(folder.glob("*.md"))
        yield f"\n## {folder.name} ({len(pages)})\n"
        yield from (f"- [{headings(page)[0]}]({folder.name}/{page.name})" for page in pages)


def open_bugs(harm: str, page_folder: Path) -> Iterator[str]:
    """A folder's summary.txt has one of the harms, and then what happens.

    Folders with the same summary are tests of one bug, and share a line.
    """
    causes: dict[str, list[str]] = {}
    for about in sorted(KNOWN.glob("*/*/about.txt")):
        its_harm, summary = read(about.with_name("summary.txt")).splitlines()
        if its_harm not in HARMS:
            sys.exit(f"The summary.txt in {about.parent.relative_to(ROOT)} starts with no known harm.")
        if its_harm == harm:
            causes.setdefault(summary, []).append(f"[cause]({about.relative_to(page_folder)})")
    yield from (f"- {summary} ({', '.join(links)})" for summary, links in causes.items())


def known_issues() -> Iterator[str]:
    yield f"# Known issues\n\n{MADE_HERE}\n"
    yield "The worst come first. Each links to its cause, beside [a test](../docs/developers/testing.md#known-issues) that shows it."
    yield "[The limits](../docs/what-holds.md) has what Larkspur assumes."
    for harm in HARMS:
        if bugs := list(open_bugs(harm, KNOWN)):
            yield f"\n## {harm}\n"
            yield from bugs
    yield "\n## With no test yet\n"
    yield read(KNOWN / "untested.txt").rstrip()


def readme() -> Iterator[str]:
    """It ends with the open bugs that can endanger a crew."""
    yield read(ROOT / "README.md").partition(REST_MADE_HERE)[0] + REST_MADE_HERE + "\n"
    for harm in DANGERS:
        yield from open_bugs(harm, ROOT)


def broken_links(page: Path) -> Iterator[str]:
    for file, anchor in re.findall(r"\]\((?!https?:)([^)# ]*)#?([^) ]*)\)", read(page)):
        target = page.parent / file if file else page
        if not target.exists():
            yield f"{page.relative_to(ROOT)} links to {file}, which is not there."
        elif anchor and anchor not in (re.sub(r"[^\w -]", "", it).lower().replace(" ", "-") for it in headings(target)):
            yield f"{page.relative_to(ROOT)} links to {file}#{anchor}, which is no heading."


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--check", action="store_true", help="write nothing")
    only_checks = parser.parse_args().check
    faults = []
    pages = {"journal/bugs/README.md": past_bugs(), "known-issues/README.md": known_issues(), "README.md": readme()}
    for name, lines in pages.items():
        text = "\n".join(lines) + "\n"
        if not only_checks:
            (ROOT / name).write_text(text, encoding="utf-8")
        elif read(ROOT / name) != text:
            faults.append(f"{name} is out of date. Run scripts/indexes.py.")
    for pattern in ("*.md", "docs/**/*.md", "journal/**/*.md", "known-issues/*.md"):
        faults += [fault for page in sorted(ROOT.glob(pattern)) for fault in broken_links(page)]
    index = ROOT / "journal/README.md"
    entries = sorted(set(index.parent.glob("*.md")) - {index})
    faults += [f"journal/README.md does not list {it.name}." for it in entries if f"({it.name})" not in read(index)]
    sys.stdout.writelines(f"{fault}\n" for fault in faults)
    return 1 if faults else 0


if __name__ == "__main__":
    sys.exit(main())
