"""The promises about time: when the ledger must answer, and when it must not."""
import math
import re
from bisect import bisect_left

import clock
from record import Verdict, is_quorum, waits_until

# How a ledger node may end in the 40 s after a fault that is meant to end it.
EXCUSES, EXCUSED_MS = {"stop_ledger": "hangs", "starve": "hangs", "kill_ledger": "killed", "fill_ledger_disk": r"file too large|exit status 1\b"}, 40_000
PANIC = re.compile(r"panic: |fatal error: |exit status 2\b")


def debts(record):
    """Yield each row with a time from which it is owed a receipt, and when that came.

    One that is told to wait is owed a first receipt at once, and its ending when the wait is over."""
    for index, row in enumerate(record.rows):
        answer, until = record.first_answers.get(index), waits_until(row)
        ended = answer.answered_ms if answer else math.inf
        if until > row.at_ms:
            yield index, row.at_ms, min(ended, record.entered.get(index, math.inf))
        if until == row.at_ms or until <= min(ended, record.last_ending):
            yield index, until, ended


def ten_seconds(record):
    verdict, deadlines, waits = Verdict("ten-seconds"), clock.Deadlines(record), []
    for index, due, answered in debts(record):
        owed = deadlines.of(due, is_dated=bool(record.rows[index].due_ms or record.rows[index].give_up_ms))
        if owed:
            verdict.expect(answered < owed[1], "row", index, "due", due, "owed by", owed[1], "answered", answered)
            waits.append((answered - owed[0], due))
    if waits:
        waits.sort()
        p99, (worst, due) = waits[math.ceil(len(waits) * 0.99) - 1][0], waits[-1]
        verdict.note = f"p99 {p99 / 1000:.2f} s, worst {worst / 1000:.2f} s (due at {due / 1000:.1f} s)"
    return verdict


def answered(record):
    verdict = Verdict("answered")
    for index, row in enumerate(record.rows):
        verdict.expect(index in record.first_answers or record.is_still_open(index), "row", index, "due", row.at_ms)
    return verdict


def keeps_confirming(record):
    """With any quorum, even one under 70%, no 10 s pass without a receipt."""
    verdict = Verdict("keeps-confirming")
    times = sorted(receipt.answered_ms for receipt in [*record.fresh(), *record.steps]) + [math.inf]
    for since, until in clock.connected_stretches(record, is_quorum):
        for start in range(int(max(since, 0)), int(min(until, record.rows[-1].at_ms)) - clock.PROMISE_MS, 1000):
            verdict.expect(times[bisect_left(times, start)] <= start + clock.PROMISE_MS, "no receipt for 10 s from", start)
    return verdict


def stalls_safely(record):
    """What is sent while no quorum could sign gets no receipt until one can."""
    verdict = Verdict("stalls-safely")
    for _, until, played, network in clock.states(record):
        if not is_quorum(network.could_sign_together()):
            for answer in record.fresh():
                if played < answer.sent_ms < until:
                    verdict.expect(answer.answered_ms >= until, answer, "in a stall from", played, "to", until)
    return verdict


def first_votes(record):
    """A restarted validator votes within the time after which it counts, if it is left alone with a quorum."""
    verdict, worst = Verdict("votes-in-time"), {}
    votes = {}
    for event in record.events:
        if event["kind"] == "voted":
            votes.setdefault(event["validators"][0], []).append(event["at_ms"])
    stretches = clock.connected_stretches(record, is_quorum)
    absences = [(since, until, set(record.stake) - network.working()) for since, until, _, network in clock.states(record)]
    for fault in (fault for fault in record.faults if fault["action"] in clock.RESTARTS):
        start, is_lost = fault["at_ms"], fault["action"] in clock.LOST_DISK
        for validator in fault["validators"]:
            kind = "leaf" if validator not in record.term_at(start).relays else "relay, lost disk" if is_lost else "relay"
            end = start + (clock.LOST_DISK_RETURN_MS if kind == "relay, lost disk" else clock.RETURN_MS)
            terms = [record.term_at(start), *(term for term in record.terms if start < term.at_ms <= end)]
            has_stake = all(any(table[validator] for table in term.tables) for term in terms)
            has_quorum = any(since <= start and end <= until for since, until in stretches)
            is_disturbed = any(since < end and start < until and validator in away for since, until, away in absences)
            if has_stake and has_quorum and not is_disturbed and end <= record.reports[-1].at_ms:
                voted = min((time for time in votes.get(validator, []) if time >= start), default=math.inf)
                verdict.expect(voted <= end, kind, validator, fault["action"], "at", start, "voted at", voted)
                worst[kind] = max(worst.get(kind, 0), voted - start)
    verdict.note = "; ".join(f"{kind} {wait / 1000:.1f} s" for kind, wait in sorted(worst.items()))
    return verdict


def is_excused(record, crash):
    if PANIC.search(crash.get("reason", "")):
        return False
    for failure in record.notes("machines-failed"):
        if crash["validators"][0] in failure["validators"] and -100 <= crash["at_ms"] - failure["at_ms"] < failure["for_ms"] and f'("{failure["setting"]}:' in crash["reason"]:
            return True
    causes = (fault for fault in record.faults if fault["action"] in EXCUSES and crash["validators"][0] in fault["validators"])
    return any(-100 <= crash["at_ms"] - fault["at_ms"] < EXCUSED_MS and re.search(EXCUSES[fault["action"]], crash["reason"].split("; its log ends")[0]) for fault in causes)


def conduct(record):
    crashes, evidence = Verdict("no-crash"), Verdict("evidence")
    named = {"crashed": set(), "accused": {validator for line in record.notes("accused") for validator in line["validators"]}}
    for event in (event for event in record.events if event["kind"] != "crashed" or not is_excused(record, event)):
        named.get(event["kind"], set()).update(event.get("validators", []))
    for validator in (set(record.stake) | named["crashed"]) - record.liars:
        crashes.expect(validator not in named["crashed"], "validator", validator)
        evidence.expect(validator not in named["accused"], "validator", validator)
    return crashes, evidence


def check(record):
    timely = [ten_seconds, answered, keeps_confirming, stalls_safely, first_votes]
    return [promise(record) for promise in timely] + list(conduct(record))
