"""Replays the answers in the chain's order under the rules of docs/specification/ledger.md."""
import math
import re
from bisect import bisect_left
from collections import defaultdict, deque
from functools import cache
from itertools import groupby

from afterwards import chain
from days import Calendar
from record import REF_USED, Verdict, as_of, may_stay_open, read_csv, waits

LARGEST_POSITION = 2**63 - 1
# For how long a waiting trade may stay covered without settling: ten seconds of a healthy chain.
RETRY_HEIGHTS = 10
# Trades fall due only in a cycle, and a closing block runs none if the last was less than this ago by the blocks' time.
CYCLE_GAP_MS = 1000
KINDS = "FOP", "DVP", "PAY", "MATCHED"
SHORT_STEPS = {"awaiting securities": "short of securities", "awaiting cash": "short of cash"}
REPLAYED = "outcomes", "retries", "refs-once", "positions", "netting", "reasons", "waiting", "proven-positions"


@cache
def is_isin(text):
    if not re.fullmatch(r"[A-Z]{2}[A-Z0-9]{9}[0-9]", text):
        return False
    digits = "".join(str(int(character, 36)) for character in text)[::-1]
    return sum(sum(divmod(int(digit) * (1 + index % 2), 10)) for index, digit in enumerate(digits)) % 10 == 0


def is_quantity(text):
    return text.isdecimal() and 0 < int(text) < 10**18


def is_valid(row):
    has_sound_cash = row.kind == "FOP" or re.fullmatch("[A-Z]{3}", row.currency) and is_quantity(row.amount)
    has_sound_bonds = row.kind == "PAY" or is_isin(row.isin) and is_quantity(row.quantity)
    return row.kind in KINDS and bool(has_sound_cash) and has_sound_bonds and 1 <= len(row.ref) <= 35


def terms(row):
    unused = {"FOP": dict(currency="", amount=""), "PAY": dict(isin="", quantity="")}
    return row._replace(at_ms=0, **unused.get(row.kind, {}))


def place(receipt):
    return receipt.height, receipt.order


def by_height(lines, height_of):
    groups = defaultdict(list)
    for line in lines:
        groups[height_of(line)].append(line)
    return groups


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


class Queue:
    """The rows that are due and wait. None may stay covered for long without an ending."""

    def __init__(self, record, verdict):
        self.record, self.verdict, self.longest = record, verdict, 0
        self.times = {receipt.height: receipt.block_ms for receipt in [*record.answers, *record.steps] if receipt.block_ms}
        heights = sorted(self.times)
        self.joining, self.lacking, self.covered_since = defaultdict(set), defaultdict(set), {}
        # Rows that have fallen due since the last cycle, and the heights at which a first cycle left a row short.
        self.untried, self.found_short, self.last_cycle_ms = set(), {}, -math.inf
        for step in record.steps:
            row = record.rows[step.row]
            first_due = bisect_left(heights, row.due_ms, key=self.times.get)
            if waits(row) and step.step != "unmatched" and first_due < len(heights):
                self.joining[max(step.height, heights[first_due])].add(step.row)

    def note_first_tries(self, height, ledger, ended):
        """A desk that changes relays hears only a trade's newest step, so the record can lack the one that shows its first try."""
        self.untried |= self.joining[height]
        if height % 2:
            return
        # A pair of blocks without receipts hides its time, and so which blocks ran cycles. So a row that any closing block finds covered has no excuse.
        rows = self.record.rows
        self.untried = {index for index in self.untried if terms(rows[index]) not in ended and try_once(ledger, legs_of(rows[index])) != "settled"}
        block_ms = self.times.get(height, self.times.get(height - 1))
        if block_ms is not None and block_ms >= self.last_cycle_ms + CYCLE_GAP_MS:
            for index in self.untried:
                self.found_short.setdefault(index, height)
            self.untried, self.last_cycle_ms = set(), block_ms

    def after_block(self, height, ledger, touched, ended):
        self.note_first_tries(height, ledger, ended)
        candidates = set().union(*(self.lacking.get(position, ()) for position in touched), self.joining[height], self.covered_since)
        for index in candidates:
            row = self.record.rows[index]
            legs, is_over = legs_of(row), terms(row) in ended or self.times.get(height, 0) > row.give_up_ms
            for debit, *_ in legs:
                (self.lacking[debit].discard if is_over else self.lacking[debit].add)(index)
            since = self.covered_since.pop(index, height)
            if not is_over and try_once(ledger, legs) == "settled":
                self.covered_since[index], self.longest = since, max(self.longest, height + 1 - since)
            self.verdict.expect(height - since <= RETRY_HEIGHTS, "row", index, "was covered from height", since, "to", height)
        self.verdict.note = f"none stayed covered for over {self.longest} heights"


class Replay:
    def __init__(self, record):
        self.record, self.opening = record, record.holdings()
        self.ledger, self.first, self.ended, self.touched = dict(self.opening), {}, set(), set()
        # Whose terms hold each ref. An instruction that stays open takes its ref when it enters, which is before its ending.
        self.refs = {}
        self.steps = deque(sorted(record.steps, key=place))
        # The height at which each position last grew, and at which each row was first found short.
        self.credited, self.short_since = {}, {}
        # The least that each position which this block has changed has held in it.
        self.least = {}
        self.verdicts = list(map(Verdict, REPLAYED))
        self.outcomes, self.retries, self.once, self.positions, self.netting, self.reasons, self.waiting, self.proven = self.verdicts
        self.queue, calendar = Queue(record, self.waiting), Calendar(record.genesis)
        self.after_cut_off = {height for height, block in chain(record).items() if block.time_ms >= calendar.cut_off(block.time_ms)}
        self.flooding_since = {str(member): fault["at_ms"] for fault in reversed(record.faults) if fault.get("waiting") for member in fault["members"]}

    def run(self):
        statements = by_height(self.record.lines("statements"), lambda statement: statement["height"])
        proven = by_height(self.record.notes("GetStatement"), lambda line: line["height"])
        endings = sorted((answer for answer in self.record.placed() if answer.reason != REF_USED), key=place)
        blocks = by_height(filter(self.is_first, endings), lambda answer: answer.height)
        # A row that had no ending when its member's feed was read may have had one in the next block.
        known = min((ending.height for ending in self.record.endings.values() if ending.outcome == "unknown"), default=math.inf)
        self.outcomes.note = f"only up to height {known}, since some rows had no ending by then" if known < max(blocks, default=0) else ""
        for height in sorted(height for height in {*range(self.record.highest_final + 1), *blocks, *statements} if height <= known):
            for _, answers in groupby(blocks[height], key=lambda answer: answer.netted):
                self.execute(list(answers))
            self.take_steps((height, math.inf))
            self.queue.after_block(height, self.ledger, self.touched, self.ended)
            self.touched.clear()
            self.least.clear()
            if statements[height]:
                compare(self.positions, statements[height], self.opening, self.ledger)
            for line in proven[height]:
                held = sorted([*position[1:], quantity] for position, quantity in self.ledger.items() if position[0] == line["member"] and quantity)
                self.proven.expect(line["positions"] == held, "member", line["member"], "at height", height)
        for answer in self.record.receipted():
            if answer.reason == REF_USED:
                self.judge_reuse(answer)
            elif not answer.block_hash:
                first = self.first.get(terms(self.record.rows[answer.row]))
                self.retries.expect(first and answer[3:6] == first[3:6], answer, "by history, after", first)
        return self.verdicts

    def judge_reuse(self, answer):
        """Other terms under a used ref get no outcome, but a receipt of the first use."""
        row = self.record.rows[answer.row]
        holder = self.refs.get((row.from_member, row.ref), terms(row))
        ended = self.first[holder].height if holder in self.first else math.inf
        is_of_holder = answer.height <= ended if may_stay_open(holder) or holder in self.first and self.first[holder].clock_ms else answer.height == ended
        self.once.expect(holder != terms(row) and is_of_holder, answer, "but the ref's first use is", holder)

    def use_ref(self, receipt):
        row = self.record.rows[receipt.row]
        holder = self.refs.setdefault((row.from_member, row.ref), terms(row))
        self.once.expect(holder == terms(row), receipt, "but its ref was used by", holder)

    def is_first(self, answer):
        first = self.first.setdefault(terms(self.record.rows[answer.row]), answer)
        if first is not answer:
            self.retries.expect(answer[3:] == first[3:], answer, "after", first)
        return first is answer

    def take_steps(self, until):
        """A step that says what a row lacks must be true at its place in the block."""
        while self.steps and place(self.steps[0]) < until:
            step = self.steps.popleft()
            row = self.record.rows[step.row]
            self.use_ref(step)
            if step.step in SHORT_STEPS:
                self.short_since.setdefault(step.row, step.height)
                self.reasons.expect(try_once(self.ledger, legs_of(row)) == SHORT_STEPS[step.step], step, "of", row)

    def execute(self, answers):
        """Takes neighbours in one block, of which all are netted or none."""
        touched = set()
        for answer in answers:
            self.take_steps(place(answer))
            self.use_ref(answer)
            row = self.record.rows[answer.row]
            legs, given = legs_of(row), answer.reason or answer.outcome
            expected = self.expected(answer, row, legs)
            self.outcomes.expect(given == expected, answer, "should be", expected)
            self.ended.add(terms(row))
            for debit, credit, quantity, _ in legs if expected == "settled" else []:
                self.ledger[debit] = self.ledger.get(debit, 0) - quantity
                for position in debit, credit:
                    self.least[position] = min(self.ledger.get(position, 0), self.least.get(position, math.inf))
                self.ledger[credit] = self.ledger.get(credit, 0) + quantity
                self.credited[credit] = answer.height
                touched.update((debit, credit))
        for position in touched if answers[0].netted else []:
            self.netting.expect(0 <= self.ledger[position] <= LARGEST_POSITION, position, "is", self.ledger[position], "after", answers[0])
        self.touched |= touched

    def expected(self, answer, row, legs):
        # A client lets an instruction expire at its give-up time. Only a sampled receipt shows the expiry.
        if waits(row) and answer.block_ms > row.give_up_ms and answer.row not in self.record.entered and not answer.clock_ms:
            return "lapsed" if answer.reason == "lapsed" else "expired"
        if row.kind != "FOP" and answer.height in self.after_cut_off:
            return "missed the cut-off"
        # A member that floods with trades fills its own quota, at a time that the record doesn't have.
        if answer.reason == "too many open instructions" and may_stay_open(row):
            if answer.block_ms >= min(self.flooding_since.get(member, math.inf) for member in (row.from_member, row.to_member)):
                return answer.reason
        if answer.netted and (row.due_ms or waits(row)):
            return "settled"
        outcome = try_once(self.ledger, legs)
        if waits(row) and answer.reason == "lapsed":
            # After a stall its first try can be a last call in this very block, whose step a desk need not hear.
            was_short = any(self.least.get(debit, math.inf) < quantity for debit, _, quantity, _ in legs)
            first_try = self.short_since.get(answer.row, self.queue.found_short.get(answer.row, answer.height if was_short else math.inf))
            since = max(first_try, *(self.credited.get(debit, 0) for debit, *_ in legs))
            self.waiting.expect(outcome != "settled" or answer.height <= since + RETRY_HEIGHTS, answer, "was covered from height", since)
            # A trade always gets its first try, unless it gave up before its other side came.
            was_tried = first_try < math.inf or row.kind == "MATCHED"
            return "lapsed" if was_tried or outcome != "settled" else outcome
        return "lapsed" if waits(row) and outcome.startswith("short") else outcome


def due(record):
    """By the settlement clock, which is never ahead of its block."""
    verdict = Verdict("due")
    for answer in record.receipted():
        row = record.rows[answer.row]
        earliest = row.give_up_ms + 1 if answer.reason == "lapsed" else row.due_ms
        if earliest and answer.reason != REF_USED:
            verdict.expect(earliest <= as_of(answer) <= answer.block_ms, answer, "was to wait until", earliest)
        if waits(row) and answer.outcome == "settled":
            verdict.expect(as_of(answer) <= row.give_up_ms, answer, "was to give up at", row.give_up_ms)
    return verdict


def certain(record):
    """A backlog only delays: each row ends as the workload has made certain, unless a dated one in its bond entered after it was due."""
    verdict, expected = Verdict("only-delays"), [row.get("expected") for row in read_csv(record.workload / "transfers.csv")]
    in_time = {step.row for step in record.steps if step.step == "awaiting date"}
    spoilt = {row.isin for index, row in enumerate(record.rows) if expected[index] and row.due_ms and index not in in_time}
    for answer in record.receipted():
        if expected[answer.row] and record.rows[answer.row].isin not in spoilt:
            verdict.expect((answer.reason or answer.outcome) == expected[answer.row], answer, "should be", expected[answer.row])
    if verdict.checked:
        verdict.note = f"the clock was up to {max(answer.block_ms - as_of(answer) for answer in record.receipted()) / 1000:.1f} s behind; {len(spoilt)} bonds left out"
    return verdict


def both_sides(record):
    """A matched trade settles for both sides in one block, or for neither."""
    verdict = Verdict("both-sides")
    for buyer in record.buyers:
        seller = record.first_answers.get(buyer.row)
        if seller and "settled" in (buyer.outcome, seller.outcome):
            verdict.expect((buyer.outcome, buyer.height) == (seller.outcome, seller.height), "the buyer got", buyer, "and the seller", seller)
    return verdict


def steps(record):
    """A step fits its row's terms, and comes before the ending."""
    verdict = Verdict("steps")
    for step in record.steps:
        row, ending = record.rows[step.row], record.first_answers.get(step.row)
        is_due = not row.due_ms or as_of(step) >= row.due_ms
        # While the clock is behind, a dated trade that is short is left to it, even one that doesn't wait.
        may_wait = waits(row) or row.due_ms and ending and ending.clock_ms
        keeps_its_time = may_stay_open(row) or not (ending and ending.block_hash) or as_of(ending) == as_of(step)
        fits = may_wait and is_due if step.step in SHORT_STEPS else {"unmatched": row.kind == "MATCHED", "awaiting date": not is_due, "awaiting its turn": keeps_its_time}.get(step.step)
        verdict.expect(fits and (not ending or place(step) < place(ending)), step, "of", row, "with", ending)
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
    known = {*record.endings, *(answer.row for answer in record.answers if answer.block_hash or answer.outcome == "rejected" or answer.reason == REF_USED)}
    is_known = (index in known or record.is_still_open(index) for index in range(len(record.rows)))
    # An unanswered row may have settled, and then no later outcome can be judged.
    replayed = Replay(record).run() if not admission.failures and all(is_known) else map(Verdict, REPLAYED)
    return [admission, *replayed, due(record), steps(record), both_sides(record), certain(record)]
