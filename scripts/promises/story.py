"""What the desks' stories are told with. A story has accounts of its own, so the documents say what each answer must be."""
import itertools
import os
import random
import shutil
from collections.abc import Callable, Sequence

from gateway import Gateway
from notes import Line, note, now_ms, spawn
from office import ACCOUNTS, BOND, BUYER, CURRENCY, ISO_BUYER, ISO_SELLER, SELLER, Office, book, expect, join

QUANTITY, PRICE = 1000, 99_999


def decimal(amount: int) -> str:
    return f"{amount // 100}.{amount % 100:02d}"


class Story:
    def __init__(self, office: Office, gateways: dict[int, Gateway], number: int, name: str, seed: int) -> None:
        self.office, self.gateways, self.number, self.name = office, gateways, number, name
        self.serials, self.draw, self.today = itertools.count(), random.Random(1000 * seed + number), office.date(now_ms())
        self.trade = self.ref("trade")
        self.bond, self.currency = BOND, CURRENCY
        self.cast(SELLER, BUYER)

    def cast(self, seller: int, buyer: int) -> None:
        self.seller, self.buyer = seller, buyer
        self.source, self.target = f"{seller}/{self.number}", f"{buyer}/{self.number}"
        self.bonds = f"--from {self.source} --to {self.target} --isin {self.bond} --quantity"

    def deal_in(self, bond: str, currency: str) -> None:
        self.bond, self.currency = bond, currency
        self.cast(self.seller, self.buyer)

    def ref(self, name: object) -> str:
        return f"S{self.number}-{name}"

    def expect(self, promise: str, what: str, expected: object, got: object) -> None:
        expect(promise, f"story {self.number} ({self.name}): {what}", expected, got)

    def do(self, desk: int, words: str, outcome: str = "", promise: str = "commands", ref: str = "") -> Line:
        answer = self.office.insist(desk, f"{words} --ref {ref or self.ref(next(self.serials))}")
        if outcome:
            self.expect(promise, words, outcome, answer.get("outcome") or answer["step"])
        return answer

    def stock(self, quantity: int) -> Line:
        book(f"{SELLER}/0", self.source, BOND, quantity)
        return self.do(SELLER, f"transfer --from {SELLER}/0 --to {self.source} --isin {BOND} --quantity {quantity}", "settled")

    def fund(self, amount: int, payer: int = BUYER, account: str = "") -> None:
        book(f"{payer}/0", account or self.target, CURRENCY, amount)
        self.do(payer, f"pay --from {payer}/0 --to {account or self.target} --currency {CURRENCY} --amount {decimal(amount)}", "settled")

    def book_trade(self, quantity: int = QUANTITY) -> None:
        book(self.source, self.target, self.bond, quantity)
        book(self.target, self.source, self.currency, PRICE * quantity // QUANTITY)

    def instruct(self, member: int, flags: str = "", ref: str = "") -> Line:
        terms = f"{self.bonds} {QUANTITY} --currency {self.currency} --amount {decimal(PRICE)} --settlement-date {self.today} --no-wait"
        return self.do(member, f"{'deliver' if member == self.seller else 'receive'} {terms} {flags}", ref=ref or self.trade)

    def match(self, flags: str = "") -> None:
        self.fund(PRICE)
        for member in self.draw.sample([self.seller, self.buyer], 2):
            self.instruct(member, flags)

    def ending(self, desk: int, ref: str = "") -> Line:
        return self.office.insist(desk, f"status {ref or self.trade} --wait", lambda answer: answer.get("status") == "final")

    def reaches(self, promise: str, desk: int, ref: str = "", **fields: str) -> None:
        """A node may be a block or two behind, so this asks a few times. A receipt leaves out a total that equals what moved."""
        got = {}
        for _ in range(8):
            answer = self.office.insist(desk, f"status {ref or self.trade}")
            got = {name: answer.get(name) or answer.get(name.replace("total", "moved")) for name in fields}
            if got == fields:
                break
            self.office.sleep(1.5)
        self.expect(promise, f"the status of {ref or self.trade}", fields, got)


Plot = Callable[[Story], None]


class Clerks:
    """They go through the plots in turn until the time is up, and through each at least once. Those in `once` are not repeated."""

    def __init__(self, office: Office, once: Sequence[Plot], plots: Sequence[Plot], seed: int, until_ms: int, count: int) -> None:
        self.office, self.seed, self.until_ms, self.least = office, seed, until_ms, len(once) + len(plots)
        self.agenda = zip(range(1, ACCOUNTS), itertools.chain(once, itertools.cycle(plots)))
        self.gateways: dict[int, Gateway] = {}
        self.working = spawn(self.work, count)

    def follow_nodes(self) -> None:
        """Gives the desks the nodes' present addresses, and starts each gateway's last life."""
        for path in self.office.home.glob("*/addresses.csv"):
            os.replace(shutil.copy(self.office.data / path.name, path.with_suffix(".new")), path)
        for gateway in self.gateways.values():
            gateway.is_spared = True

    def finish(self, seconds: float) -> None:
        self.working.join(seconds)
        self.office.finish(seconds)

    def work(self, count: int) -> None:
        self.office.found()
        self.gateways |= {member: Gateway(self.office, member, self.seed) for member in (ISO_SELLER, ISO_BUYER)}
        join(spawn(self.tell_stories) for _ in range(count))

    def tell_stories(self) -> None:
        for number, plot in self.agenda:
            if number > self.least and now_ms() > self.until_ms:
                return
            note("story", number=number, name=plot.__name__, is_over=False)
            plot(Story(self.office, self.gateways, number, plot.__name__, self.seed))
            note("story", number=number, name=plot.__name__, is_over=True)
