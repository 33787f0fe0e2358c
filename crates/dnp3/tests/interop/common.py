"""What the other stacks' peers share. Each takes orders on its input, prints JSON lines, and ends with its input."""

import argparse
import json
import os
import ssl

MASTER, OUTSTATION = 1, 10
CLOSED, OPEN, SPARE = 0, 1, 11
# So long that a busy machine never reaches it.
PATIENCE_S = 60
EVENTS_KEPT = 400


def say(**fields: object) -> None:
    """One write, since callbacks come from several threads."""
    os.write(1, (json.dumps(fields) + "\n").encode())


def options() -> argparse.Namespace:
    parser = argparse.ArgumentParser()
    parser.add_argument("--port", type=int, default=0)
    parser.add_argument("--serial")
    parser.add_argument("--tls", nargs=3, metavar=("TRUSTED", "CERTIFICATE", "KEY"))
    return parser.parse_args()


def tls_context(protocol: int, files: list[str]) -> ssl.SSLContext:
    context = ssl.SSLContext(protocol)
    context.verify_mode = ssl.CERT_REQUIRED
    context.load_verify_locations(files[0])
    context.load_cert_chain(files[1], files[2])
    # The other stack is left to use 1.3, so both are tried.
    context.maximum_version = ssl.TLSVersion.TLSv1_2
    return context
