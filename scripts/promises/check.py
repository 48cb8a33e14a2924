#!/usr/bin/env python3
"""Check a run of the bench against the promises, knowing only the documents and the record."""
import argparse
import gc
from pathlib import Path

import blocks
import epochs
import issuer
import ledger
import progress
import receipts
from record import Record, read_polls


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload")
    parser.add_argument("records", nargs="+", help="the bench's output directories")
    parser.add_argument("--genesis", help="also have `tidewater verify` check the receipts against this file")
    parser.add_argument("--tidewater", default="bin/tidewater", help="the program to do so with")
    parser.add_argument("--polls", type=Path, help="what probe.py wrote during the run")
    parser.add_argument("--outside-faults", type=Path, help="a file like faults.json, of faults that the bench did not play, such as a real power cut")
    arguments = parser.parse_args()
    gc.disable()  # Millions of rows live to the end, and scanning them would double the time.
    record = Record(arguments.workload, arguments.records, arguments.outside_faults)
    polls = list(read_polls(arguments.polls)) if arguments.polls else []
    verdicts = [
        *receipts.check(record, arguments.tidewater, arguments.genesis),
        *blocks.check(record, polls),
        *ledger.check(record, polls),
        *epochs.check(record),
        *issuer.check(polls),
        *progress.check(record),
    ]
    print(*verdicts, sep="\n")
    raise SystemExit(any(verdict.failures for verdict in verdicts))


if __name__ == "__main__":
    main()
