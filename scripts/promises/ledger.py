"""Replays the answers in the chain's order under the rules of docs/ledger.md."""
import math
import re
from collections import deque
from functools import cache
from itertools import chain, groupby

from record import Verdict, waits

LARGEST_POSITION = 2**63 - 1
# For how long a waiting trade may stay covered without settling: ten seconds of a healthy chain.
RETRY_HEIGHTS = 10
REF_USED = "ref already used"
SHORT_STEPS = "awaiting securities", "awaiting cash"
REPLAYED = "outcomes", "retries", "positions", "netting", "waiting"


@cache
def is_isin(text):
    if not re.fullmatch(r"[A-Z]{2}[A-Z0-9]{9}[0-9]", text):
        return False
    digits = "".join(str(int(character, 36)) for character in text)[::-1]
    return sum(sum(divmod(int(digit) * (1 + place % 2), 10)) for place, digit in enumerate(digits)) % 10 == 0


def is_quantity(text):
    return text.isdecimal() and 0 < int(text) < 10**18


def is_valid(row):
    has_sound_cash = row.kind == "FOP" or re.fullmatch("[A-Z]{3}", row.currency) and is_quantity(row.amount)
    has_sound_bonds = row.kind == "PAY" or is_isin(row.isin) and is_quantity(row.quantity)
    return bool(has_sound_cash) and has_sound_bonds and 1 <= len(row.ref) <= 35


def terms(row):
    unused = {"FOP": dict(currency="", amount=""), "PAY": dict(isin="", quantity="")}
    return row._replace(at_ms=0, **unused.get(row.kind, {}))


def may_stay_open(row):
    return row.kind == "MATCHED" or row.due_ms or row.give_up_ms


def legs_of(row):
    """Each is a debit, a credit, a quantity, and the refusal if that is lacking."""
    giver, taker = (row.from_member, row.from_account), (row.to_member, row.to_account)
    if row.kind == "PAY":
        return [((*giver, row.currency), (*taker, row.currency), int(row.amount), "short of cash")]
    legs = [((*giver, row.isin), (*taker, row.isin), int(row.quantity), "short of securities")]
    if row.kind != "FOP":
        legs.append(((*taker, row.currency), (*giver, row.currency), int(row.amount), "short of cash"))
    return legs


def try_once(positions, legs):
    for debit, _, quantity, refusal in legs:
        if positions.get(debit, 0) < quantity:
            return refusal
    if any(debit != credit and positions.get(credit, 0) + quantity > LARGEST_POSITION for debit, credit, quantity, _ in legs):
        return "position would overflow"
    return "settled"


class Replay:
    def __init__(self, record):
        self.record, self.opening = record, record.holdings()
        self.ledger, self.first, self.used_refs = dict(self.opening), {}, set()
        # An instruction that stays open takes its ref when it enters, which is before its ending.
        self.open_refs = {
            (row.from_member, row.ref)
            for index, row in enumerate(record.rows)
            if may_stay_open(row) and (index not in record.first_answers or record.first_answers[index].reason != REF_USED)
        }
        # The height at which each position last grew, and at which each row was first found short.
        self.credited, self.short_since = {}, {}
        for step in record.steps:
            if step.step in SHORT_STEPS:
                self.short_since.setdefault(step.row, step.height)
        self.outcomes, self.retries, self.positions, self.netting, self.waiting = map(Verdict, REPLAYED)

    def run(self):
        statements = sorted(self.record.lines("statements"), key=lambda statement: statement["height"])
        answers = filter(self.is_first, sorted(self.record.receipted(), key=lambda answer: (answer.height, answer.order)))
        runs = deque(list(run) for _, run in groupby(answers, key=lambda answer: (answer.height, answer.netted)))
        for height, stated in chain(groupby(statements, key=lambda statement: statement["height"]), [(math.inf, [])]):
            while runs and runs[0][0].height <= height:
                self.execute(runs.popleft())
            compare(self.positions, stated, self.opening, self.ledger)
        return [self.outcomes, self.retries, self.positions, self.netting, self.waiting]

    def is_first(self, answer):
        first = self.first.setdefault(terms(self.record.rows[answer.row]), answer)
        if first is not answer:
            self.retries.expect(answer[3:] == first[3:], answer, "after", first)
        return first is answer

    def execute(self, answers):
        """Takes neighbours in one block, of which all are netted or none."""
        touched = set()
        for answer in answers:
            row = self.record.rows[answer.row]
            legs, given = legs_of(row), answer.reason or answer.outcome
            expected = self.expected(answer, row, legs)
            self.outcomes.expect(given == expected, answer, "should be", expected)
            if expected != REF_USED:
                self.used_refs.add((row.from_member, row.ref))
            for debit, credit, quantity, _ in legs if expected == "settled" else []:
                self.ledger[debit] = self.ledger.get(debit, 0) - quantity
                self.ledger[credit] = self.ledger.get(credit, 0) + quantity
                self.credited[credit] = answer.height
                touched.update((debit, credit))
        for position in touched if answers[0].netted else []:
            self.netting.expect(0 <= self.ledger[position] <= LARGEST_POSITION, position, "is", self.ledger[position], "after", answers[0])

    def expected(self, answer, row, legs):
        name = row.from_member, row.ref
        if name in self.used_refs or answer.reason == REF_USED and name in self.open_refs:
            return REF_USED
        if answer.netted and (row.due_ms or waits(row)):
            return "settled"
        outcome = try_once(self.ledger, legs)
        if waits(row) and answer.reason == "lapsed":
            since = max(self.short_since.get(answer.row, math.inf), *(self.credited.get(debit, 0) for debit, *_ in legs))
            self.waiting.expect(outcome != "settled" or answer.height <= since + RETRY_HEIGHTS, answer, "was covered from height", since)
            return "lapsed"
        return "lapsed" if waits(row) and outcome.startswith("short") else outcome


def due(record):
    verdict = Verdict("due")
    for answer in record.receipted():
        row = record.rows[answer.row]
        earliest = row.give_up_ms + 1 if answer.reason == "lapsed" else row.due_ms
        if earliest and answer.reason != REF_USED:
            verdict.expect(answer.block_ms >= earliest, answer, "was to wait until", earliest)
    return verdict


def steps(record):
    """A step fits its row's terms, and comes before the ending."""
    verdict = Verdict("steps")
    for step in record.steps:
        row, ending = record.rows[step.row], record.first_answers.get(step.row)
        is_due = not row.due_ms or step.block_ms >= row.due_ms
        fits = waits(row) and is_due if step.step in SHORT_STEPS else {"unmatched": row.kind == "MATCHED", "awaiting date": not is_due}.get(step.step)
        verdict.expect(fits and (not ending or (step.height, step.order) < (ending.height, ending.order)), step, "of", row, "with", ending)
    return verdict


def compare(verdict, statements, opening, ledger):
    changes = {}
    for (member, account, asset), quantity in ledger.items():
        if quantity != opening.get((member, account, asset), 0):
            changes.setdefault(member, {})[account, asset] = quantity
    for statement in statements:
        member, lines = str(statement.get("member", 0)), statement.get("changed") or []
        stated = {(str(line.get("account", 0)), line["asset"]): line.get("quantity", 0) for line in lines}
        differences = stated.items() ^ changes.get(member, {}).items()
        verdict.expect(not differences, "member", member, sorted(differences)[:4])


def check(record):
    admission = Verdict("admission")
    for answer in record.answers:
        admission.expect((answer.outcome != "rejected") == is_valid(record.rows[answer.row]), answer)
    is_known = (index in record.first_answers or record.is_still_open(index) for index in range(len(record.rows)))
    # An unanswered row may have settled, and then no later outcome can be judged.
    replayed = Replay(record).run() if not admission.failures and all(is_known) else map(Verdict, REPLAYED)
    return [admission, *replayed, due(record), steps(record)]
