"""The model's walks. Each move of a walk depends on the interlock's last, so another build can't replay one."""

import re

from .policy import Policy, promise_key

# An expected break shows about once on its grid. Five would come by chance once in 270 times.
MOST_WALKS = 4


def compare(policy: Policy, name: str, told: str) -> list[str]:
    objections, grid = [], ""
    for line in told.splitlines():
        if heading := re.match(r"([\w-]+): \d+ runs, ", line):
            grid = heading[1]
        elif broken := re.fullmatch(r"(.+) is broken in (\d+) runs\.", line):
            place = f"walk-{name}/{grid}"
            promise = promise_key(broken[1])
            # Only one run is told, so a line that names a seed allows no second.
            seeds = re.findall(rf"^{re.escape(broken[1])}: {grid}, seed (\d+),", told, re.MULTILINE)
            is_named = any((promise, f"{place}/seed-{seed}") in policy.expected for seed in seeds)
            most = MOST_WALKS if (promise, place) in policy.expected else int(is_named)
            if int(broken[2]) > most:
                objections.append(f"{place}: {line} known-issues/expected.txt allows {most}.")
    return objections
