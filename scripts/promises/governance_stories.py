"""Stories of keys, offices and amendments, from docs/specification/governance.md."""
from notes import Line, now_ms
from office import BOND, BUYER, ISSUER, OPERATOR, book, has_receipt, isin
from payout_stories import RATE
from story import QUANTITY, Story

# The validator that a case must have equivocate before it tells `conviction`.
CULPRIT = 1


def admit_seller(s: Story) -> tuple[int, int]:
    """A member for this story alone, and the desk for its next key."""
    member = 2000 + s.number
    s.office.admit(member, [s.number])
    s.cast(member, BUYER)
    return member, member + 500


def announce_coupon(s: Story, member: int) -> str:
    """Makes the member the issuer of a bond, with a coupon that is far off."""
    bond, date = isin(920_000_000 + s.number), s.office.date(now_ms() + 200 * s.office.day_ms)
    s.do(OPERATOR, f"appoint --member {member} --role issuer", "settled", "offices")
    s.do(member, f"issue --to {s.source} --isin {bond} --quantity 500", "settled", "offices")
    s.do(member, f"coupon --from {s.source} --isin {bond} {RATE} --record-date {date} --no-wait", "awaiting date", "offices", s.ref("coupon"))
    return bond


def revocation(s: Story) -> None:
    old, new = admit_seller(s)
    s.office.make_key(new, f"member --member {old} --version 1")
    announce_coupon(s, old)
    s.match()
    s.instruct(old, ref=s.ref("unmatched"))
    s.do(old, f"cancel --target {s.trade} --no-wait", "cancellation requested", "revocation", s.ref("cancel"))
    # Once it has settled, only the new key can learn so.
    while not has_receipt(s.office.run(old, f"replace-key --new-key {new}/key --cancel-waiting --ref {s.ref('key')}")):
        if has_receipt(s.office.run(new, f"status {s.ref('key')}")):
            break
    for name in "unmatched", "cancel", "coupon":
        s.expect("revocation", f"the ending of {name}", "cancelled", s.ending(new, s.ref(name))["outcome"])
    s.stock(QUANTITY + 1)
    s.office.run(old, f"transfer {s.bonds} 1 --ref {s.ref('stolen')}", 3)
    s.do(new, "void", "cancelled", "revocation", s.ref("stolen"))
    s.reaches("revocation", BUYER, step="on hold")
    s.do(new, f"release --target {s.trade}", "settled", "revocation")
    s.expect("revocation", "the agreed trade, once released", "settled", s.ending(BUYER)["outcome"])
    s.book_trade()


def dismissal(s: Story) -> None:
    member, _ = admit_seller(s)
    bond = announce_coupon(s, member)
    s.do(OPERATOR, f"dismiss --member {member} --role issuer", "settled", "offices")
    s.expect("offices", "a dismissed issuer's coupon", "not permitted", s.ending(member, s.ref("coupon"))["outcome"])
    issue = f"issue --to {s.target} --isin {bond} --quantity 7"
    for issuer in member, ISSUER:
        s.do(issuer, issue, "not permitted", "offices")
    s.do(member, f"transfer --from {s.source} --to {s.target} --isin {bond} --quantity 100", "settled", "offices")
    s.do(OPERATOR, f"assign --member {ISSUER} --asset {bond}", "settled", "offices")
    s.do(ISSUER, issue, "settled", "offices")
    book("", s.target, bond, 107)


def notice(s: Story) -> None:
    """A member objects to a new key while it is suspended."""
    member, new = admit_seller(s)
    key = f"--member {member} --version 1 --public-key {s.office.make_key(new, f'member --member {member} --version 1')}"
    s.stock(2)
    s.do(OPERATOR, f"announce-key {key}", "settled", "notices")
    s.do(OPERATOR, f"restore-key {key}", "the notice has not run out", "notices")
    s.do(OPERATOR, f"suspend --member {member}", "settled", "notices")
    s.do(member, f"transfer {s.bonds} 1", "member suspended", "notices")
    s.do(member, "object", "settled", "notices")
    s.do(OPERATOR, f"restore-key {key}", "no such notice", "notices")
    s.do(OPERATOR, f"reinstate --member {member}", "settled", "notices")
    s.do(member, f"transfer {s.bonds} 1", "settled", "notices")
    book(s.source, s.target, BOND, 1)


def read_governance(s: Story, after: Line) -> Line:
    return s.office.insist(OPERATOR, "governance", lambda answer: answer.get("final_height", -1) >= int(after["height"]))


def retraction(s: Story) -> None:
    """No build supports the version, so the upgrade waits until it is taken back."""
    first, again = (s.office.insist(OPERATOR, f"upgrade --version 99 --ref {s.ref('upgrade')}") for _ in range(2))
    waiting = [amendment["serial"] for amendment in read_governance(s, again)["amendments"] if "version 99" in amendment["does"][0]]
    s.expect("retraction", "a repeat's height, and the amendments made", [first["height"], 1], [again["height"], len(waiting)])
    s.do(OPERATOR, f"retract --serial {waiting[0]}", "settled", "retraction")
    state = read_governance(s, s.do(OPERATOR, f"retract --serial {waiting[0]}", "nothing to retract", "retraction"))
    s.expect("retraction", "it waits, or is in force", False, state["version"] == 99 or any(amendment["serial"] in waiting for amendment in state["amendments"]))


def conviction(s: Story) -> None:
    stakes = [line["stake"] for line in read_governance(s, {"height": 0})["validators"]]
    expected = [*stakes[:CULPRIT], "0", *stakes[CULPRIT + 1 :]]
    while stakes[CULPRIT] != "0":
        for validator in CULPRIT + 1, CULPRIT:
            s.office.run(BUYER, f"convict --validator {validator}")
        s.office.sleep(2)
        stakes = [line["stake"] for line in read_governance(s, {"height": 0})["validators"]]
    s.expect("conviction", "the stakes", expected, stakes)


PLOTS = revocation, dismissal, notice
