"""Stories of locks and of a default, from docs/specification/locks.md and supervision.md.

Each has a seller of its own, which it may suspend. Most requests are drawn at random, and `tidelab audit` says what their outcomes must be.
"""
import functools
import hashlib
import threading

from collateral_stories import CASH, INTEREST, RATE, begin, credit, issue
from notes import Line, now_ms, spawn, text_of
from office import BUYER, FORGETFUL, ISSUER, OPERATOR, SELLER, Office, book, expect, join
from payout_stories import AMOUNT, PER, announce
from story import PRICE, QUANTITY, Story, decimal

SUPERVISOR, AGENT, SUCCESSOR = 1500, FORGETFUL, SELLER
NOTICE_SECONDS, ROUNDS = 15, 6
RETURNED, FROZEN = "returned to the seller", "the account is frozen"

_appointing = threading.Lock()


@functools.cache
def appoint_supervisor(office: Office) -> None:
    """Its first order comes during its notice, unless a stall has used that up."""
    office.insist(OPERATOR, f"admit --ref ADMIT-{SUPERVISOR} --member {SUPERVISOR} --public-key {office.make_key(SUPERVISOR, f'member --member {SUPERVISOR}')}")
    office.guests.append(SUPERVISOR)
    office.insist(OPERATOR, f"appoint --ref SUPERVISOR --member {SUPERVISOR} --role supervisor")
    for attempt in range(1000):
        if office.insist(SUPERVISOR, f"thaw --ref EARLY-{attempt} --account {BUYER}/0 --key {OPERATOR}/key")["outcome"] != "the notice has not run out":
            break
        office.sleep(NOTICE_SECONDS / 3)
    expect("defaults", "a supervisor's account", "not permitted", office.insist(SUPERVISOR, f"open --ref OWN --account {SUPERVISOR}/0")["outcome"])


def admit_seller(s: Story, *accounts: str) -> None:
    begin(s)
    s.office.admit(2000 + s.number, [s.number])
    s.office.guests.append(2000 + s.number)
    s.cast(2000 + s.number, BUYER)
    join(spawn(s.do, s.seller, f"open --account {s.seller}/{account} --unsolicited", "settled") for account in accounts)
    with _appointing:
        appoint_supervisor(s.office)


def order(s: Story, words: str, outcome: str = "") -> Line:
    """The supervisor's, with the operator's signature."""
    return s.do(SUPERVISOR, f"{words} --key {OPERATOR}/key", outcome, "defaults")


def lock_bonds(s: Story, source: str, quantity: int, name: str = "lock") -> list[str]:
    """Returns the secret that delivers, and the one that returns."""
    secrets = [s.draw.randbytes(32) for _ in range(2)]
    terms = f"--from {source} --to {s.target} --isin {s.bond} --quantity {quantity} --currency USD --amount 5 --agent {AGENT} --common-ref {s.ref(name)} --no-wait"
    terms += " --deliver-hash {} --return-hash {}".format(*(hashlib.sha256(secret).hexdigest() for secret in secrets))
    join(spawn(s.do, desk, f"{side} {terms}", "", "locks", s.ref(name)) for desk, side in ((s.seller, "deliver"), (BUYER, "receive")))
    s.reaches("locks", BUYER, s.ref(name), step="locked")
    return [secret.hex() for secret in secrets]


def ask(s: Story, desk: int, words: str, outcome: str = "", name: str = "lock") -> Line:
    side = s.draw.choice([s.seller, BUYER])
    return s.do(desk, f"{words} --target {s.ref(name)} --no-wait" + f" --target-sender {side}" * (side != desk), outcome, "locks")


def lock(s: Story) -> None:
    """Anyone asks anything of a lock, at times two at once, while the seller is suspended, frozen and closed out."""
    admit_seller(s)
    issue(s, s.source, QUANTITY + 1)
    delivers, returns = lock_bonds(s, s.source, QUANTITY)
    s.do(s.seller, f"transfer {s.bonds} 2", "short of securities", "locks")
    parties, subject = [s.seller, BUYER, AGENT], s.draw.choice([f"--account {s.source}", f"--account {s.target}", f"--isin {s.bond}"])
    requests = [(AGENT, "start-payment")] * 3 + [(s.seller, "cancel"), (BUYER, "cancel"), (s.seller, "hold")] + [(desk, words) for desk in parties for words in ("cancel", f"unlock --secret {delivers}", "unlock --unpaid")]
    requests += [(BUYER, "start-payment"), (BUYER, "hold"), (s.seller, "release"), (AGENT, f"unlock --secret {'07' * 32}"), (SUCCESSOR, f"unlock --secret {returns}")]
    moves = [functools.partial(s.do, OPERATOR, f"{words} --member {s.seller}") for words in ("suspend", "suspend", "reinstate", "reinstate")]
    moves += [functools.partial(order, s, words) for words in (f"freeze {subject}", f"thaw {subject}", f"close-out --member {s.seller}")]
    for _ in range(ROUNDS):
        if s.draw.random() < 0.5:
            s.draw.choice(moves)()
        racing = [spawn(ask, s, *request) for request in s.draw.sample(requests, 2)]
        join(racing + [spawn(move) for move in s.draw.sample(moves, s.draw.choice([0, 0, 1]))])
        if s.office.insist(BUYER, f"status {s.ref('lock')}")["status"] == "final":
            break
    for secret in s.draw.sample([delivers, returns], 2):
        ask(s, s.draw.choice(parties), f"unlock --secret {secret}")
    endings = [s.ending(desk, s.ref("lock"))["outcome"] for desk in (s.seller, BUYER)]
    s.expect("locks", f"the two endings, {endings}, are one of the two", True, endings in (["settled"] * 2, [RETURNED] * 2))
    book(s.source, s.target, s.bond, QUANTITY * (endings[0] == "settled"))


def repaid_lock(s: Story) -> None:
    """A coupon and then the repayment come while the payment is under way. The buyer gets the coupon, and the principal if it has paid."""
    admit_seller(s)
    treasury, owed, is_paid = f"{ISSUER}/{s.number}", QUANTITY * AMOUNT // PER, s.draw.random() < 0.5
    issue(s, s.source, QUANTITY)
    credit(s, treasury, 2 * owed)
    secrets = lock_bonds(s, s.source, QUANTITY)
    ask(s, AGENT, "start-payment", "settled")
    join([spawn(ask, s, desk, words, "the bonds are locked") for desk, words in ((s.seller, "cancel"), (AGENT, "cancel"), (BUYER, "hold"))])
    s.office.sleep(s.office.day_ms / 1000)
    for command in "coupon", f"repay --operator {OPERATOR} --key {OPERATOR}/key":
        s.expect("locks", command, "settled", s.ending(ISSUER, announce(s, f"{command} --from {treasury} --isin {s.bond} {RATE}")["ref"])["outcome"])
    s.do(s.seller, f"pay --from {s.source} --to {s.target} --currency {CASH} --amount 0.01", "short of cash", "locks")
    ask(s, AGENT, f"unlock --secret {secrets[not is_paid]}", "settled")
    s.expect("locks", "the ending", "the bond has been repaid" if is_paid else "cancelled", s.ending(BUYER, s.ref("lock"))["outcome"])
    book(s.source, "", s.bond, QUANTITY)
    book(treasury, s.target, CASH, owed)
    book(treasury, s.target if is_paid else s.source, CASH, owed)


def try_all(s: Story) -> None:
    """Every other way in which something could enter or leave an account, or a bond move."""
    bonds, cash, pledged = f"--isin {s.bond} --quantity 1", f"--currency {CASH} --amount 0.01", f"{s.source}~pledge~{BUYER}"

    def attempt(desk: int, words: str, *movement: str) -> None:
        book(movement[0], movement[1], movement[2], s.do(desk, words)["outcome"] == "settled")

    tries = [(ISSUER, f"issue --to {s.target} {bonds}", "", s.target, s.bond), (ISSUER, f"fund --to {s.target} {cash}", "", s.target, CASH)]
    tries += [(s.seller, f"pay --from {s.source} --to {s.target} {cash}", s.source, s.target, CASH), (s.seller, f"pledge --from {s.source} {bonds} --taker {BUYER}", s.source, pledged, s.bond)]
    tries += [(ISSUER, f"redeem --from {s.source} {bonds} --key {s.seller}/key", s.source, "", s.bond), (ISSUER, f"withdraw --from {s.source} {cash} --key {s.seller}/key", s.source, "", CASH)]
    join([spawn(attempt, *one) for one in tries])


def freeze(s: Story) -> None:
    """Transfers race a freeze and its thaw, and a dated trade that is covered waits for the thaw or ends."""
    admit_seller(s)
    join([spawn(issue, s, s.source, 100), spawn(credit, s, s.source, 100)])
    subject, refusal = [(f"--account {s.source}", FROZEN), (f"--account {s.target}", FROZEN), (f"--isin {s.bond}", "the bond is frozen")][s.number % 3]

    def transfer(outcome: str = "") -> None:
        book(s.source, s.target, s.bond, s.do(s.seller, f"transfer {s.bonds} 1", outcome, "defaults")["outcome"] == "settled")

    s.do(s.seller, f"transfer {s.bonds} 10 --wait-if-short --hold --no-wait", "on hold", "defaults", s.trade)
    for words, outcome in ("freeze", refusal), ("thaw", "settled"):
        join([spawn(transfer), spawn(order, s, f"{words} {subject}", "settled"), spawn(transfer)])
        transfer(outcome)
        if words == "freeze":
            s.do(s.seller, f"release --target {s.trade}", "settled", "defaults")
            try_all(s)
        while (listed := s.office.text(SUPERVISOR, "frozen")) is None:
            s.office.sleep(1)
        row = ",," + s.bond if "isin" in subject else subject.split()[1].replace("/", ",") + ","
        s.expect("defaults", f"{row} is listed after the {words}", words == "freeze", row in listed.splitlines())
    ending = s.ending(s.seller)["outcome"]
    s.expect("defaults", f"the trade that was released in the freeze is {ending}", True, ending in ("settled", refusal))
    book(s.source, s.target, s.bond, 10 * (ending == "settled"))


def take_over(s: Story, name: str) -> None:
    words = f"take-over-list --accounts {s.seller}/C* --successor {SUCCESSOR} --refs {s.ref(name)}- --prefix {s.number}-"
    while (printed := s.office.text(SUPERVISOR, words)) is None:
        s.office.sleep(1)
    header, *lines = printed.splitlines()
    s.office.submit(SUCCESSOR, s.ref(name), header, lines)


def default(s: Story) -> None:
    """A custodian with a repo, a pledge, a lock, a claim and waiting trades defaults. A court has frozen one client's account."""
    admit_seller(s, "C1", "C2")
    first, second, treasury = f"{s.seller}/C1", f"{s.seller}/C2", f"{ISSUER}/{s.number}"
    held = {s.source: QUANTITY + 600, first: 30_000, second: 50_000}
    join([*(spawn(issue, s, *holding) for holding in held.items()), spawn(credit, s, s.target, PRICE), spawn(credit, s, treasury, 2000)])
    repo = f"--closing-due {text_of(now_ms() + 50 * s.office.day_ms)} --closing-amount {decimal(PRICE + INTEREST)}"
    work = [spawn(s.instruct, member, repo) for member in (s.seller, BUYER)]
    work += [spawn(s.do, s.seller, f"pledge --from {s.source} --isin {s.bond} --quantity 600 --taker {BUYER}", "settled")]
    work += [spawn(s.do, s.seller, f"transfer {s.bonds} 5000 --wait-if-short --no-wait", "", "defaults", s.ref("short"))]
    delivers, returns = lock_bonds(s, second, 50)
    join(work)
    s.book_trade()
    ask(s, AGENT, "start-payment", "settled")
    s.do(BUYER, f"hold --target {s.trade}", "settled", "defaults")
    s.do(ISSUER, f"coupon --from {treasury} --isin {s.bond} --currency {CASH} --amount 0.01 --per 100", "settled", "defaults")
    for account, amount in (s.source, 6), (s.target, 10), (first, 300), (second, 499):
        book(treasury, account, CASH, amount)
    order(s, f"close-out --member {s.seller}", "the member is not suspended")
    order(s, f"move-accounts --accounts {s.seller}/C* --successor {SUCCESSOR}", "the member is not suspended")
    join([spawn(s.do, OPERATOR, f"suspend --member {s.seller}", "settled"), spawn(order, s, f"freeze --account {first}", "settled")])
    one = f"take-over --isin {s.bond} --quantity 1 --from"
    s.do(SUCCESSOR, f"{one} {second} --to {SUCCESSOR}/{s.number}", "not permitted", "defaults")
    join([spawn(order, s, words, "settled") for words in (f"close-out --member {s.seller}", f"move-accounts --accounts {s.seller}/C* --successor {SUCCESSOR}")])
    for desk, ref in (BUYER, s.trade), (s.seller, s.trade), (s.seller, s.ref("short")):
        s.expect("defaults", f"the ending of {ref}", "closed out", s.ending(desk, ref)["outcome"])
    tries = [(SUCCESSOR, first, FROZEN), (SUCCESSOR, s.source, "not permitted"), (BUYER, second, "not permitted")]
    join([spawn(s.do, desk, f"{one} {account} --to {desk}/{s.number}", outcome, "defaults") for desk, account, outcome in tries])
    order(s, f"thaw --account {first}", "settled")
    take_over(s, "T")
    is_paid = s.draw.random() < 0.5
    ask(s, AGENT, f"unlock --secret {delivers if is_paid else returns}", "settled")
    if not is_paid:
        take_over(s, "U")
    s.do(BUYER, f"take --from {s.source} --to {s.target} --isin {s.bond} --quantity 600", "settled", "defaults")
    book(s.source, s.target, s.bond, 600)
    book(second, s.target, s.bond, 50 * is_paid)
    moved = {"C1": (30_000, 300), "C2": (50_000 - 50 * is_paid, 499)}
    for account, (quantity, amount) in moved.items():
        book(f"{s.seller}/{account}", f"{SUCCESSOR}/{s.number}-{account}", s.bond, quantity)
        book(f"{s.seller}/{account}", f"{SUCCESSOR}/{s.number}-{account}", CASH, amount)
    proof = f"{SUPERVISOR}/holders-{s.number}.json"
    while (printed := s.office.text(SUPERVISOR, f"holders --asset {s.bond} --proof {proof}")) is None:
        s.office.sleep(1)
    holders = [f"{SUCCESSOR},{s.number}-{account},{quantity}" for account, (quantity, _) in moved.items()] + [f"{BUYER},{s.number},{QUANTITY + 600 + 50 * is_paid}"]
    s.expect("defaults", "the holders, and whether they verify", [holders, True], [printed.splitlines()[1:], s.office.verifies(SUPERVISOR, proof)])
    s.do(OPERATOR, f"reinstate --member {s.seller}", "settled", "defaults")
    s.do(SUCCESSOR, f"{one} {second} --to {SUCCESSOR}/{s.number}", "not permitted", "defaults")


PLOTS = default, repaid_lock, freeze, lock, lock, lock, lock, lock
