"""Reads a workload and the raw record of a run, as docs/specification/workloads.md describes them."""
import csv
import gzip
import json
import math
from collections import namedtuple
from fractions import Fraction
from pathlib import Path

Row = namedtuple("Row", "at_ms ref kind from_member from_account to_member to_account isin quantity currency amount due_ms give_up_ms priority")
Answer = namedtuple("Answer", "row sent_ms answered_ms outcome reason height order block_hash block_ms clock_ms netted")
Step = namedtuple("Step", "row answered_ms step height order block_hash block_ms clock_ms")
Report = namedtuple("Report", "at_ms validator status height iteration block_hash")
# From when, and from which height, these tables vote: one, or during a change the old one and the new.
Term = namedtuple("Term", "at_ms height tables relays electorate")

REF_USED = "ref already used"
# For how long after its last row a run stays for those that were told to wait.
LONGEST_PATIENCE_MS = 600_000

# The record leaves out zero fields, so each of its shapes has a blank to fill them from.
BLANK_ANSWER = Answer(0, 0, 0, "unknown", "", 0, 0, "", 0, 0, False)
BLANK_STEP = Step(0, 0, "", 0, 0, "", 0, 0)
BLANK_REPORT = Report(0, 0, "", 0, 0, "")


def read_csv(path):
    with open(path, newline="") as file:
        yield from csv.DictReader(file)


def read_row(row):
    """An absent time is 0."""
    times = (int(row.get(time) or 0) for time in ("due_ms", "give_up_ms"))
    return Row(int(row["at_ms"]), *map(row.get, Row._fields[1:-3]), *times, row.get("priority") or "")


def as_of(receipt):
    """The time at which an outcome counts."""
    return receipt.clock_ms or receipt.block_ms


def waits(row):
    return row.give_up_ms > row.due_ms


def may_stay_open(row):
    return bool(row.kind == "MATCHED" or row.due_ms or row.give_up_ms)


def waits_until(row):
    """Up to this time the row may have no ending, because it was told to wait."""
    return max(row.at_ms, row.due_ms, row.give_up_ms)


def read_lines(path):
    """A file that was cut short is good as far as it goes."""
    try:
        with gzip.open(path, "rt") as file:
            yield from (json.loads(line) for line in file if line.endswith("\n"))
    except EOFError:
        return


def read_polls(path):
    """The prober may have been stopped in the middle of a line."""
    with open(path) as file:
        yield from (json.loads(line) for line in file if line.endswith("\n"))


def read_outside_faults(path):
    """Faults that the bench did not play, such as a real power cut, have happened by the times that they give."""
    return [{**fault, "played_ms": fault["at_ms"], "index": None} for fault in json.loads(path.read_text())] if path else []


def count_damage_as_lost_disks(faults):
    """A restart after meddling.py has removed or damaged files is one on a lost disk."""
    for place, damage in enumerate(faults):
        if damage["action"] in ("lose_ledger_disk", "lose_validator_disk", "rot"):
            restart = next(fault for fault in faults[place:] if fault["action"] == "restart" and fault["validators"] == damage["validators"])
            restart.update(action="restart_old_disk", keeps_record=damage["action"] == "lose_ledger_disk")


def share(term, validators):
    """Of the table in force, and during a change the smaller share of the two."""
    return min(Fraction(sum(table[validator] for validator in validators), sum(table.values())) for table in term.tables)


def is_quorum(fraction):
    return fraction > Fraction(2, 3)


def fill(blank, fields):
    return blank._make(map(fields.get, blank._fields, blank))


class Record:
    def __init__(self, workload, directories, outside_faults=None, polls=(), changes=None):
        """`changes` is for doctor.py: a function for the lines of each file that it names."""
        self.changes = changes or {}
        self.workload = Path(workload)
        self.hosts = sorted(run.parent for directory in directories for run in Path(directory).glob("**/records/*/run.json"))
        if not self.hosts:
            raise SystemExit("there is no record in those directories")
        self.run = json.loads((self.hosts[0] / "run.json").read_text())
        self.genesis = json.loads((self.hosts[0] / "genesis.json").read_text())
        self.stake = {int(row["validator"]): int(row["stake"]) for row in read_csv(self.workload / "stake.csv")}
        self.rows = [read_row(row) for row in read_csv(self.workload / "transfers.csv")]
        self.answers = [fill(BLANK_ANSWER, line) for line in self.lines("answers") if line["outcome"] != "unknown"]
        self.first_answers = {answer.row: answer for answer in reversed(self.answers)}
        self.buyers = [fill(BLANK_ANSWER, line) for line in self.lines("buyers") if line["outcome"] != "unknown"]
        # What members' feeds held, for the rows whose answers are missing or give no place in a block.
        self.endings = {line.get("row", 0): fill(BLANK_ANSWER, line) for line in self.lines("endings")}
        self.steps = [fill(BLANK_STEP, line) for line in self.lines("steps")]
        self.entered = {}
        for step in self.steps:
            self.entered[step.row] = min(step.answered_ms, self.entered.get(step.row, math.inf))
        horizon = max((row.at_ms for row in self.rows), default=0) + LONGEST_PATIENCE_MS
        self.last_ending = max((time for row in self.rows for time in (row.at_ms, row.due_ms, row.give_up_ms) if time <= horizon), default=0)
        self.reports = [fill(BLANK_REPORT, line) for line in self.lines("observations")]
        self.reports.sort(key=lambda report: report.at_ms)
        self.highest_final = max((report.height for report in self.reports if report.status == "final"), default=0)
        self.events = list(self.lines("events"))
        self.faults = sorted(self.read_faults() + read_outside_faults(outside_faults), key=lambda fault: fault["at_ms"])
        count_damage_as_lost_disks(self.faults)
        self.liars = {validator for fault in self.faults if fault["action"] == "byzantine" for validator in fault["validators"]}
        self.terms = self.read_terms()
        self.polls = self.changes.get("polls", list)([line for path in polls for line in read_polls(path)])
        for line in self.polls:
            line["at_ms"], line["asked_ms"] = (line.get(name, line["unix_ms"]) - self.run["start_unix_ms"] for name in ("unix_ms", "asked_unix_ms"))

    def notes(self, *calls):
        """The checker's own lines of those kinds."""
        return [line for line in self.polls if line["call"] in calls]

    def honest_notes(self, *calls):
        ended = min((line["at_ms"] for line in self.notes("bench-ended")), default=math.inf)
        return [line for line in self.notes(*calls) if line["node"] not in self.liars or line["at_ms"] > ended or not self.lies(line["node"], line["at_ms"])]

    def lies(self, validator, time_ms):
        """Whether it had been told to misbehave by then, and its restart was not yet a second old."""
        is_lying = False
        for fault in (fault for fault in self.faults if validator in fault.get("validators", [])):
            if fault["action"] == "byzantine" and fault["at_ms"] <= time_ms:
                is_lying = True
            elif fault["action"].startswith("restart") and fault["played_ms"] + 1000 <= time_ms:
                is_lying = False
        return is_lying

    def final_blocks(self):
        return {report.height: (report.iteration, report.block_hash) for report in self.reports if report.status == "final"}

    def height_at(self, time_ms):
        return max((report.height for report in self.reports if report.status == "final" and report.at_ms <= time_ms), default=0)

    def lines(self, name):
        for host in self.hosts:
            path = host / f"{name}.jsonl.gz"
            if path.exists():
                yield from self.changes[name](list(read_lines(path))) if name in self.changes else read_lines(path)

    def read_faults(self):
        """Add to each fault its place in the file, when the last machine had played it, and whom it hit if that was chosen by role."""
        path = self.workload / "faults.json"
        faults = (json.loads(path.read_text()) if path.exists() else None) or []
        for index, fault in enumerate(faults):
            played = [event for event in self.events if event["kind"] == "played" and event.get("fault", 0) == index]
            fault["index"] = index
            fault["played_ms"] = max([fault["at_ms"]] + [event.get("at_ms", 0) for event in played])
            if fault.get("roles_first"):
                fault["validators"] = [validator for event in played for validator in event.get("validators", [])]
        return faults

    def read_terms(self):
        """A table's term starts with the first report of the block before its first."""
        terms = [Term(-math.inf, 0, [self.stake], self.run["relays"], 0)]
        for height, line in sorted({line["height"]: line for line in self.lines("tables")}.items()):
            since = next((report.at_ms for report in self.reports if report.height + 1 >= height), math.inf)
            old = terms[-1].tables[:1] if line.get("joint") else []
            terms.append(Term(since, height, old + [dict(enumerate(line["stakes"]))], line["relays"], 2 * line["epoch"] - len(old)))
        return terms

    def term_of(self, height):
        return [term for term in self.terms if term.height <= height][-1]

    def term_at(self, time_ms):
        return [term for term in self.terms if term.at_ms <= time_ms][-1]

    def is_still_open(self, index):
        """Whether a row is in the ledger, and was told to wait beyond the run."""
        return index not in self.first_answers and index in self.entered and waits_until(self.rows[index]) > self.last_ending

    def receipted(self):
        return (answer for answer in self.answers if answer.outcome in ("settled", "refused"))

    def fresh(self):
        """The receipts that took a new block: a later row under the same ref can be answered in a stall."""
        first = {(row.from_member, row.ref): index for index, row in reversed(list(enumerate(self.rows)))}
        return (answer for answer in self.receipted() if first[self.rows[answer.row].from_member, self.rows[answer.row].ref] == answer.row)

    def placed(self):
        """Every ending that is known with its place in a block."""
        yield from (answer for answer in self.receipted() if answer.block_hash)
        yield from (ending for ending in self.endings.values() if ending.outcome != "unknown")

    def holdings(self):
        rows = read_csv(self.workload / "holdings.csv")
        return {(row["member"], row["account"], row["asset"]): int(row["quantity"]) for row in rows}


class Verdict:
    """How often one promise was put to the test, and each time that it failed."""

    def __init__(self, name):
        self.name, self.checked, self.failures, self.note = name, 0, [], ""

    def expect(self, holds, *evidence):
        self.checked += 1
        if not holds:
            self.failures.append(evidence)

    def __str__(self):
        word = "BROKEN" if self.failures else "kept" if self.checked else "not exercised"
        head = f"{word:14}{self.name:18}{len(self.failures)} of {self.checked} failed. {self.note}".rstrip()
        return "\n".join([head] + ["    " + " ".join(map(str, evidence))[:600] for evidence in self.failures[:3]])
