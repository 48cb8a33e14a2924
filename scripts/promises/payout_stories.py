"""Stories of coupons and repayments, from docs/specification/payouts.md."""
from notes import Line, ms_of, now_ms
from office import CURRENCY, ISO_BUYER, ISSUER, OPERATOR, SELLER, book, isin
from story import Story, decimal
from trade_stories import TOLERANCE_MS

# No holding is a multiple of PER, so every payment is rounded.
AMOUNT, PER = 212_575, 100_000
RATE = f"--currency {CURRENCY} --amount {decimal(AMOUNT)} --per {PER}"
# More than two blocks can pay.
CROWD = 40_000


def announce(s: Story, command: str) -> Line:
    """In a stall, the record time may pass before the payout gets into a block."""
    while True:
        entered = s.do(ISSUER, f"{command} --record-date {s.office.date(now_ms() + s.office.day_ms // 3)} --wait-if-short --no-wait")
        if entered.get("outcome") != "the record time has passed":
            return entered


def pay_out(s: Story, promise: str, command: str) -> None:
    """The bond is sold, bit by bit, until well after the record time. The issuer has just enough cash, or at first a cent less."""
    bond, treasury, is_short, is_repaid = isin(910_000_000 + s.number), f"{ISSUER}/{s.number}", s.draw.random() < 0.3, command != "coupon"
    held = {s.source: 1_000_003, f"{ISO_BUYER}/{s.number}": 777}
    for account, quantity in held.items():
        s.do(ISSUER, f"issue --to {account} --isin {bond} --quantity {quantity}", "settled")
        book("", account, bond, quantity)
    s.fund(sum(held.values()) * AMOUNT // PER - is_short, ISSUER, treasury)
    entered = announce(s, f"{command} --from {treasury} --isin {bond} {RATE}")
    record_ms, sent_ms, held[s.target] = ms_of(entered["record"]), 0, 0
    while sent_ms <= record_ms + TOLERANCE_MS:
        sent_ms, quantity = now_ms(), s.draw.randrange(1, 9000)
        sale = s.do(SELLER, f"transfer --from {s.source} --to {s.target} --isin {bond} --quantity {quantity}")
        counts = ms_of(sale["block_time"]) < record_ms
        s.expect(promise, "a sale that was sent after the record time counts as before it", False, counts and sent_ms > record_ms + TOLERANCE_MS)
        s.expect(promise, f"a sale at height {sale['height']} settles", counts or not is_repaid, sale["outcome"] == "settled")
        book(s.source, s.target, bond, quantity * (counts or not is_repaid))
        held[s.source] -= quantity * counts
        held[s.target] += quantity * counts
    if is_short:
        s.reaches(promise, ISSUER, entered["ref"], step="awaiting cash")
        s.fund(1, ISSUER, treasury)
    ending, owed = s.ending(ISSUER, entered["ref"]), {account: quantity * AMOUNT // PER for account, quantity in held.items()}
    s.expect(promise, "the ending and the sum paid", ["settled", str(sum(owed.values()))], [ending["outcome"], ending.get("total_amount")])
    for account, quantity in held.items():
        book(treasury, account, CURRENCY, owed[account])
        book(account, "", bond, quantity * is_repaid)


def coupon(s: Story) -> None:
    pay_out(s, "record-times", "coupon")


def repayment(s: Story) -> None:
    pay_out(s, "repayments", f"repay --operator {OPERATOR} --key {OPERATOR}/key")


def crowd(s: Story) -> None:
    """A coupon that takes several blocks to pay, while the workload's rows must stay on time. Its issuer holds the whole bond, in many accounts."""
    member, bond, holdings = 3000, isin(930_000_000), {account: 1000 + account for account in range(1, CROWD)}
    s.office.admit(member, range(CROWD))
    s.do(OPERATOR, f"appoint --member {member} --role issuer", "settled")
    s.office.submit(member, "crowd", "ref,kind,to_member,to_account,isin,quantity", [f"I{account:06d},ISSUE,{member},{account},{bond},{held}" for account, held in holdings.items()])
    cash = sum(holdings.values()) * AMOUNT // PER
    s.fund(cash, ISSUER, f"{member}/0")
    s.do(member, f"coupon --from {member}/0 --isin {bond} {RATE}", "settled", "large-payout")
    listed = s.office.insist(member, "positions", lambda answer: "positions" in answer)["positions"]
    paid = {int(line["account"]): int(line["quantity"]) for line in listed if line["asset"] == CURRENCY}
    owed = {account: held * AMOUNT // PER for account, held in holdings.items()}
    owed[0] = cash - sum(owed.values())
    s.expect("large-payout", "the accounts with other cash than they are owed", [], sorted(paid.items() ^ owed.items())[:4])


PLOTS = coupon, repayment
