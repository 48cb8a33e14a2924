#!/usr/bin/env python3
"""Check a run of the bench against the promises, knowing only the documents and the record."""
import argparse
import gc
import json
from pathlib import Path

import blocks
import ledger
import progress
import receipts
from record import Record


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload")
    parser.add_argument("records", nargs="+", help="the bench's output directories")
    parser.add_argument("--genesis", help="also have `tidewater verify` check the receipts against this file")
    parser.add_argument("--tidewater", default="bin/tidewater", help="the program to do so with")
    parser.add_argument("--polls", type=Path, help="what probe.py wrote during the run")
    arguments = parser.parse_args()
    gc.disable()  # Millions of rows live to the end, and scanning them would double the time.
    record = Record(arguments.workload, arguments.records)
    polls = map(json.loads, arguments.polls.read_text().splitlines()) if arguments.polls else []
    verdicts = [
        *receipts.check(record, arguments.tidewater, arguments.genesis),
        *blocks.check(record, polls),
        *ledger.check(record),
        *progress.check(record),
    ]
    print(*verdicts, sep="\n")
    raise SystemExit(any(verdict.failures for verdict in verdicts))


if __name__ == "__main__":
    main()
