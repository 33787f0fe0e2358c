#!/usr/bin/env python3
"""Starves `ask status` of processor time beside a running cluster, and counts the controllers that it calls silent.

Stop none of the cluster's controllers: each one that is counted is then a false answer. Exit status: 0 if there is none.
"""

import argparse
import json
import signal
import subprocess
import sys
import tempfile
import time

# How long the watcher runs, and how long it is then stopped, in milliseconds.
SHARES = ((100, 0), (5, 95), (2, 200), (5, 450), (20, 900), (50, 2500))
PATIENCE_S = 60


def watch(larkspur: str, cluster: str, run_ms: int, stop_ms: int) -> dict[str, float]:
    began = time.monotonic()
    with tempfile.TemporaryFile() as output:
        watcher = subprocess.Popen([larkspur, "ask", cluster, "status", "--json"], stdout=output)
        try:
            while watcher.poll() is None:
                time.sleep(run_ms / 1000)
                if stop_ms and time.monotonic() < began + PATIENCE_S:
                    watcher.send_signal(signal.SIGSTOP)
                    time.sleep(stop_ms / 1000)
                    watcher.send_signal(signal.SIGCONT)
        finally:
            watcher.kill()
        output.seek(0)
        silent = sum(it["kind"] == "silent" for it in json.load(output)["conditions"])
    return {"run_ms": run_ms, "stop_ms": stop_ms, "silent": silent, "s": round(time.monotonic() - began, 1)}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("larkspur")
    parser.add_argument("cluster")
    args = parser.parse_args()
    has_erred = False
    for run_ms, stop_ms in SHARES:
        figures = watch(args.larkspur, args.cluster, run_ms, stop_ms)
        print(json.dumps(figures), flush=True)
        has_erred |= figures["silent"] > 0
    return int(has_erred)


if __name__ == "__main__":
    sys.exit(main())
