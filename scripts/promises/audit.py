"""The rules of settlement are written only in `tidelab audit`. This asks for its verdicts, and adds two checks that need no rule."""
import gzip
import json
import math
import shutil
import subprocess
import tempfile
from collections import Counter, defaultdict
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from market import desk_feeds
from notes import Line
from record import REF_USED, Record, Verdict, may_stay_open, read_lines

# The audit's names for some of its verdicts, and those of PROMISES.md. Its other verdicts on safety go together as `audit`.
NAMES = {name: name for name in ("outcomes", "retries", "positions", "netting", "reasons", "waiting", "due", "steps", "both-sides")}
NAMES |= {"door": "admission", "refs": "refs-once", "expected": "only-delays"}


@contextmanager
def copy_of(record: Record) -> Iterator[str]:
    """The record's files, with doctor.py's changes."""
    with tempfile.TemporaryDirectory() as directory:
        for host in record.hosts:
            copy = shutil.copytree(host, Path(directory, "records", host.name))
            for name, change in record.changes.items():
                path = copy / f"{name}.jsonl.gz"
                if path.exists():
                    text = "".join(json.dumps(line) + "\n" for line in change(list(read_lines(path))))
                    path.write_bytes(gzip.compress(text.encode(), compresslevel=1))
        yield directory


def adopt(theirs: Line, name: str) -> Verdict:
    verdict = Verdict(name)
    verdict.checked, verdict.note = theirs["checked"], theirs.get("note", "")
    verdict.failures = [(example,) for example in theirs.get("counterexamples", [])]
    verdict.failures += [()] * (theirs["failed"] - len(verdict.failures))
    return verdict


def feeds(record: Record, tidelab: str | Path) -> list[Verdict]:
    """Its rules for locks and defaults."""
    lines = "".join(json.dumps(feed) + "\n" for feed in desk_feeds(record))
    result = subprocess.run([tidelab, "audit-feeds", "--json", "--genesis", record.hosts[0] / "genesis.json"], input=lines, capture_output=True, text=True)
    if not result.stdout:
        raise SystemExit(f"the audit of the feeds has failed: {result.stderr}")
    return [adopt(theirs, theirs["name"]) for theirs in json.loads(result.stdout)["verdicts"]]


def check(record: Record, tidelab: str | Path) -> list[Verdict]:
    with copy_of(record) as directory:
        result = subprocess.run([tidelab, "audit", "--json", "--workload", record.workload, directory], capture_output=True, text=True)
    if not result.stdout:
        raise SystemExit(f"the audit has failed: {result.stderr}")
    found = {theirs["name"]: theirs for theirs in json.loads(result.stdout)["verdicts"] if theirs["kind"] == "safety"}
    verdicts, rest = {ours: adopt(found.pop(name), ours) for name, ours in NAMES.items()}, Verdict("audit")
    for theirs in found.values():
        rest.expect(not theirs["failed"], theirs)
    expect_no_full_quota(record, verdicts["outcomes"])
    return [*verdicts.values(), rest]


def expect_no_full_quota(record: Record, verdict: Verdict) -> None:
    """No case's load fills a quota, which the audit can't know. Only a member that floods with trades does."""
    flooding_since = {str(member): fault["at_ms"] for fault in reversed(record.faults) if fault.get("waiting") for member in fault["members"]}
    for answer in (answer for answer in record.placed() if answer.reason == "too many open instructions"):
        row = record.rows[answer.row]
        verdict.expect(may_stay_open(row) and answer.block_ms >= min(flooding_since.get(member, math.inf) for member in (row.from_member, row.to_member)), answer)


def proven_positions(record: Record) -> list[Verdict]:
    """A statement that the probe had proven is what the receipts add up to."""
    verdict, endings = Verdict("proven-positions"), list(record.placed())
    known = {*record.endings, *(answer.row for answer in record.answers if answer.block_hash or answer.outcome == "rejected" or answer.reason == REF_USED)}
    if not all(index in known or record.is_still_open(index) for index in range(len(record.rows))):
        return [verdict]  # An unanswered row may have settled.
    # A row that had no ending when its member's feed was read may have had one in the next block.
    read_at = min((ending.height for ending in record.endings.values() if ending.outcome == "unknown"), default=math.inf)
    settled = sorted({(answer.height, answer.order): record.rows[answer.row] for answer in endings if answer.outcome == "settled"}.items(), reverse=True)
    held = defaultdict(Counter)
    for (member, account, asset), quantity in record.holdings().items():
        held[member][account, asset] = quantity
    for line in sorted((line for line in record.notes("GetStatement") if line["height"] <= read_at), key=lambda line: line["height"]):
        while settled and settled[-1][0][0] <= line["height"]:
            row = settled.pop()[1]
            moves = [(row.isin, int(row.quantity or 0))] * (row.kind != "PAY") + [(row.currency, int(row.amount or 0) * (1 if row.kind == "PAY" else -1))] * (row.kind != "FOP")
            for asset, quantity in moves:
                held[row.from_member][row.from_account, asset] -= quantity
                held[row.to_member][row.to_account, asset] += quantity
        ours = sorted([*position, quantity] for position, quantity in held[line["member"]].items() if quantity)
        verdict.expect(line["positions"] == ours, "member", line["member"], "at height", line["height"])
    return [verdict]
