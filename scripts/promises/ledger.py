"""Replays the answers in the chain's order under the rules of docs/ledger.md."""
import math
import re
from collections import deque
from functools import cache
from itertools import chain, groupby

from record import Verdict

LARGEST_POSITION = 2**63 - 1


@cache
def is_isin(text):
    if not re.fullmatch(r"[A-Z]{2}[A-Z0-9]{9}[0-9]", text):
        return False
    digits = "".join(str(int(character, 36)) for character in text)[::-1]
    return sum(sum(divmod(int(digit) * (1 + place % 2), 10)) for place, digit in enumerate(digits)) % 10 == 0


def is_quantity(text):
    return text.isdecimal() and 0 < int(text) < 10**18


def is_valid(row):
    has_sound_cash = row.kind == "FOP" or row.kind == "DVP" and re.fullmatch("[A-Z]{3}", row.currency) and is_quantity(row.amount)
    return bool(has_sound_cash) and 1 <= len(row.ref) <= 35 and is_isin(row.isin) and is_quantity(row.quantity)


def terms(row):
    return row[1:] if row.kind == "DVP" else row[1:-2]


def settle(positions, row):
    seller, buyer = (row.from_member, row.from_account), (row.to_member, row.to_account)
    legs = [((*seller, row.isin), (*buyer, row.isin), int(row.quantity), "short of securities")]
    if row.kind == "DVP":
        legs.append(((*buyer, row.currency), (*seller, row.currency), int(row.amount), "short of cash"))
    for debit, _, quantity, refusal in legs:
        if positions.get(debit, 0) < quantity:
            return refusal
    if seller != buyer and any(positions.get(credit, 0) + quantity > LARGEST_POSITION for _, credit, quantity, _ in legs):
        return "position would overflow"
    for debit, credit, quantity, _ in legs:
        positions[debit] -= quantity
        positions[credit] = positions.get(credit, 0) + quantity
    return "settled"


def replay(record, opening):
    outcomes, retries, positions = Verdict("outcomes"), Verdict("retries"), Verdict("positions")
    ledger, first, used_refs = dict(opening), {}, set()
    statements = sorted(record.lines("statements"), key=lambda statement: statement["height"])
    answers = deque(sorted(record.receipted(), key=lambda answer: (answer.height, answer.order)))
    for height, stated in chain(groupby(statements, key=lambda statement: statement["height"]), [(math.inf, [])]):
        while answers and answers[0].height <= height:
            answer = answers.popleft()
            row = record.rows[answer.row]
            if terms(row) in first:
                retries.expect(answer[3:] == first[terms(row)][3:], answer, "after", first[terms(row)])
                continue
            first[terms(row)] = answer
            expected = "ref already used" if (row.from_member, row.ref) in used_refs else settle(ledger, row)
            used_refs.add((row.from_member, row.ref))
            outcomes.expect((answer.reason or answer.outcome) == expected, answer, "should be", expected)
        compare(positions, stated, opening, ledger)
    return [outcomes, retries, positions]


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
    if admission.failures or len(record.first_answers) < len(record.rows):
        # An unanswered row may have settled, and then no later outcome can be judged.
        return [admission, Verdict("outcomes"), Verdict("retries"), Verdict("positions")]
    return [admission, *replay(record, record.holdings())]
