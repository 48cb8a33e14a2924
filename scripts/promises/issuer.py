"""A newly admitted issuer's days, played through the commands while a bench's faults go on.

It opens accounts, issues a bond, pays coupons and asks for proven statements. Each answer is noted beside the one that the
documents promise. It has members, a bond and a currency of its own, so no position of the workload's changes.
"""
import itertools
import json
import time
from collections import Counter

from notes import note
from record import Verdict

TOPICS = "accounts", "coupons", "statements", "sent-again"
ISSUER, HOLDER = 900_001, 900_002
BOND, CURRENCY = "XS2027000012", "CHF"
TREASURY = f"{ISSUER}/treasury"
SUPPLY, CASH = 2 * 10**6, 10**9
# No holding is a multiple of this, so every payment is rounded.
COUPON_CENTS, COUPON_PER = 2125, 997
AGAIN_SECONDS = 0.5  # Between tries of a command that got no answer.


def read_positions(answer):
    return sorted([line["account"], line["asset"], int(line["quantity"])] for line in answer["positions"])


class Issuer:
    def __init__(self, desk):
        self.desk, self.refs, self.given = desk, itertools.count(), []
        # What each member held from each height on.
        self.held, self.history = {ISSUER: Counter(), HOLDER: Counter()}, []

    def ask(self, member, *arguments):
        """Running a command again is promised to be safe, so this does until there is an answer."""
        while True:
            answer = self.desk.run(*map(str, arguments), "--json", "--timeout", "10s", member=member)
            if answer.strip().endswith("}") and json.loads(answer).get("status") != "undecided":
                return json.loads(answer)
            time.sleep(AGAIN_SECONDS)

    def instruct(self, topic, expected, member, *arguments):
        command = (member, *arguments, "--ref", f"ISSUER{next(self.refs)}")
        answer = self.ask(*command)
        note(topic, what=command, expected=expected, got=answer.get("outcome"))
        self.given.append((command, answer))
        return answer

    def book(self, answer, *movements):
        for member, account, asset, quantity in movements:
            self.held[member][account, asset] += quantity
        self.history.append((int(answer["height"]), {member: sorted([*key, n] for key, n in held.items() if n) for member, held in self.held.items()}))

    def found(self):
        for member in ISSUER, HOLDER:
            self.instruct("accounts", "settled", 0, "admit", "--member", member, "--public-key", self.desk.make_key(member))
        for role in "issuer", "cash-agent":
            self.instruct("accounts", "settled", 0, "appoint", "--member", ISSUER, "--role", role)
        self.instruct("accounts", "settled", ISSUER, "open", "--account", TREASURY)
        self.book(self.instruct("accounts", "settled", ISSUER, "issue", "--to", TREASURY, "--isin", BOND, "--quantity", SUPPLY), (ISSUER, "treasury", BOND, SUPPLY))
        self.pay_coupon("unknown currency")
        self.instruct("accounts", "settled", ISSUER, "register", "--currency", CURRENCY)
        self.pay_coupon("short of cash")
        funded = self.instruct("accounts", "settled", ISSUER, "fund", "--to", TREASURY, "--currency", CURRENCY, "--amount", CASH // 100)
        self.book(funded, (ISSUER, "treasury", CURRENCY, CASH))

    def sell(self, account, quantity):
        transfer = "transfer", "--from", TREASURY, "--to", f"{HOLDER}/{account}", "--isin", BOND, "--quantity", quantity
        self.instruct("accounts", "unknown account", ISSUER, *transfer)
        self.instruct("accounts", "settled", HOLDER, "open", "--account", f"{HOLDER}/{account}")
        self.instruct("accounts", "not accepted by the account", ISSUER, *transfer)
        self.instruct("accounts", "settled", HOLDER, "open", "--account", f"{HOLDER}/{account}", "--unsolicited")
        self.book(self.instruct("accounts", "settled", ISSUER, *transfer), (ISSUER, "treasury", BOND, -quantity), (HOLDER, account, BOND, quantity))

    def pay_coupon(self, expected):
        terms = "--from", TREASURY, "--isin", BOND, "--currency", CURRENCY, "--amount", f"{COUPON_CENTS / 100:.2f}", "--per", COUPON_PER
        answer = self.instruct("coupons", expected, ISSUER, "coupon", *terms)
        if expected == "settled":
            parts = [(HOLDER, account, CURRENCY, held * COUPON_CENTS // COUPON_PER) for (account, asset), held in self.held[HOLDER].items() if asset == BOND]
            self.book(answer, *parts, (ISSUER, "treasury", CURRENCY, -sum(part[-1] for part in parts)))

    def reconcile(self):
        for member in ISSUER, HOLDER:
            answer = self.ask(member, "positions")
            if answer["final_height"] >= self.history[-1][0]:
                note("coupons", what=member, expected=self.history[-1][1][member], got=read_positions(answer))

    def send_again(self, day):
        """An early instruction, which a network with a short window has forgotten by now."""
        command, first = self.given[day + 4]
        answer = self.ask(*command)
        note("sent-again", what=command, expected=[first.get("outcome"), first["height"]], got=[answer.get("outcome"), answer["height"]])

    def prove(self):
        """A holder is paid in the block that ends the coupon, since one block pays them all."""
        statement = self.desk.latest_statement(HOLDER)
        if statement:
            known = [held[HOLDER] for height, held in self.history if height <= int(statement["height"])]
            note("statements", what=statement["height"], expected=known[-1] if known else [], got=read_positions(statement))

    def work(self):
        self.found()
        for day in itertools.count():
            self.sell(f"client {day}", 1000 + 37 * day)
            self.pay_coupon("settled")
            self.reconcile()
            self.send_again(day)
            self.prove()


def check(record):
    verdicts = {topic: Verdict(topic) for topic in TOPICS}
    for line in record.notes(*TOPICS):
        verdicts[line["call"]].expect(line["got"] == line["expected"], line)
    return verdicts.values()
