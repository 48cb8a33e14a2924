"""Stories of links, repos and pledges, from docs/specification/collateral.md. Each has bonds of its own, and `fund` brings its cash, since that has no cut-off."""
import functools

from notes import now_ms, spawn, text_of
from office import BUYER, FORGETFUL, ISSUER, OPERATOR, SELLER, Office, book, isin, join
from payout_stories import AMOUNT, PER, announce
from story import PRICE, QUANTITY, Story, decimal

# The issuer is its cash agent, so that no withdrawal changes a position of the workload's.
CASH = "NOK"
RATE = f"--currency {CASH} --amount {decimal(AMOUNT)} --per {PER}"
LINK_FAILED, LINKED = "a linked instruction failed", "awaiting a linked trade"
INTEREST, TERM_MS = 825, 25_000


@functools.cache
def appoint_agent(office: Office) -> None:
    office.insist(OPERATOR, f"appoint --ref AGENT --member {ISSUER} --role cash-agent")
    office.insist(ISSUER, f"register --ref {CASH} --currency {CASH}")


def begin(s: Story) -> None:
    appoint_agent(s.office)
    s.deal_in(isin(940_000_000 + s.number), CASH)


def issue(s: Story, account: str, quantity: int, bond: str = "") -> int:
    """Returns the height, as `credit` does."""
    book("", account, bond or s.bond, quantity)
    return int(s.do(ISSUER, f"issue --to {account} --isin {bond or s.bond} --quantity {quantity}", "settled")["height"])


def credit(s: Story, account: str, amount: int) -> int:
    book("", account, CASH, amount)
    return int(s.do(ISSUER, f"fund --to {account} --currency {CASH} --amount {decimal(amount)}", "settled")["height"])


def prove_total(s: Story, supply: int) -> None:
    s.expect("proven-totals", "the bond's total", str(supply), s.do(ISSUER, f"total --asset {s.bond}", "settled").get("total_quantity"))
    s.do(ISSUER, f"total --asset {CASH}", "settled", "proven-totals")


def swap(s: Story) -> None:
    """One bond is short by a unit. That comes, or its delivery is cancelled, or the two race."""
    begin(s)
    other, new, old = isin(950_000_000 + s.number), s.ref("new"), s.ref("old")
    issue(s, s.source, 500)
    issue(s, s.target, 699, other)
    out, back = f"--free {s.bonds} 500", f"--free --from {s.target} --to {s.source} --isin {other} --quantity 700"
    sides = [(SELLER, f"deliver {out} --with {old}", new), (SELLER, f"receive {back} --with {new}", old), (BUYER, f"receive {out}", new), (BUYER, f"deliver {back}", old)]
    join([spawn(s.do, desk, f"{words} --wait-if-short --no-wait", "", "links", ref) for desk, words, ref in sides])
    s.reaches("links", BUYER, old, step="awaiting securities")
    s.reaches("links", BUYER, new, step=LINKED)
    is_covered, is_cancelled = s.draw.choice([(True, False), (False, True), (True, True)])
    if is_cancelled:
        s.do(SELLER, f"cancel --target {old} --no-wait", "cancellation requested", "links")
    cover = [spawn(issue, s, s.target, 1, other)] if is_covered else []
    settles = not is_cancelled or s.do(BUYER, f"cancel --target {old}")["outcome"] != "settled"
    join(cover)
    expected = ["settled"] * 4 if settles and is_covered else [LINK_FAILED, "cancelled"] * 2
    s.expect("links", "the four endings", expected, [s.ending(desk, ref)["outcome"] for desk, _, ref in sides])
    book(s.source, s.target, s.bond, 500 * settles)
    book(s.target, s.source, other, 700 * settles)
    prove_total(s, 500)


def back_to_back(s: Story) -> None:
    """A dealer with no bonds and no cash buys and sells in one group. Its buyer is a cent short at first."""
    begin(s)
    supplier, purchase = f"{FORGETFUL}/{s.number}", s.ref("purchase")
    issue(s, supplier, QUANTITY)
    credit(s, s.target, PRICE - 1)
    terms = f"--from {supplier} --to {s.source} --isin {s.bond} --quantity {QUANTITY} --currency {CASH} --amount {decimal(PRICE - 500)} --wait-if-short --no-wait"
    s.do(SELLER, f"receive {terms} --with {s.trade}", "unmatched", "links", purchase)
    s.do(FORGETFUL, f"deliver {terms}", ref=purchase)
    s.instruct(SELLER)
    s.instruct(BUYER)
    height = credit(s, s.target, 1)
    endings = [s.ending(FORGETFUL, purchase), s.ending(BUYER)]
    s.expect("links", "both settled, once covered", [["settled", True]] * 2, [[ending["outcome"], int(ending["height"]) >= height] for ending in endings])
    book(supplier, s.source, s.bond, QUANTITY)
    book(s.source, supplier, CASH, PRICE - 500)
    s.book_trade()


def one_after_another(s: Story) -> None:
    begin(s)
    issue(s, s.source, 50)
    first, settles = s.ref("first"), s.draw.random() < 0.5
    s.do(SELLER, f"transfer {s.bonds} 10 --after {first} --wait-if-short --no-wait", LINKED, "links", s.trade)
    s.do(SELLER, f"transfer {s.bonds} 100 --wait-if-short --no-wait", "awaiting securities", "links", first)
    if settles:
        issue(s, s.source, 60)
    else:
        s.do(SELLER, f"cancel --target {first}", "settled", "links")
    s.expect("links", "the ending of the second", "settled" if settles else LINK_FAILED, s.ending(SELLER)["outcome"])
    s.do(SELLER, f"transfer {s.bonds} 1 --with {first} --no-wait", "the linked instruction is not open", "links")
    book(s.source, s.target, s.bond, 110 * settles)


def repo(s: Story) -> None:
    """The seller gets the interest only when the closing leg is due. After a long stall it may be too late to open."""
    begin(s)
    issue(s, s.source, QUANTITY)
    credit(s, s.target, PRICE)
    closing_ms = (now_ms() + TERM_MS) // 1000 * 1000
    for member in s.draw.sample([SELLER, BUYER], 2):
        s.instruct(member, f"--closing-due {text_of(closing_ms)} --closing-amount {decimal(PRICE + INTEREST)}")
    s.office.sleep(max(0, closing_ms - now_ms()) / 1000 + s.draw.uniform(0, 3))
    height, ending = credit(s, s.source, INTEREST), s.ending(BUYER)
    if ending.get("leg") == "closing":
        got = [ending["outcome"], ending.get("moved_amount"), int(ending["height"]) >= height]
        s.expect("repos", "it closed, for its amount, once covered", ["settled", str(PRICE + INTEREST), True], got)
        book(s.source, s.target, CASH, INTEREST)
    else:
        s.expect("repos", f"one that never opened is {ending['outcome']}", True, ending["outcome"] in ("lapsed", "missed the cut-off"))
    prove_total(s, QUANTITY)


def lasting_debt(s: Story) -> None:
    """A closing leg is short, and perhaps held, until a younger trade has lapsed. That takes 60 days, so they must be short."""
    begin(s)
    issue(s, s.source, QUANTITY)
    credit(s, s.target, PRICE)
    closing_ms, is_held = (now_ms() + TERM_MS // 2) // 1000 * 1000, s.number % 2
    join(spawn(s.instruct, member, f"--closing-due {text_of(closing_ms)} --closing-amount {decimal(PRICE + INTEREST)}") for member in (SELLER, BUYER))
    if is_held:
        s.do(SELLER, f"hold --target {s.trade}", "settled", "lasting-debts")
    s.office.sleep_until(closing_ms + 5 * s.office.day_ms)
    s.do(SELLER, f"transfer {s.bonds} {2 * QUANTITY} --wait-if-short --no-wait", ref=s.ref("younger"))
    s.expect("lasting-debts", "the younger trade", "lapsed", s.ending(SELLER, s.ref("younger"))["outcome"])
    s.reaches("lasting-debts", BUYER, step="on hold" if is_held else "awaiting cash", leg="closing")
    credit(s, s.source, INTEREST)
    if is_held:
        s.do(SELLER, f"release --target {s.trade}", "settled", "lasting-debts")
    s.expect("lasting-debts", "the closing leg", "settled", s.ending(BUYER)["outcome"])
    book(s.source, s.target, CASH, INTEREST)


def pledge(s: Story) -> None:
    """The owner and a third member try to move what is pledged. Then the taker's own release and seizure race for it."""
    begin(s)
    pledged, terms = f"{s.source}~pledge~{BUYER}", f"--from {s.source} --isin {s.bond} --quantity"
    issue(s, s.source, 1000)
    s.do(SELLER, f"pledge {terms} 600 --taker {BUYER}", "settled", "pledges")
    book(s.source, pledged, s.bond, 600)
    s.do(SELLER, f"transfer {s.bonds} 401", "short of securities", "pledges")
    s.do(SELLER, f"pledge {terms} 401 --taker {FORGETFUL}", "short of securities", "pledges")
    s.do(FORGETFUL, f"take {terms} 1 --to {FORGETFUL}/{s.number}", "short of securities", "pledges")
    s.office.post(s.office.signer(SELLER).transfer(s.trade, SELLER, pledged.partition("/")[2], str(s.number), s.bond))
    s.office.run(SELLER, f"unpledge {terms} 1 --ref {s.ref('own')}", 3)
    s.do(SELLER, "void", "cancelled", "pledges", s.trade)
    s.expect("pledges", "the owner's own release settled", False, s.do(SELLER, "void", ref=s.ref("own"))["outcome"] == "settled")
    treasury = f"{ISSUER}/{s.number}"
    credit(s, treasury, 1000 * AMOUNT // PER)
    s.do(ISSUER, f"coupon --from {treasury} --isin {s.bond} {RATE}", "settled", "pledges")
    book(treasury, s.source, CASH, 400 * AMOUNT // PER + 600 * AMOUNT // PER)
    rival = spawn(s.do, BUYER, f"unpledge {terms} 400", "", "pledges", s.ref("release"))
    is_taken = s.do(BUYER, f"take {terms} 400 --to {s.target}")["outcome"] == "settled"
    rival.join()
    s.expect("pledges", "the release", "short of securities" if is_taken else "settled", s.ending(BUYER, s.ref("release"))["outcome"])
    book(pledged, s.target if is_taken else s.source, s.bond, 400)
    prove_total(s, 1000)


def open_claims(s: Story, height: int) -> list[str]:
    """Their amounts, at that height or later."""
    listed = s.office.insist(SELLER, "trades", lambda answer: answer.get("final_height", 0) >= height)["trades"]
    return [trade["amount"] for trade in listed if trade["kind"] == "CLAIM" and trade["isin"] == s.bond]


def claim(s: Story) -> None:
    """A seller fails over a record date, and passes the coupon on once it has the cash, unless both sides have opted out."""
    begin(s)
    treasury, opts_out, owed = f"{ISSUER}/{s.number}", s.draw.random() < 0.25, QUANTITY * AMOUNT // PER
    issue(s, s.source, 300)
    credit(s, s.target, PRICE)
    credit(s, treasury, 300 * AMOUNT // PER)
    for member in SELLER, BUYER:
        s.instruct(member, "--no-claims" * (opts_out or member == SELLER and s.draw.random() < 0.5))
    coupon = announce(s, f"coupon --from {treasury} --isin {s.bond} {RATE}")
    ending = s.ending(ISSUER, coupon["ref"])
    s.expect("claims", "the coupon", "settled", ending["outcome"])
    book(treasury, s.source, CASH, 300 * AMOUNT // PER)
    s.expect("claims", "the claims that wait", [] if opts_out else [str(owed)], open_claims(s, int(ending["height"])))
    height = credit(s, s.source, owed)
    while open_claims(s, height):
        s.office.sleep(1)
    book(s.source, s.target, CASH, owed * (not opts_out))
    issue(s, s.source, 700)
    s.expect("claims", "the trade", "settled", s.ending(BUYER)["outcome"])
    s.book_trade()


PLOTS = repo, claim, swap, pledge, back_to_back, one_after_another
