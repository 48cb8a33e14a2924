"""Judges the desks' stories, and holds the members' statements against the books that the stories kept and against the feeds."""
import math
import re
from collections import Counter
from collections.abc import Iterable, Iterator
from typing import NamedTuple

import clock
from afterwards import desk_receipts
from notes import Line, ms_of
from office import DESKS, MEMBERS
from record import Record, Verdict

TOPICS = "commands", "send-again", "void", "dates", "holds", "parts", "priority", "cancellation", "record-times", "repayments", "large-payout"
TOPICS += "messages", "verified", "revocation", "offices", "notices", "retraction", "conviction", "users"
TOPICS += "marks", "dispatches", "links", "repos", "pledges", "claims", "register", "modify", "shared-cash", "withdrawals", "sweeps", "proven-totals", "bucket"
TOPICS += "colleagues", "lasting-debts", "drafts", "set-cutoffs", "standbys", "locks", "defaults"
TRADES = "FOP", "DVP", "PAY", "DELIVER", "RECEIVE", "DELIVER_FREE", "RECEIVE_FREE", "PLEDGE", "END_PLEDGE", "CLAIM", "SWEEP", "ASK_WITHDRAWAL", "TAKE_OVER"
VAULT = "~pledge~lock"
Positions = dict[tuple[str, str], int]


class Movement(NamedTuple):
    time_ms: int
    kind: str
    account: str
    asset: str
    quantity: int


def time_of(outcome: Line) -> int:
    return ms_of(outcome["as_of"]) if "as_of" in outcome else outcome["block_ms"]


def legs(outcome: Line) -> list[tuple[str, str, int]]:
    """Each is a side, the field that names an asset, and what that side gains. Each side of a matched trade books its own instruction."""
    kind, has_progress = outcome["kind"], any(name.startswith(("moved_", "total_")) for name in outcome)
    quantity, amount = (int(outcome.get(f"moved_{name}" if has_progress or outcome.get("outcome") != "settled" else name, 0)) for name in ("quantity", "amount"))
    if outcome.get("leg") == "closing":
        quantity, amount = -quantity, -amount
    seller, buyer = [("from", "isin", -quantity), ("from", "currency", amount)], [("to", "isin", quantity), ("to", "currency", -amount)]
    if kind == "DELIVER_FREE" and "agent" in outcome:
        locked = int(outcome["quantity"]) * {"locked": 1, "returned to the seller": -1}.get(outcome.get("step") or outcome["outcome"], 0)
        return [("from", "isin", -locked), ("vault", "isin", locked - quantity)]
    if kind in ("PLEDGE", "END_PLEDGE", "TAKE_OVER") and "isin" not in outcome:
        kind = "PAY"
    if kind in ("COUPON", "REPAY"):
        return [("from", "currency", -amount if "step" in outcome else amount)]
    if kind in ("PAY", "FUND", "INTEREST", "PRINCIPAL", "WITHDRAW", "ASK_WITHDRAWAL", "SWEEP", "CLAIM"):
        return [("from", "currency", -amount), ("to", "currency", amount), ("to", "isin", -quantity * (kind == "PRINCIPAL"))]
    return {"DELIVER": seller, "DELIVER_FREE": seller, "RECEIVE": buyer, "RECEIVE_FREE": buyer, "TOTAL": []}.get(kind, seller + buyer)


def movements(feed: Line) -> Iterator[Movement]:
    for outcome in feed["outcomes"]:
        if "agent" in outcome:
            outcome = outcome | {"vault_member": outcome["from_member"], "vault_account": outcome["from_account"] + VAULT}
        for side, asset, quantity in legs(outcome):
            if quantity and outcome.get(f"{side}_member") == str(feed["member"]):
                account = asset == "currency" and outcome.get(f"{side}_cash_account") or outcome[f"{side}_account"]
                yield Movement(time_of(outcome), outcome["kind"], account, outcome[asset], quantity)


def total(lines: Iterable[Line]) -> Positions:
    sums = Counter()
    for line in lines:
        sums[line["account"], line["asset"]] += int(line["quantity"])
    return {position: quantity for position, quantity in sums.items() if quantity}


def held_before(moved: list[Movement], time_ms: float) -> Positions:
    return total(movement._asdict() for movement in moved if movement.time_ms < time_ms)


def whole_feeds(record: Record) -> dict[int, Line]:
    return {feed["member"]: feed for feed in record.notes("feed") if feed["complete_height"]}


def kept(notes: list[Line], member: int) -> Positions:
    """The member's positions by the stories' own books."""
    entries = ((*line[side].partition("/")[::2], line["asset"], sign * line["quantity"]) for line in notes if line["call"] == "book" for side, sign in (("source", -1), ("target", 1)))
    return total({"account": account, "asset": asset, "quantity": quantity} for owner, account, asset, quantity in entries if owner == str(member))


def compare(verdict: Verdict, line: Line) -> None:
    verdict.expect(line["got"] == line["expected"], line["what"], "should be", line["expected"], "but is", line["got"])


def stories(record: Record) -> list[Verdict]:
    verdicts, ended = {topic: Verdict(topic) for topic in TOPICS}, Verdict("stories-end")
    for line in record.notes("expect"):
        compare(verdicts[line["promise"]], line)
    endings = {}
    for receipt in (receipt for receipt in desk_receipts(record) if receipt["status"] == "final"):
        ending = receipt["kind"], receipt["outcome"], receipt["height"]
        verdicts["send-again"].expect(endings.setdefault((receipt["sender"], receipt["ref"]), ending) == ending, receipt["ref"], "has a second ending", ending)
    for line in record.notes("command"):
        verdicts["commands"].expect("goroutine" not in line["errors"], line["words"], line["errors"])
    for line in {line["number"]: line for line in record.notes("story")}.values():
        last = [] if line["is_over"] else [command for command in record.notes("command") if f"S{line['number']}-" in command["words"] and command["status"] >= 0][-1:]
        ended.expect(line["is_over"], "story", line["number"], line["name"], *(f"ends with {command['words']}: {command['errors']!r}" for command in last))
    return [*verdicts.values(), ended]


def waits(record: Record) -> list[Verdict]:
    """A command that sends one instruction is owed its receipt like any row."""
    verdict, deadlines = Verdict("commands-in-time"), clock.Deadlines(record)
    for line in (line for line in record.notes("command") if re.search("--ref|--submit", line["words"]) and line["desk"] in MEMBERS):
        owed = deadlines.of(line["asked_ms"])
        if owed and owed[1] < record.reports[-1].at_ms:
            verdict.expect(line["at_ms"] < owed[1], line["words"], "was owed by", owed[1], "and ended at", line["at_ms"], line["errors"])
    return [verdict]


def closing(record: Record) -> list[Verdict]:
    """A story that never ended leaves its own accounts in doubt, and those that stock them."""
    verdict, feeds, closings = Verdict("books"), whole_feeds(record), {line["member"]: line for line in record.notes("closing")}
    doubtful = {str(number) for number, line in {line["number"]: line for line in record.notes("story")}.items() if not line["is_over"]}
    doubtful |= {"0", "WITHDRAWALS"} if doubtful else set()
    for member in sorted({*MEMBERS, *(member for member in feeds if member in DESKS)}) if record.notes("finished") else ():
        verdict.expect(member in closings and member in feeds, "member", member, "got no statements, or no feed")
        if member in closings and member in feeds:
            ours = kept(record.polls, member)
            statement = closings[member]["statement"]
            sources = {"closing": total(statement["closing"]), "movements": total(statement["opening"] + statement["movements"])}
            sources |= {"export": total(line for line in closings[member]["exported"] if line["entry"] == "movement"), "feed": held_before(list(movements(feeds[member])), math.inf)}
            for name, theirs in sources.items():
                differences = sorted(entry for entry in ours.items() ^ theirs.items() if re.split("[-~]", entry[0][0])[0] not in doubtful)
                verdict.expect(not differences, "our books and the", name, "of member", member, "differ in", differences[:4])
    return [verdict]


def past_days(record: Record) -> list[Verdict]:
    verdict, feeds = Verdict("past-statements"), whole_feeds(record)
    for line in (line for line in record.notes("past-day") if line["member"] in feeds):
        feed, statement, since, until = feeds[line["member"]], line["statement"], line["since"], line["until"]
        moved, member = list(movements(feed)), str(line["member"])
        newest = {outcome["ref"]: outcome for outcome in feed["outcomes"] if outcome["sender"] == member and "to_account" in outcome and "from_account" in outcome and time_of(outcome) < until}
        failed = {ref for ref, outcome in newest.items() if outcome.get("outcome", "settled") != "settled" and time_of(outcome) >= since}
        comparisons = {
            "opening": (held_before(moved, since), total(statement["opening"])),
            "closing": (held_before(moved, until), total(statement["closing"])),
            "movements": (
                Counter(movement[2:] for movement in moved if since <= movement.time_ms < until),
                Counter((entry["account"], entry["asset"], int(entry["quantity"])) for entry in statement["movements"]),
            ),
        }
        for name, refs in ("waiting", {ref for ref, outcome in newest.items() if "step" in outcome}), ("failed", failed):
            listed = (entry["ref"] for entry in statement[name] if entry["sender"] == member and entry["kind"] in TRADES)
            comparisons[name] = dict.fromkeys(refs, 1), dict.fromkeys(listed, 1)
        for name, (true, stated) in comparisons.items():
            verdict.expect(true == stated, name, "of member", member, "for", statement["period"], "differs from the feed in", sorted(true.items() ^ stated.items())[:4])
    return [verdict]


CHECKS = stories, waits, closing, past_days
