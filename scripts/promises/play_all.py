#!/usr/bin/env python3
"""Play many cases side by side, each in a network namespace of its own. It needs Linux, and the right to run `unshare --net`.

Any other flags are for play.py, but --validators is only an upper limit.
"""
import argparse
import re
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cases import CASES

ISOLATED = "unshare", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "sh"


def play(name: str, directory: Path, most_validators: int, flags: list[str]) -> bool:
    smaller = [f"--validators={most_validators}"] if CASES[name].validators > most_validators else []
    log, began = directory / f"{name}.log", time.monotonic()
    with log.open("x") as file:
        status = subprocess.call([*ISOLATED, sys.executable, Path(__file__).with_name("play.py"), name, directory / name, *smaller, *flags], stdout=file, stderr=file)
    broken = ", ".join(re.findall(r"^BROKEN +(\S+)", log.read_text(), re.MULTILINE))
    print(f"{name:22}{time.monotonic() - began:4.0f} s  {'kept' if status == 0 else 'BROKEN: ' + broken if broken else 'NO VERDICT'}", flush=True)
    return status == 0


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("directory", type=Path, help="for each case's record and log")
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES), metavar="CASE", help="in this order (default: all)")
    parser.add_argument("--at-once", type=int, default=1, help="allow three cores for each, with 18 validators and 6 clients")
    parser.add_argument("--validators", type=int, default=max(case.validators for case in CASES.values()))
    arguments, flags = parser.parse_known_args()
    arguments.directory.mkdir(parents=True, exist_ok=True)
    with ThreadPoolExecutor(arguments.at_once) as pool:
        kept = list(pool.map(lambda name: play(name, arguments.directory, arguments.validators, flags), arguments.cases))
    sys.exit(not all(kept))


if __name__ == "__main__":
    main()
