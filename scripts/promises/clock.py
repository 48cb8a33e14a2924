"""Works out from the schedule alone who is connected, and so when each row is owed its receipt."""
import math
from bisect import bisect_left
from collections import Counter
from fractions import Fraction
from itertools import groupby

from record import is_quorum, share, waits_until

PROMISE_MS = 10_000
RETURN_MS = 10_000
LOST_DISK_RETURN_MS = 30_000
RECORD_REBUILT_MS = 10_000  # A stall this soon after a start excuses a validator that has no signing record.
FREE_BACKLOG, BACKLOG_PER_SECOND = 180_000, 15_000
NIGHT, NIGHT_PER_SECOND = 50_000, 10_000
LOST_DISK = ("restart_empty_disk", "restart_old_disk")
INSTALLS = ("upgrade", "downgrade", "mend")
RESTARTS = ("restart", *INSTALLS, *LOST_DISK)


class Network:
    """The state that the faults so far have left."""

    def __init__(self, record):
        self.record = record
        self.down, self.paused, self.misbehaving, self.cut_off = set(), set(), set(), set()
        self.flawed = set()
        self.sides = []
        self.term = record.terms[0]
        self.counts_from = dict.fromkeys(record.stake, -math.inf)
        self.recordless_since = {}

    def play(self, fault):
        action, now, validators = fault["action"], fault["at_ms"], set(fault.get("validators", []))
        if action == "kill":
            self.down |= validators
            self.paused -= validators
        elif action in RESTARTS:
            self.down -= validators
            self.paused -= validators
            self.misbehaving -= validators
            self.flawed -= validators if action in INSTALLS else set()
            self.delay(validators, now + (LOST_DISK_RETURN_MS if action in LOST_DISK else RETURN_MS))
            self.recordless_since |= dict.fromkeys(validators if action in LOST_DISK and not fault.get("keeps_record") else [], now)
        elif action == "pause":
            self.paused |= validators - self.down
        elif action == "resume":
            self.delay(validators & self.paused, now + RETURN_MS)
            self.paused -= validators
        elif action == "byzantine":
            self.misbehaving |= validators
        elif action == "miscompute":
            self.flawed |= validators
        elif action in ("partition", "heal"):
            self.divide([set(side) for side in fault.get("sides", [])], now)
        elif action == "term":
            self.term = fault["term"]

    def share(self, validators):
        return share(self.term, validators)

    def delay(self, validators, until):
        for validator in validators:
            self.counts_from[validator] = max(self.counts_from[validator], until)

    def divide(self, sides, now):
        main = max(sides, key=self.share, default=set())
        cut_off = set().union(*sides) - main
        self.delay(self.cut_off - cut_off, now + RETURN_MS)
        self.sides, self.cut_off = sides, cut_off

    def running(self):
        return set(self.record.stake) - self.down - self.paused

    def working(self):
        return self.running() - self.cut_off - self.misbehaving - self.flawed

    def could_sign_together(self):
        """The most stake that could sign one block. A running validator on no side might bridge a partition."""
        running = self.running()
        if running - set().union(*self.sides):
            return self.share(running)
        return max((self.share(running & side) for side in self.sides), default=0)


def states(record):
    """Yield (from, until, played by, network) for each stretch between faults and changes of the table."""
    terms = [{"at_ms": term.at_ms, "played_ms": term.at_ms, "action": "term", "term": term} for term in record.terms[1:]]
    happenings = sorted(record.faults + terms, key=lambda fault: fault["at_ms"])
    network, since, played = Network(record), -math.inf, -math.inf
    for now, faults in groupby(happenings, key=lambda fault: fault["at_ms"]):
        yield since, now, played, network
        since = now
        for fault in faults:
            network.play(fault)
            played = max(played, fault["played_ms"])
    yield since, math.inf, played, network


def chain_moves(record):
    """The times at which a height was first reported final."""
    times, highest = [], 0
    for report in record.reports:
        if report.status == "final" and report.height > highest:
            times.append(report.at_ms)
            highest = report.height
    return times + [math.inf]


def excuse_the_recordless(network, now, moves):
    """The first allowance: those without a signing record wait for a chain that the others can't move."""
    waiting = {validator for validator, since in network.recordless_since.items() if now <= since + RECORD_REBUILT_MS}
    if waiting and not is_quorum(network.share(network.working() - waiting)):
        # A block whose votes were all cast before the stall may still be reported just after it.
        network.delay(waiting, moves[bisect_left(moves, now + 2_000)])


def connected_stretches(record, is_enough, also=None):
    """The [from, until] in which the stake that counts is enough, in the tables that vote and also in that one."""
    stretches, moves = [], chain_moves(record)
    for since, until, _, network in states(record):
        excuse_the_recordless(network, since, moves)
        working = network.working()
        moments = sorted({max(since, network.counts_from[validator]) for validator in working})
        counted = ((moment, [validator for validator in working if network.counts_from[validator] <= moment]) for moment in moments)
        term = network.term._replace(tables=network.term.tables + ([also] if also else []))
        start = next((moment for moment, validators in counted if is_enough(share(term, validators))), math.inf)
        if stretches and stretches[-1][1] == start:
            stretches[-1][1] = until
        elif start < until:
            stretches.append([start, until])
    return stretches


def left_alone(record, start, end):
    """The validators that have stake and work all through that time, if a quorum does and the run lasts so long."""
    alone = set(record.stake) if end <= record.reports[-1].at_ms else set()
    for since, until, _, network in states(record):
        if since < end and start < until:
            waiting = {validator for validator, lost in network.recordless_since.items() if since <= lost + RECORD_REBUILT_MS}
            has_quorum = is_quorum(network.share(network.working() - waiting))
            alone &= {validator for validator in network.working() if has_quorum and network.term.tables[-1][validator]}
    return alone


class Deadlines:
    def __init__(self, record):
        self.record = record
        stretches = connected_stretches(record, lambda held: held >= Fraction(7, 10))
        self.stretches = [(since, until, self.backlog_allowance(since)) for since, until in stretches]
        together = Counter(row.due_ms for row in record.rows if row.due_ms)
        self.nights = [(due_ms, 1000 * (count // NIGHT_PER_SECOND)) for due_ms, count in together.items() if count > NIGHT]

    def night_allowance(self, start):
        return sum(more for due_ms, more in self.nights if due_ms - PROMISE_MS < start < due_ms + PROMISE_MS + more)

    def backlog_allowance(self, since):
        rows = self.record.rows
        due = sum(waits_until(row) <= since for row in rows)
        answered = sum(max(answer.answered_ms, waits_until(rows[index])) <= since for index, answer in self.record.first_answers.items())
        return 1000 * (max(0, due - answered - FREE_BACKLOG) // BACKLOG_PER_SECOND)

    def of(self, due_ms, is_dated=False):
        """When a row's clock starts and when it runs out, or None if 70% never counts for long enough."""
        for since, until, allowance in self.stretches:
            start = max(due_ms, since)
            deadline = start + PROMISE_MS + (allowance if due_ms <= since else 0) + (self.night_allowance(start) if is_dated else 0)
            if deadline <= until:
                return start, deadline
        return None
