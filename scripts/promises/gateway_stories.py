"""Stories of two back offices that speak ISO 20022, from docs/iso20022.md."""
from gateway import CANCEL, HOLD, INSTRUCTION
from office import BOND, CURRENCY, ISO_BUYER, ISO_SELLER
from story import PRICE, QUANTITY, Story

SIDES = {
    ISO_SELLER: {"way": "DELI", "side": "RcvgSttlmPties", "other": ISO_BUYER, "sign": "CRDT"},
    ISO_BUYER: {"way": "RECE", "side": "DlvrgSttlmPties", "other": ISO_SELLER, "sign": "DBIT"},
}


def send(s: Story, member: int, template: str, **fields: str) -> str:
    usual = {"ref": s.trade, "date": s.today, "bond": BOND, "currency": CURRENCY, "account": s.number, "their_account": s.number, "hold": "false", "partial": "NPAR"}
    return s.gateways[member].send(template.format(**usual | SIDES[member] | fields))


def await_confirmations(s: Story, quantity: int) -> None:
    for gateway in s.gateways.values():
        gateway.wait("sese.025", f">{s.trade}<", f"<SttldQty><Qty><FaceAmt>{quantity}<")


def iso_twice(s: Story) -> None:
    """The seller's first message names an account that is not open, and uses its TxId up. The trade is then sent three times under another."""
    s.cast(*SIDES)
    s.stock(3 * QUANTITY)
    s.fund(3 * PRICE)
    reply = s.gateways[ISO_SELLER].wait(send(s, ISO_SELLER, INSTRUCTION, ref=s.ref("refused"), their_account="nowhere"), "sese.024")
    s.expect("messages", "an account that is not open gets SAFE", True, ">SAFE<" in reply)
    reply = s.gateways[ISO_SELLER].wait(send(s, ISO_SELLER, INSTRUCTION, ref=s.ref("refused")), "sese.024")
    s.expect("messages", "a TxId that the ledger has refused gets REFE", True, ">REFE<" in reply)
    repeats = [(member, send(s, member, INSTRUCTION)) for member in [*SIDES] * 2][2:]
    await_confirmations(s, QUANTITY)
    for member, name in repeats + [(member, send(s, member, INSTRUCTION)) for member in SIDES]:
        s.expect("messages", f"the repeat {name} gets REFE", True, ">REFE<" in s.gateways[member].wait(name, "sese.024"))
    s.book_trade()


def iso_hold(s: Story) -> None:
    """The hold follows the instruction at once, and must reach the ledger after it."""
    s.cast(*SIDES)
    s.fund(PRICE)
    for member in SIDES:
        send(s, member, INSTRUCTION)
    s.expect("messages", "the hold is completed", True, "<Cmpltd" in s.gateways[ISO_BUYER].wait(send(s, ISO_BUYER, HOLD, hold="true"), "sese.031"))
    s.stock(QUANTITY)
    s.gateways[ISO_SELLER].wait(f">{s.trade}<", ">PRCY<")
    s.expect("holds", "confirmations while it is held", [], s.gateways[ISO_BUYER].having("sese.025", f">{s.trade}<"))
    send(s, ISO_BUYER, HOLD, hold="false")
    await_confirmations(s, QUANTITY)
    s.book_trade()


def iso_parts(s: Story) -> None:
    s.cast(*SIDES)
    s.stock(300)
    s.fund(PRICE)
    for member in SIDES:
        send(s, member, INSTRUCTION, partial="PART")
    await_confirmations(s, 300)
    s.stock(333)
    await_confirmations(s, 333)
    for member, name in [(member, send(s, member, CANCEL)) for member in SIDES]:
        s.gateways[member].wait(name, "sese.027", "<Canc>")
    s.stock(400)
    s.book_trade(633)


PLOTS = iso_twice, iso_hold, iso_parts
