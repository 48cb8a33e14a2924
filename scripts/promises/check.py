#!/usr/bin/env python3
"""Check a run of the bench against the promises, knowing only the documents and the record."""
import argparse
import gc
from functools import partial
from pathlib import Path

import afterwards
import alarms
import audit
import blocks
import books
import bounds
import epochs
import issuer
import market
import polled
import progress
import receipts
import replies
from record import Record


def judges(program, genesis, tidelab):
    """Each takes a record, and gives some verdicts."""
    of_the_bench = [receipts.check, partial(receipts.signatures, program=program, genesis=genesis), blocks.check, partial(audit.check, tidelab=tidelab), audit.proven_positions, epochs.check, progress.check, bounds.check]
    return [*of_the_bench, *polled.CHECKS, issuer.check, *books.CHECKS, *market.CHECKS, partial(audit.feeds, tidelab=tidelab), replies.check, *afterwards.CHECKS, alarms.check]


def judge(record, program, genesis, tidelab):
    gc.disable()  # Millions of rows live to the end, and scanning them would double the time.
    return [verdict for check in judges(program, genesis, tidelab) for verdict in check(record)]


def make_parser(description):
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("workload")
    parser.add_argument("records", nargs="+", help="the bench's output directories")
    parser.add_argument("--genesis", help="also have `tidewater verify` check the receipts against this file")
    parser.add_argument("--tidewater", default="bin/tidewater", help="the program to do so with")
    parser.add_argument("--tidelab", default="bin/tidelab", help="the program whose audit judges the rules of settlement")
    parser.add_argument("--polls", action="append", default=[], help="what probe.py or play.py noted during the run; repeatable")
    parser.add_argument("--outside-faults", type=Path, help="a file like faults.json, of faults that the bench did not play, such as a real power cut")
    return parser


def main():
    arguments = make_parser(__doc__).parse_args()
    verdicts = judge(Record(arguments.workload, arguments.records, arguments.outside_faults, arguments.polls), arguments.tidewater, arguments.genesis, arguments.tidelab)
    print(*verdicts, sep="\n")
    raise SystemExit(any(verdict.failures for verdict in verdicts))


if __name__ == "__main__":
    main()
