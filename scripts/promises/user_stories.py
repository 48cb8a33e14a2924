"""Stories of a member's users, from docs/specification/users.md."""
from collections import Counter

from collateral_stories import LINK_FAILED, LINKED
from governance_stories import admit_seller
from notes import ms_of, spawn
from office import BOND, book, has_receipt, join
from story import Story


def add_user(s: Story, desk: int, rights: str) -> int:
    s.do(s.seller, f"user add --name user{desk} --public-key {s.office.make_key(desk, f'user --member {s.seller}')} {rights}", "settled", "users")
    return desk


def four_eyes(s: Story) -> None:
    """Three transfers race for a daily limit that has room for one. Then an approval races the revocation of the user whom it is for."""
    member, _ = admit_seller(s)
    clerk, chief = add_user(s, member + 10_000, "--role approve --limit bonds=100 --daily-limit bonds=150"), add_user(s, member + 20_000, "--role approve")
    s.stock(1000)
    firsts = []
    join(spawn(lambda: firsts.append(s.do(clerk, f"transfer {s.bonds} 100 --no-wait"))) for _ in range(3))
    days = [(s.office.day(ms_of(first["block_time"])), first.get("outcome")) for first in firsts]
    s.expect("users", "those that settled alone on each day", {day: 1 for day, _ in days}, Counter(day for day, outcome in days if outcome == "settled"))
    for ref in (first["ref"] for first in firsts if "step" in first):
        s.office.run(clerk, f"approve {ref}", 3)
        s.reaches("users", member, ref, step="awaiting approval")
        while s.office.insist(member, f"status {ref}")["status"] == "open":
            s.office.run(chief, f"approve {ref}")
        s.expect("users", "once approved", "settled", s.ending(member, ref)["outcome"])
    s.do(clerk, f"transfer {s.bonds} 101 --no-wait", "awaiting approval", "users", s.trade)
    rival = spawn(s.office.run, chief, f"approve {s.trade}")
    # Run again, this command finds no such user and gives no receipt: see docs/known-issues.md.
    s.office.run(member, f"user revoke --name user{clerk} --ref {s.ref('revoke')}")
    while not has_receipt(revoked := s.office.run(member, f"status {s.ref('revoke')}")):
        s.office.run(member, f"user revoke --name user{clerk} --ref {s.ref('revoke')}")
    s.expect("users", "the revocation", "settled", revoked["outcome"])
    rival.join()
    ending = s.ending(member)
    s.expect("users", f"it is {ending['outcome']} by the revocation", True, ending["outcome"] in ("settled", "cancelled") and int(ending["height"]) <= int(revoked["height"]))
    s.office.run(clerk, f"transfer {s.bonds} 1 --ref {s.ref('revoked')}", 3)
    s.do(member, "void", "cancelled", "users", s.ref("revoked"))
    book(s.source, s.target, BOND, 300 + 101 * (ending["outcome"] == "settled"))


def colleagues(s: Story) -> None:
    """Ben links to Anna's trade, and she sends one under a ref that his link names. Only `--link-colleague` binds them."""
    member, _ = admit_seller(s)
    anna, ben = (add_user(s, member + desk, "--role instruct --limit bonds=1000 --daily-limit bonds=10000") for desk in (10_000, 20_000))
    s.stock(50)
    send, his, named = f"transfer --wait-if-short --no-wait {s.bonds}", s.ref("his"), s.ref("named")
    s.do(anna, f"{send} 100", "awaiting securities", "colleagues", s.trade)
    link = s.draw.choice(["--with", "--after"])
    s.do(s.draw.choice([ben, member]), f"{send} 1 {link} {s.trade}", "not permitted", "colleagues")
    s.do(ben, f"{send} 2 {link} {named} --link-colleague", "the linked instruction is not open", "colleagues")
    s.do(ben, f"{send} 4 {link} {named}", LINKED, "colleagues", his)
    s.do(anna, f"{s.draw.choice([send, f'transfer {s.bonds}'])} 8", "not permitted", "colleagues", named)
    s.reaches("colleagues", member, his, outcome=LINK_FAILED)
    s.do(ben, f"{send} 16 {link} {s.trade} --link-colleague", ref=s.ref("bound"))
    height = int(s.stock(66)["height"])
    endings = [s.ending(member, ref) for ref in (s.trade, s.ref("bound"))]
    s.expect("colleagues", "both settled, once covered", [["settled", True]] * 2, [[ending["outcome"], int(ending["height"]) >= height] for ending in endings])
    book(s.source, s.target, BOND, 116)


PLOTS = (four_eyes,)
