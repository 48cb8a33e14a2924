"""Stories of refs and trades, from docs/refs.md and docs/specification/lifecycle.md."""
import uuid

from notes import ms_of, now_ms, spawn, text_of
from office import BOND, BUYER, CURRENCY, FORGETFUL, SELLER, book, join
from story import PRICE, QUANTITY, Story

TOLERANCE_MS = 2000
DRAFTS = 6


def plain(s: Story) -> None:
    s.stock(1000)
    s.fund(50_000)
    s.do(SELLER, f"transfer {s.bonds} 400 --currency {CURRENCY} --amount 123.45 --key {BUYER}/key", "settled", ref=s.trade)
    book(s.source, s.target, BOND, 400)
    book(s.target, s.source, CURRENCY, 12_345)
    reuse = s.do(SELLER, f"transfer {s.bonds} 1", "ref already used", "send-again", s.trade)
    s.expect("send-again", "the quantity of the ref's first use", "400", reuse.get("first", {}).get("quantity"))
    s.do(SELLER, f"transfer {s.bonds} 601", "short of securities", ref=s.ref("short"))
    s.stock(1)
    s.do(SELLER, f"transfer {s.bonds} 601", "short of securities", "send-again", s.ref("short"))


def void(s: Story) -> None:
    """A transfer races the voiding of its ref, and both must tell of the same winner. Then each in turn comes first."""
    s.stock(30)
    transfer = f"transfer {s.bonds} 10"
    rival = spawn(s.office.run, SELLER, f"{transfer} --ref {s.trade}", s.draw.uniform(0.05, 1))
    is_void = s.do(SELLER, "void", ref=s.trade)["kind"] == "VOID"
    rival.join()
    s.do(SELLER, transfer, "ref already used" if is_void else "settled", "void", s.trade)
    s.do(SELLER, "void", "cancelled", "void", s.ref("void"))
    s.do(SELLER, transfer, "ref already used", "void", s.ref("void"))
    s.do(SELLER, transfer, "settled", "void", s.ref("paid"))
    s.do(SELLER, "void", "settled", "void", s.ref("paid"))
    book(s.source, s.target, BOND, 10 if is_void else 20)


def submit_twice(s: Story, member: int, refs: list[str]) -> None:
    lines = [f"{ref},FOP,{member},0,{BUYER},{s.number},{BOND},{quantity}" for quantity, ref in enumerate(refs, 1)]
    first, second = (s.office.submit(member, s.ref("file"), "ref,kind,from_member,from_account,to_member,to_account,isin,quantity", lines) for _ in range(2))
    s.expect("send-again", "a file's lines, at its second run", first["lines"], second["lines"])
    book(f"{member}/0", s.target, BOND, sum(range(len(refs) + 1)))


def file(s: Story) -> None:
    submit_twice(s, SELLER, [s.ref(f"line{line}") for line in range(40)])


def random_refs_on_new_machines(s: Story) -> None:
    submit_twice(s, FORGETFUL, [uuid.UUID(int=s.draw.getrandbits(128)).hex for _ in range(120)])


def dated(s: Story) -> None:
    s.stock(10)
    due = ms_of(s.do(SELLER, f"transfer {s.bonds} 10 --trade-date {s.today} --settlement-date T+1 --no-wait", ref=s.trade)["due"])
    ending = s.ending(SELLER)
    s.expect("dates", "it settled, and not early", ["settled", True], [ending["outcome"], due <= min(ms_of(ending["block_time"]), now_ms() + TOLERANCE_MS)])
    book(s.source, s.target, BOND, 10)


def give_up(s: Story) -> None:
    """The bonds come at about the give-up time. The trade settles if their block is dated by then, and only then."""
    last_ms = (now_ms() // 1000 + 6) * 1000
    s.do(SELLER, f"transfer {s.bonds} 10 --give-up {text_of(last_ms)} --no-wait", ref=s.trade)
    s.office.sleep(max(0, (last_ms - now_ms()) / 1000 - s.draw.uniform(0, 2.5)))
    is_in_time = ms_of(s.stock(10)["block_time"]) <= last_ms
    s.expect("dates", "it settled", is_in_time, s.ending(SELLER)["outcome"] == "settled")
    book(s.source, s.target, BOND, 10 * is_in_time)


def hold(s: Story) -> None:
    holder, other = s.draw.sample([SELLER, BUYER], 2)
    s.match()
    s.do(holder, f"hold --target {s.trade}", "settled", "holds")
    s.stock(QUANTITY)
    s.do(other, f"release --target {s.trade}")
    s.reaches("holds", holder, step="on hold")
    released = s.do(holder, f"release --target {s.trade}", "settled", "holds")
    ending = s.ending(BUYER)
    s.expect("holds", "it settled, and only once released", ["settled", True], [ending["outcome"], int(ending["height"]) >= int(released["height"])])
    s.book_trade()
    s.do(holder, f"hold --target {s.trade}", "not open", "holds")


def parts(s: Story) -> None:
    s.stock(300)
    s.match("--partial")
    s.reaches("parts", BUYER, total_quantity="300", total_amount="29999")
    s.stock(333)
    s.reaches("parts", SELLER, total_quantity="633", total_amount="63299")
    is_cancelled = s.draw.random() < 0.5
    for member in (SELLER, BUYER) if is_cancelled else ():
        s.do(member, f"cancel --target {s.trade} --no-wait")
    s.stock(400)
    ending, expected = s.ending(BUYER), ["cancelled", "633", "63299"] if is_cancelled else ["settled", "1000", "99999"]
    s.expect("parts", "the ending and its totals", expected, [ending.get(name) for name in ("outcome", "total_quantity", "total_amount")])
    s.book_trade(int(expected[1]))


def priority(s: Story) -> None:
    s.fund(PRICE)
    for ref, flags in (s.ref("normal"), ""), (s.trade, "--priority top"):
        s.instruct(SELLER, flags, ref)
        s.instruct(BUYER, "", ref)
    s.stock(QUANTITY)
    s.expect("priority", "the later trade, with top priority", "settled", s.ending(BUYER)["outcome"])
    s.book_trade()
    s.reaches("priority", SELLER, s.ref("normal"), step="awaiting securities")


def cancel_alone(s: Story) -> None:
    s.instruct(SELLER, ref=s.ref("unmatched"))
    s.do(SELLER, f"cancel --target {s.ref('unmatched')}", "settled", "cancellation")
    s.match()
    s.do(BUYER, f"cancel --target {s.trade} --no-wait", "cancellation requested", "cancellation", s.ref("cancel"))
    s.stock(QUANTITY)
    s.expect("cancellation", "one side alone asked", ["settled", "nothing to cancel"], [s.ending(SELLER)["outcome"], s.ending(BUYER, s.ref("cancel"))["outcome"]])
    s.book_trade()


def cancel_race(s: Story) -> None:
    s.match()
    s.do(SELLER, f"cancel --target {s.trade} --no-wait", "cancellation requested", "cancellation", s.ref("cancel"))
    rival = spawn(s.stock, QUANTITY)
    second = s.do(BUYER, f"cancel --target {s.trade}")["outcome"]
    rival.join()
    got = [s.ending(SELLER, s.ref("cancel"))["outcome"], s.ending(SELLER)["outcome"], s.ending(BUYER)["outcome"]]
    s.expect("cancellation", "both asked as the bonds came", [second] + ["cancelled" if second == "settled" else "settled"] * 2, got)
    s.book_trade(0 if second == "settled" else QUANTITY)


def marks(s: Story) -> None:
    """A release comes again under another ref, after a second hold."""
    s.do(SELLER, f"transfer {s.bonds} 10 --hold --wait-if-short --no-wait", "on hold", "marks", s.trade)
    first, again, other = (f"~{s.number}.={mark}{copy:013d}" for mark, copy in (("RELEASE1", 1), ("RELEASE1", 2), ("RELEASE2", 1)))
    s.do(SELLER, f"release --target {s.trade}", "settled", "marks", first)
    s.do(SELLER, f"hold --target {s.trade}", "settled", "marks")
    s.stock(10)
    s.do(SELLER, f"release --target {s.trade}", "repeated request", "marks", again)
    s.reaches("marks", SELLER, step="on hold")
    s.do(SELLER, f"release --target {s.trade}", "settled", "marks", other)
    s.expect("marks", "once released by another mark", "settled", s.ending(SELLER)["outcome"])
    book(s.source, s.target, BOND, 10)


def dispatch(s: Story) -> None:
    """Transfers that demand a dispatch are sent with none, with a stranger's, and with one that is dated ahead."""
    s.stock(3)
    signer, sent_ms = s.office.signer(SELLER), now_ms() + 8000
    bare, foreign, ahead = (signer.transfer(s.ref(name), SELLER, str(s.number), "0", BOND, demands_dispatch=True) for name in ("bare", "foreign", "trade"))
    while not s.office.post(signer.dispatch(ahead, sent_ms)):
        s.office.post(bare)
        s.office.post(s.office.signer(BUYER).dispatch(foreign, now_ms()))
        s.office.sleep(1)
    ending = s.ending(SELLER)
    s.expect("dispatches", "it settled, and not before its sending", ["settled", True], [ending["outcome"], ms_of(ending["block_time"]) >= sent_ms - TOLERANCE_MS])
    book(s.source, f"{SELLER}/0", BOND, 1)
    for name in "bare", "foreign":
        s.do(SELLER, "void", "cancelled", "dispatches", s.ref(name))


def drafts(s: Story) -> None:
    """They are signed together, and submitted one by one without a key, so that some come while the chain's time stands still."""
    s.stock(DRAFTS)

    def send(name: str, delay_seconds: float) -> None:
        while not (s.office.home / name).exists():
            s.office.run(SELLER, f"transfer {s.bonds} 1 --ref {name} --draft {name}")
        s.office.sleep(delay_seconds)
        sent_ms, ending = now_ms(), s.office.insist(BUYER, f"cosign {name} --submit")
        s.expect("drafts", f"{name} settled, and not as of before its sending", ["settled", True], [ending["outcome"], ms_of(ending["block_time"]) >= sent_ms - TOLERANCE_MS])

    join(spawn(send, s.ref(f"draft{place}"), 1 + 2.5 * place) for place in range(DRAFTS))
    book(s.source, s.target, BOND, DRAFTS)


# Release 0.1 has none of these.
OF_FORMAT_2 = drafts, dispatch, marks
PLOTS = dated, give_up, plain, hold, file, parts, void, cancel_alone, random_refs_on_new_machines, cancel_race, priority
