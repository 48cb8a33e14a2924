#!/usr/bin/env python3
"""Doctor the record of a run that passed, and see that `tidelab report`, `tidelab audit` and check.py each notice.

A sample of rows, with those on either side of every fault, is answered 5 ms before its deadline, and then 5 ms after it.
All three must count none of them late, and then all of them, whatever the validators said of themselves.
"""
import argparse
import gzip
import json
import re
import shutil
import subprocess
import sys
import tempfile
from bisect import bisect_left
from pathlib import Path

import clock
from record import Record, read_lines

MARGIN_MS = 5
SAMPLE = 300


def sample_deadlines(record):
    times, deadlines = [row.at_ms for row in record.rows], clock.Deadlines(record)
    edges = [fault["at_ms"] + shift for fault in record.faults for shift in (-clock.PROMISE_MS, 0, clock.RETURN_MS, clock.LOST_DISK_RETURN_MS)]
    rows = {*range(0, len(times), len(times) // SAMPLE + 1), *(bisect_left(times, edge + side) for edge in edges for side in (-20, 20))}
    return {row: deadlines.of(times[row])[1] for row in rows if row < len(times) and deadlines.of(times[row])}


def answer_at(deadlines, shift):
    def change(lines):
        return [line | {"answered_ms": deadlines[line.get("row", 0)] + shift} if line.get("row", 0) in deadlines else line for line in lines]

    return change


def never_back(lines):
    return [line for line in lines if line["kind"] not in ("voting", "voted")]


def fall_back(validator):
    def change(lines):
        finals = [line for line in lines if line["status"] == "final" and line.get("validator", 0) == validator]
        return lines + [finals[0] | {"at_ms": lines[-1]["at_ms"]}] if finals else lines

    return change


def judge(record, tidelab, changes):
    """What the report, the audit and check.py count in the changed record: (late rows, falls of a final height)."""

    def output(*command):
        return subprocess.run(command, capture_output=True, text=True).stdout

    with tempfile.TemporaryDirectory() as directory:
        for host in record.hosts:
            copy = shutil.copytree(host, Path(directory, "records", host.name))
            for name, change in changes.items():
                path = copy / f"{name}.jsonl.gz"
                if path.exists():
                    path.write_bytes(gzip.compress("".join(json.dumps(line) + "\n" for line in change(list(read_lines(path)))).encode(), 1))
        output(tidelab, "report", "--workload", record.workload, "--out", directory, directory)
        report = json.loads(Path(directory, "report.json").read_text())
        verdicts = json.loads(output(tidelab, "audit", "--json", "--workload", record.workload, directory))["verdicts"]
        audit = {verdict["name"]: verdict["failed"] for verdict in verdicts}
        lines = output(sys.executable, Path(__file__).with_name("check.py"), record.workload, directory)
        check = {name: int(failed) for name, failed in re.findall(r"(\S+) +(\d+) of \d+ failed", lines)}
    return {
        "report": (report["late"], report["violations"]),
        "audit": (audit["ten-seconds"] + audit["under-attack"], audit["final-height"]),
        "check": (check["ten-seconds"], check["final-height"]),
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload")
    parser.add_argument("records", nargs="+", help="the bench's output directories")
    parser.add_argument("--tidelab", default="bin/tidelab")
    arguments = parser.parse_args()
    record = Record(arguments.workload, arguments.records)
    deadlines = sample_deadlines(record)
    smallest = min(record.stake, key=record.stake.get)
    trials = [
        ("just in time", {"answers": answer_at(deadlines, -MARGIN_MS)}, (0, 0)),
        ("just late", {"answers": answer_at(deadlines, MARGIN_MS)}, (len(deadlines), 0)),
        ("just late, and nobody says that it is back", {"answers": answer_at(deadlines, MARGIN_MS), "events": never_back}, (len(deadlines), 0)),
        ("the smallest validator's final height falls", {"observations": fall_back(smallest)}, (0, 1)),
    ]
    missed = False
    for name, changes, expected in trials:
        counts = judge(record, arguments.tidelab, changes)
        is_right = set(counts.values()) == {expected}
        print("right" if is_right else "WRONG", f"{name}: expected {expected}, got {counts}", flush=True)
        missed |= not is_right
    raise SystemExit(missed)


if __name__ == "__main__":
    main()
