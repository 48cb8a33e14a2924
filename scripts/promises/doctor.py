#!/usr/bin/env python3
"""Doctor the record of a run that passed, and see that `tidelab audit` and check.py each notice, and that `tidelab report` says so.

A sample of rows, with those on either side of every fault, is answered 5 ms before its deadline, and then 5 ms after it.
All three must count none of them late, and then all of them, whatever the validators said of themselves.
Then single lines are falsified, each of which must break one of check.py's promises.
"""
import heapq
import json
import subprocess
from bisect import bisect_left
from collections import Counter
from functools import partial
from pathlib import Path

import audit
import blocks
import check
import clock
import issuer
import progress
from falsehoods import Changes, for_record
from record import Record, Verdict, may_stay_open, waits

MARGIN_MS = 5
SAMPLE = 300
JUDGES_AT_ONCE = 4


def sample_deadlines(record):
    times, deadlines = [row.at_ms for row in record.rows], clock.Deadlines(record)
    edges = [fault["at_ms"] + shift for fault in record.faults for shift in (-clock.PROMISE_MS, 0, clock.RETURN_MS, clock.LOST_DISK_RETURN_MS)]
    rows = {*range(0, len(times), len(times) // SAMPLE + 1), *(bisect_left(times, edge + side) for edge in edges for side in (-20, 20))}
    return {row: deadlines.of(times[row])[1] for row in rows if row < len(times) and deadlines.of(times[row]) and not may_stay_open(record.rows[row])}


def answer_at(deadlines, shift):
    def change(lines):
        return [line | {"answered_ms": deadlines[line.get("row", 0)] + shift} if line.get("row", 0) in deadlines else line for line in lines]

    return change


def never_back(lines):
    return [line for line in lines if line["kind"] not in ("caught_up", "voting", "voted")]


def fall_back(validator):
    def change(lines):
        finals = [line for line in lines if line["status"] == "final" and line.get("validator", 0) == validator]
        return lines + [finals[0] | {"at_ms": lines[-1]["at_ms"]}] if finals else lines

    return change


def falsify(which, /, at=1.0, **fields):
    """Change these fields in one line that has all the values in `which`.

    That is the last, which a check that stops short would miss. But the last may have nothing to be held against, and then `at` is 0.5, for the middle one.
    """

    def change(lines):
        matches = [line for line in lines if which.items() <= line.items()]
        if matches:
            matches[int(at * (len(matches) - 1))].update(fields)
        return lines

    return change


def plain_rows(record):
    """Those that settled at once, and share their refs with no other."""
    uses = Counter(row.ref for row in record.rows)
    settled = [answer.row for answer in record.receipted() if answer.outcome == "settled"]
    return [{"row": row} for row in settled if uses[record.rows[row].ref] == 1 and not may_stay_open(record.rows[row])]


def twins(lines):
    """Two validators report different attested blocks of one iteration, at a height that never becomes final."""
    last = {"at_ms": lines[-1]["at_ms"], "status": "attested", "height": 10**6, "iteration": 3}
    return lines + [last | {"validator": 0, "block_hash": "01"}, last | {"validator": 1, "block_hash": "02"}]


def settle_late(record, kinds):
    """Of the trades that waited with such a step, those that had most time left settle only at the end of the run."""
    waited = {step.row for step in record.steps if step.step in kinds and waits(record.rows[step.row])}
    settled = (answer for answer in record.receipted() if answer.outcome == "settled" and not answer.netted and answer.row in waited)
    rows = {answer.row for answer in heapq.nlargest(SAMPLE, settled, key=lambda answer: record.rows[answer.row].give_up_ms - answer.block_ms)}
    late = {"height": record.highest_final, "block_ms": 10**9, "clock_ms": 10**9}
    return {"answers": lambda lines: [line | late if line.get("row", 0) in rows else line for line in lines]}


def stay_covered(record: Record) -> Changes:
    """Dated trades settle only at the end of the run. The chain's time stands still from half way, so that they outlast enough heights at any pace."""
    late, middle_ms = settle_late(record, ["awaiting date"])["answers"], record.last_ending // 2

    def stand_still(lines: list[dict]) -> list[dict]:
        return [line | {"block_ms": middle_ms} if line.get("block_ms", 0) > middle_ms else line for line in lines]

    return {"answers": lambda lines: late(stand_still(lines)), "steps": stand_still}


def lapse_untried(record):
    """A dated trade that settled at its first try lapses without one."""
    newest = {step.row: step.step for step in record.steps}
    settled = (answer.row for answer in record.receipted() if answer.outcome == "settled" and not answer.netted)
    row = max((row for row in settled if newest.get(row) == "awaiting date" and waits(record.rows[row]) and record.rows[row].kind != "MATCHED"), default=None)
    return {"answers": falsify({"row": row}, outcome="refused", reason="lapsed")}


def shift_stake(lines):
    """The nodes agree on a table that no handover proves."""
    return [line | {"stakes": [line["stakes"][0] + 1, *line["stakes"][1:]]} for line in lines]


def falsehoods(record):
    """Each with the promise that it must break, and the changes to the record's files or to the polls."""
    opposite = {"awaiting cash": "awaiting securities", "awaiting securities": "awaiting cash"}
    first_change, plain = record.terms[min(1, len(record.terms) - 1)].height, plain_rows(record)
    middle, last = plain[len(plain) // 2], plain[-1]
    ended = [{"row": step.row} for step in record.steps if step.row in record.first_answers] or [{}]
    return [
        ("receipts", {"receipts": lambda lines: [line | {"row": lines[0].get("row", 0)} for line in lines]}),
        ("one-chain", {"answers": falsify(middle, block_hash="00")}),
        ("never-blurred", {"observations": falsify({"status": "final"}, height=10**6)}),
        ("lower-iteration", {"observations": falsify({"status": "attested"}, at=0.5, block_hash="00")}),
        ("lower-iteration", {"observations": twins}),
        ("admission", {"answers": falsify(last, outcome="rejected")}),
        ("outcomes", {"answers": falsify(last, outcome="refused", reason="short of cash")}),
        ("refs-once", {"answers": falsify(last, outcome="refused", reason="ref already used")}),
        ("both-sides", {"buyers": falsify({"outcome": "settled"}, outcome="refused", reason="lapsed")}),
        ("outcomes", lapse_untried(record)),
        ("retries", {"answers": lambda lines: lines + [lines[0] | {"height": 10**6}]}),
        ("positions", {"statements": falsify({}, changed=[])}),
        ("answered", {"answers": falsify(last, outcome="unknown")}),
        ("no-crash", {"events": lambda lines: lines + [{"kind": "crashed", "validators": [-1]}]}),
        ("due", {"answers": falsify({"reason": "lapsed"}, block_ms=1)}),
        ("due", {"answers": falsify({"reason": "lapsed"}, clock_ms=1)}),
        ("due", settle_late(record, opposite)),
        ("waiting", stay_covered(record)),
        ("steps", {"steps": falsify(ended[-1], height=10**6)}),
        ("reasons", {"steps": lambda lines: [line | {"step": opposite.get(line["step"], line["step"])} for line in lines]}),
        ("netting", {"answers": lambda lines: [line | {"netted": True} if line.get("reason") == "lapsed" else line for line in lines]}),
        ("tables", {"tables": shift_stake}),
        ("handovers", {"tables": shift_stake}),
        ("changes", {"tables": lambda lines: [line for line in lines if line["height"] == first_change]}),
        ("proven-positions", {"polls": falsify({"call": "GetStatement"}, at=0.5, positions=[])}),
        *((topic, {"polls": falsify({"call": topic}, got="something else")}) for topic in issuer.TOPICS),
    ]


def output(*command):
    return subprocess.run(command, capture_output=True, text=True).stdout


def failures(judge, record):
    """How often each promise that was exercised failed."""
    return {verdict.name: len(verdict.failures) for verdict in judge(record) if verdict.checked}


def notices(record, judges, read):
    """Each falsehood must add to the failures of its promise. Those of promises that the run didn't exercise are left out."""
    verdict, before = Verdict("check.py notices"), {name: (judge, count) for judge in judges for name, count in failures(judge, record).items()}
    for place, (promise, changes) in enumerate(falsehoods(record) + for_record(record)):
        if promise in before:
            judge, count = before[promise]
            verdict.expect(failures(judge, read(changes)).get(promise, 0) > count, promise, "misses falsehood", place)
    return verdict


def judge(changed, tidelab):
    """What the report, the audit and check.py count in the changed record: (late rows, falls of a final height)."""
    with audit.copy_of(changed) as directory:
        output(tidelab, "report", "--workload", changed.workload, "--out", directory, directory)
        report = json.loads(Path(directory, "report.json").read_text())
        verdicts = json.loads(output(tidelab, "audit", "--json", "--workload", changed.workload, directory))["verdicts"]
    theirs, ours = {verdict["name"]: verdict["failed"] for verdict in verdicts}, failures(progress.check, changed) | failures(blocks.check, changed)
    return {
        "report": (report["late"], report["violations"]),
        "audit": (theirs["ten-seconds"] + theirs["under-attack"], theirs["final-height"]),
        "check": (ours["ten-seconds"], ours["final-height"]),
    }


def main():
    arguments = check.make_parser(__doc__).parse_args()
    read = partial(Record, arguments.workload, arguments.records, arguments.outside_faults, arguments.polls)
    record = read()
    deadlines = sample_deadlines(record)
    smallest = min(record.stake, key=record.stake.get)
    trials = [
        ("just in time", {"answers": answer_at(deadlines, -MARGIN_MS)}, (0, 0)),
        ("just late", {"answers": answer_at(deadlines, MARGIN_MS)}, (len(deadlines), 0)),
        ("just late, and nobody says that it is back", {"answers": answer_at(deadlines, MARGIN_MS), "events": never_back}, (len(deadlines), 0)),
        ("the smallest validator's final height falls", {"observations": fall_back(smallest)}, (0, 1)),
    ]
    verdicts = []
    for name, changes, expected in trials:
        counts = judge(read(changes), arguments.tidelab)
        verdicts.append(Verdict("all agree"))
        verdicts[-1].expect(set(counts.values()) == {expected}, counts)
        verdicts[-1].note = f"{name}: expected {expected}"
    verdicts.append(notices(record, check.judges(arguments.tidewater, arguments.genesis, arguments.tidelab), read))
    print(*verdicts, sep="\n")
    raise SystemExit(any(verdict.failures for verdict in verdicts))


if __name__ == "__main__":
    main()
