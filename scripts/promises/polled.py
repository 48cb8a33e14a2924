"""Judges what nodes told canaries.py."""
import math
from bisect import bisect_left, bisect_right
from collections import defaultdict

import canaries
import clock
from notes import Line
from record import Record, Verdict, is_quorum, share

CALLS = "GetNetwork", "admin", "ListBlocks", "ListPositions", "GetStatus"
RESUME_MS, REPLACED_MS = 5000, 8000
# A stream and a call can overtake each other by this much.
OVERTAKING_MS = 50


def by_node(record: Record) -> dict[int, list[Line]]:
    polls = defaultdict(list)
    for line in record.honest_notes(*CALLS):
        polls[line["node"]].append(line)
    return polls


def heights(record: Record) -> list[Verdict]:
    rising, stages, final = Verdict("polled-heights"), Verdict("polled-stages"), record.final_blocks()
    streamed = defaultdict(list)
    for report in (report for report in record.reports if report.status == "final"):
        streamed[report.validator].append((report.at_ms, report.height))
    for node, polls in by_node(record).items():
        # The two processes of a relay each have a port, and one may be a moment ahead.
        highest = {"admin": 0, "api": 0}
        for line in (line for line in polls if "height" in line):
            port = "admin" if line["call"] == "admin" else "api"
            if port == "api" and (earlier := bisect_left(streamed[node], (line["asked_ms"] - OVERTAKING_MS, 0))):
                highest[port] = max(highest[port], streamed[node][earlier - 1][1])
            rising.expect(line["height"] >= highest[port], line, "after", highest[port])
            highest[port] = max(highest[port], line["height"])
            if "hash" in line:
                block = line["iteration"], line["hash"]
                stages.expect(line["stage"] == "STAGE_FINAL" and final.setdefault(line["height"], block) == block, line, "but", final.get(line["height"]))
            if above := line.get("attested"):
                iteration, block_hash = final.get(above["height"], (0, above["hash"]))
                may_be = block_hash == above["hash"] or iteration < above["iteration"]
                stages.expect(above["stage"] == "STAGE_ATTESTED" and above["height"] > line["height"] and may_be, line)
    return [rising, stages]


def outcomes(record: Record) -> list[Verdict]:
    reversal, count, blocks = Verdict("polled-outcomes"), Verdict("canaries-once"), record.final_blocks()
    endings: dict[str, tuple[int, str, str]] = {}
    for line in record.honest_notes("GetStatus"):
        for ref, (stage, height, outcome, block_hash, _) in line["said"].items():
            # A node that has skipped or pruned a block may call it final, and have no receipt.
            reversal.expect(bool(outcome) == bool(block_hash) and (stage == "STAGE_FINAL" or not outcome), ref, "in", line)
            if block_hash:
                agrees = endings.setdefault(ref, (height, outcome, block_hash)) == (height, outcome, block_hash)
                reversal.expect(agrees and blocks.get(height, (0, block_hash))[1].startswith(block_hash), ref, "was", endings[ref], "but", line)
    settled = sorted(height for height, outcome, _ in endings.values() if outcome == "settled")
    unheard = sorted(line["at_ms"] for line in record.notes("canary") if line["ref"] not in endings)
    for polls in by_node(record).values():
        reached = 0
        for line in (line for line in polls if line["call"] != "admin"):
            said = line.get("said", {})
            for ref, (stage, height, _, _, forgotten) in said.items():
                if ref in endings and forgotten < endings[ref][0] <= reached:
                    reversal.expect(stage == "STAGE_FINAL" and height in (0, endings[ref][0]), ref, "is", endings[ref], "but after height", reached, line)
            reached = max(reached, line.get("height", 0), *(height for stage, height, *_ in said.values() if stage == "STAGE_FINAL"))
            if line["call"] == "ListPositions" and ((least := bisect_right(settled, line["height"])) or line["held"]):
                is_once = least <= line["held"].get(canaries.TARGET, 0) <= least + bisect_right(unheard, line["at_ms"])
                count.expect(is_once and sum(line["held"].values()) == canaries.SUPPLY, line, "but the receipts are of", least)
    return [reversal, count]


def guards(record: Record) -> list[Verdict]:
    thefts, privacy = Verdict("no-theft"), Verdict("privacy")
    for line in record.honest_notes("theft"):
        thefts.expect(line["stage"] == "STAGE_REJECTED", line)
    for line in record.honest_notes("privacy"):
        privacy.expect(not line["leaked"], line)
    return [thefts, privacy]


def freshness(record: Record) -> list[Verdict]:
    """After a start a node gives no height below the network's at that time, and a ledger node none that is 10 s behind its validator's."""
    verdict, polls = Verdict("catches-up-first"), by_node(record)
    cuts = [(since, until) for since, until, _, network in clock.states(record) if network.cut_off]
    for fault in (fault for fault in record.faults if fault["action"] in clock.RESTARTS):
        known = record.height_at(fault["at_ms"] - 500)
        for validator in fault["validators"]:
            first = next((line for line in polls[validator] if line["asked_ms"] > fault["played_ms"] and "height" in line), None)
            if first and not any(since < first["at_ms"] and fault["at_ms"] - clock.LOST_DISK_RETURN_MS < until for since, until in cuts):
                verdict.expect(first["height"] >= known, first, "though height", known, "was final at its start")
    for lines in polls.values():
        own = [(line["at_ms"], line["height"]) for line in lines if line["call"] == "admin" and "height" in line]
        for line in (line for line in lines if line["call"] == "ListPositions"):
            if earlier := bisect_left(own, (line["asked_ms"] - clock.PROMISE_MS, 0)):
                verdict.expect(line["height"] + 1 >= own[earlier - 1][1], line, "though its validator had", own[earlier - 1])
    return [verdict]


def resumption(record: Record) -> list[Verdict]:
    """A receipt comes within 5 s of a quorum saying that it is back from a stall."""
    verdict, polls = Verdict("resumes"), by_node(record)
    receipts = sorted(answer.answered_ms for answer in record.fresh()) + [math.inf]
    states = [(since, until, network.term, network.working(), is_quorum(network.could_sign_together())) for since, until, _, network in clock.states(record)]
    for over_ms in (after[0] for before, after in zip(states, states[1:]) if after[-1] and not before[-1]):
        backs = {
            node: next((line["at_ms"] for line in lines if line["call"] == "GetNetwork" and line["asked_ms"] >= over_ms and line["is_back"]), math.inf)
            for node, lines in polls.items()
        }
        for time in sorted(time for time in backs.values() if time + RESUME_MS < record.rows[-1].at_ms):
            back = {node for node in backs if backs[node] <= time}
            if all(is_quorum(share(term, working & back)) for since, until, term, working, _ in states if since < time + RESUME_MS and over_ms < until):
                first = receipts[bisect_right(receipts, over_ms)]
                verdict.expect(first <= time + RESUME_MS, "a quorum was back at", time, "and the next receipt came at", first)
                break
    return [verdict]


def returns(record: Record) -> list[Verdict]:
    stampede, hung, damage, polls = Verdict("stampede"), Verdict("hung-replaced"), Verdict("damage-mended"), by_node(record)
    together = defaultdict(list)
    for fault in (fault for fault in record.faults if fault["action"] in clock.RESTARTS):
        together[fault["at_ms"]] += fault["validators"]
    for start, validators in together.items():
        if len(validators) >= 0.35 * len(record.stake):
            end, height = start + clock.LOST_DISK_RETURN_MS, record.height_at(start)
            for validator in clock.left_alone(record, start, end) & set(validators):
                stampede.expect(any(start < line["at_ms"] <= end and line.get("height", 0) > height for line in polls[validator]), validator, "returned at", start)
    for verdict, action, patience in (hung, "stop_ledger", REPLACED_MS), (damage, "rot", clock.LOST_DISK_RETURN_MS):
        hits = [(validator, fault["at_ms"]) for fault in record.faults if fault["action"] == action for validator in fault["validators"]]
        for validator, start in hits:
            if not any(other == validator and start < again < start + patience for other, again in hits):
                back = next((line["at_ms"] for line in polls[validator] if line["call"] == "ListPositions" and line["asked_ms"] > start + 500), math.inf)
                verdict.expect(back <= start + patience, "validator", validator, "was hit at", start, "and served desks at", back)
    return [stampede, hung, damage]


CHECKS = heights, outcomes, guards, freshness, resumption, returns
