"""Stories of the register, of cash and of cut-offs, from docs/specification/register.md, docs/specification/cash.md and docs/specification/business-day.md."""
from collateral_stories import CASH, begin, credit, issue, prove_total
from notes import ms_of, note, now_ms, spawn
from office import BUYER, ISSUER, OPERATOR, SELLER, book
from story import PRICE, QUANTITY, Story, decimal

WITHDRAWALS = f"{ISSUER}/WITHDRAWALS"


def bond_terms(s: Story) -> None:
    """Once both sides have allowed parts, a part leaves at least the bond's minimum."""
    begin(s)
    s.do(SELLER, f"transfer {s.bonds} 100", "unknown bond", "register")
    s.do(ISSUER, f"register --isin {s.bond} --currency {CASH} --minimum 100 --multiple 10", "settled", "register")
    s.do(ISSUER, f"issue --to {s.source} --isin {s.bond} --quantity 90", "below the bond's minimum", "register")
    issue(s, s.source, 950)
    s.do(SELLER, f"transfer {s.bonds} 105", "not a multiple of the bond's unit", "register")
    s.do(ISSUER, f"register --isin {s.bond} --currency {CASH} --minimum 1 --multiple 1", "already registered", "register")
    credit(s, s.target, PRICE)
    for member in SELLER, BUYER:
        s.instruct(member)
    heights = [int(s.do(member, f"modify --target {s.trade} --partial", "settled", "modify")["height"]) for member in (SELLER, BUYER)]
    part = s.office.insist(BUYER, f"status {s.trade}", lambda answer: "moved_quantity" in answer or "total_quantity" in answer)
    s.expect("modify", "the part, once both allow it", ["900", True], [part.get("total_quantity") or part["moved_quantity"], int(part["height"]) >= heights[1]])
    issue(s, s.source, 100)
    s.expect("modify", "the rest", "settled", s.ending(BUYER)["outcome"])
    s.book_trade()
    prove_total(s, 1050)


def shared_cash(s: Story) -> None:
    """A trade keeps the cash accounts that it had when it was matched. The seller then withdraws its proceeds."""
    begin(s)
    purses = {member: f"{member}/{s.number}-cash" for member in (SELLER, BUYER)}
    for member, purse in purses.items():
        s.do(member, f"open --account {purse}", "settled")
        s.do(member, f"share-cash --account {member}/{s.number} --cash-account {purse}", "settled", "shared-cash")
    issue(s, s.source, 1)
    credit(s, purses[BUYER], PRICE)
    credit(s, s.target, PRICE)
    for member in SELLER, BUYER:
        s.instruct(member)
    s.do(BUYER, f"share-cash --account {s.target} --cash-account {s.target}", "settled", "shared-cash")
    issue(s, s.source, QUANTITY - 1)
    ending = s.ending(SELLER)
    s.expect("shared-cash", "the ending", ["settled", *[f"{s.number}-cash"] * 2], [ending.get(name) for name in ("outcome", "from_cash_account", "to_cash_account")])
    book(s.source, s.target, s.bond, QUANTITY)
    book(purses[BUYER], purses[SELLER], CASH, PRICE)
    for amount, outcome in (PRICE + 1, "short of cash"), (PRICE, "settled"):
        s.do(SELLER, f"ask-withdrawal --from {purses[SELLER]} --currency {CASH} --amount {decimal(amount)}", outcome, "withdrawals")
    s.do(ISSUER, f"withdraw --from {WITHDRAWALS} --currency {CASH} --amount {decimal(PRICE)}", "settled", "withdrawals")
    book(purses[SELLER], "", CASH, PRICE)
    prove_total(s, QUANTITY)


def sweep(s: Story) -> None:
    begin(s)
    credit(s, s.source, 5000)
    height = int(s.do(SELLER, f"sweep --from {s.source} --currency {CASH} --keep 10.00 --no-wait", ref=s.trade)["height"]) - 1
    for amount, more in (4000, 700), (700, 0):
        swept = s.office.insist(SELLER, f"status {s.trade}", lambda answer: answer.get("step") == "swept" and int(answer["height"]) > height)
        s.expect("sweeps", "what was swept", str(amount), swept.get("moved_amount"))
        book(s.source, WITHDRAWALS, CASH, amount)
        height = int(swept["height"])
        if more:
            credit(s, s.source, more)
    s.do(SELLER, f"cancel --target {s.trade}", "settled", "sweeps")
    credit(s, s.source, 1)


def overnight(s: Story) -> None:
    """A trade is short for over a day, while payments go on through the cut-off. market.py holds each outcome against the calendar."""
    begin(s)
    credit(s, s.target, PRICE + 1000)
    issue(s, s.source, 1)
    for member in SELLER, BUYER:
        s.instruct(member)
    until_ms = now_ms() + 1.4 * s.office.day_ms
    while now_ms() < until_ms:
        paid = s.do(BUYER, f"pay --from {s.target} --to {BUYER}/0 --currency {CASH} --amount 0.01")
        book(s.target, f"{BUYER}/0", CASH, int(paid["outcome"] == "settled"))
    issue(s, s.source, QUANTITY)
    s.expect("commands", "the trade that had failed", "settled", s.ending(BUYER)["outcome"])
    s.book_trade()


def new_cut_offs(s: Story) -> None:
    """A network without cut-offs gets some, which are replaced before their date, and later moved. Two trades are short all the while, and plain ones go on."""
    begin(s)
    office, free = s.office, s.ref("free")
    credit(s, s.target, PRICE + 1000)
    issue(s, s.source, 500)
    for member in SELLER, BUYER:
        s.instruct(member)
    s.do(SELLER, f"transfer {s.bonds} {QUANTITY} --wait-if-short --no-wait", ref=free)
    first_ms = now_ms() + 2 * office.day_ms
    for days, cash, bonds in (0, "20:00", "22:00"), (0, "08:00", "16:00"), (2, "14:00", "19:00"), (4, "06:00", "10:00"), (-2, "01:00", "02:00"):
        from_ms = first_ms + days * office.day_ms
        answer = s.do(OPERATOR, f"set-cutoffs --date {office.date(from_ms)} --dvp-cutoff {cash} --fop-cutoff {bonds}")
        is_ahead = office.day(ms_of(answer["block_time"])) < office.day(from_ms)
        s.expect("set-cutoffs", f"those from {office.date(from_ms)}", "settled" if is_ahead else "the day has begun", answer["outcome"])
        if is_ahead:
            note("cut-offs", day=office.day(from_ms), dvp_cutoff=cash, fop_cutoff=bonds)

    def keep_sending(desk: int, words: str, source: str, target: str, asset: str) -> None:
        while now_ms() < first_ms + 5 * office.day_ms:
            book(source, target, asset, int(s.do(desk, words)["outcome"] == "settled"))

    payments = spawn(keep_sending, BUYER, f"pay --from {s.target} --to {BUYER}/0 --currency {CASH} --amount 0.01", s.target, f"{BUYER}/0", CASH)
    keep_sending(SELLER, f"transfer {s.bonds} 1", s.source, s.target, s.bond)
    payments.join()
    issue(s, s.source, 2 * QUANTITY)
    s.expect("set-cutoffs", "the trades that had failed", ["settled"] * 2, [s.ending(SELLER, ref)["outcome"] for ref in (s.trade, free)])
    s.book_trade()
    book(s.source, s.target, s.bond, QUANTITY)


PLOTS = bond_terms, shared_cash
AT_CUT_OFFS = sweep, overnight
