"""Judges all that the gateways wrote, against their members' feeds."""
import re
from collections import Counter

from books import Movement, held_before, movements, whole_feeds
from days import DAY_MS, Calendar
from notes import Line, ms_of
from office import CURRENCY, ISO_BUYER, ISO_SELLER
from record import Record, Verdict

# A day's statement may wait for a checkpoint, and for a gateway that is down.
STATEMENT_DELAY_MS = 90_000


def field(xml: str, name: str) -> str:
    """The first text inside that element."""
    found = re.search(f"<{name}>(?:<[A-Za-z]+[^>]*>)*([^<]*)", xml)
    return found[1] if found else ""


def balance(xml: str, name: str) -> int:
    return int(field(xml.partition(f"<{name}>")[2], "FaceAmt"))


def judge_advices(verdict: Verdict, replies: list[Line], postings: list[Movement]) -> None:
    accepted, confirmed, traded = set(), Counter(), Counter()
    for number, reply in enumerate(replies, 1):
        name, xml = reply["name"], reply["xml"]
        verdict.expect(int(name[:12]) == number, "reply number", number, "is", name)
        if ".sese.024" in name:
            ref = field(xml, "AcctOwnrTxId")
            verdict.expect(ref not in accepted or "<Rjctd>" not in xml or ">REFE<" in xml, ref, "was accepted, and is rejected in", name)
            accepted |= {ref} if "<AckdAccptd>" in xml else set()
        elif ".sese.025" in name:
            confirmed[field(xml, "SfkpgAcct")] += int(field(xml, "SttldQty")) * (1 if ">RECE<" in xml else -1)
    for posting in (posting for posting in postings if posting.kind not in ("ISSUE", "PRINCIPAL")):
        traded[posting.account] += posting.quantity
    for account in {*traded, *confirmed}:
        verdict.expect(traded[account] == confirmed[account], "account", account, "was confirmed", confirmed[account], "but the ledger moved", traded[account])


def judge_statements(verdict: Verdict, record: Record, replies: list[Line], postings: list[Movement]) -> None:
    day_ms, first_ms, stated = record.genesis["settlement"]["day_ms"], record.genesis["time_ms"], Counter()

    def held(account: str, day: int) -> dict[str, int]:
        """As that day begins."""
        own = [posting for posting in postings if posting.account == account]
        return {bond: quantity for (_, bond), quantity in held_before(own, first_ms + day * day_ms).items()}

    for reply in (reply for reply in replies if reply["name"][13:21] in ("semt.002", "semt.017")):
        name, xml = reply["name"], reply["xml"]
        account, day = field(xml, "SfkpgAcct"), ms_of(field(xml, "StmtId") + "T00:00:00Z") // DAY_MS - first_ms // DAY_MS
        stated[name[13:21], account, day] += 1
        if ".semt.002" in name:
            said = {field(part, "ISIN"): balance(part, "AggtBal") for part in xml.split("<BalForAcct>")[1:]}
            verdict.expect(said == held(account, day + 1), name, "has", said, "but the ledger", held(account, day + 1))
        for part in xml.split("<FinInstrmDtls>")[1:] if ".semt.017" in name else []:
            posted = sum(int(field(entry, "PstngQty")) * (1 if field(entry, "SctiesMvmntTp") == "RECE" else -1) for entry in part.split("<Tx>")[1:])
            opening, closing = (held(account, day).get(field(part, "ISIN"), 0) for day in (day, day + 1))
            said = balance(part, "OpngBal"), posted, balance(part, "ClsgBal")
            verdict.expect(said == (opening, closing - opening, closing), name, "has", said, "but the ledger went from", opening, "to", closing)
    latest = max((day for _, _, day in stated), default=-1)
    owed = max(latest, (record.notes("finished")[0]["unix_ms"] - STATEMENT_DELAY_MS - first_ms) // day_ms)
    for account in {posting.account for posting in postings}:
        for day in (day for day in range(owed) if held(account, day + 1)):
            counts = [stated[kind, account, day] for kind in ("semt.002", "semt.017")]
            verdict.expect(counts == [1, 1], "account", account, "has", counts, "statements for day", day)


def cents(xml: str) -> int:
    """The first amount, with its sign."""
    whole, _, fraction = re.findall("<Amt [^>]*>([^<]*)", xml)[0].partition(".")
    return int(whole + fraction.ljust(2, "0")) * (1 if field(xml, "CdtDbtInd") == "CRDT" else -1)


def judge_cash(verdict: Verdict, record: Record, replies: list[Line], postings: list[Movement]) -> None:
    """Each movement has one notification, and a day's statement has that day's movements and balances."""
    calendar, stated = Calendar(record.genesis), Counter()
    notified = Counter((field(reply["xml"], "Acct"), cents(reply["xml"])) for reply in replies if ".camt.054" in reply["name"])
    moved = Counter((posting.account, posting.quantity) for posting in postings)
    verdict.expect(notified == moved, "the notifications and the feed differ in", sorted(notified.items() ^ moved.items())[:4])
    for reply in (reply for reply in replies if ".camt.053" in reply["name"]):
        xml = reply["xml"]
        account, day = field(xml, "Acct"), ms_of(field(xml, "Stmt") + "T00:00:00Z") // DAY_MS - calendar.first_ms // DAY_MS
        own = [(calendar.day(posting.time_ms), posting.quantity) for posting in postings if posting.account == account]
        true = [sum(amount for when, amount in own if when < end) for end in (day, day + 1)], [amount for when, amount in own if when == day]
        said = [cents(xml.partition(code)[2]) for code in (">OPBD<", ">CLBD<")], [cents(entry) for entry in xml.split("<Ntry>")[1:]]
        verdict.expect(said == true, reply["name"], "has", said, "but the ledger", true)
        stated[account, day] += 1
    owed = max([calendar.day(record.notes("finished")[0]["unix_ms"] - STATEMENT_DELAY_MS), *(day for _, day in stated)])
    for day in range(owed):
        for account, _ in held_before(postings, calendar.first_ms + (day + 1) * calendar.day_ms):
            verdict.expect(stated[account, day] == 1, "account", account, "has", stated[account, day], "cash statements for day", day)


def check(record: Record) -> list[Verdict]:
    advices, statements, cash, feeds = Verdict("gateway"), Verdict("daily-statements"), Verdict("cash-reports"), whole_feeds(record)
    for life in record.notes("gateway-life"):
        advices.expect(life["ended_by_itself"] is None, life)
    for member in {ISO_SELLER, ISO_BUYER} & feeds.keys() if record.notes("finished") else ():
        # A listing of a directory can miss a file that is being added, so replies may have been noted out of order.
        replies = sorted((line for line in record.notes("reply") if line["member"] == member), key=lambda reply: reply["name"])
        answered = {reply["name"].split(".")[-2] for reply in replies}
        for message in (line for line in record.notes("message") if line["member"] == member):
            advices.expect(message["name"] in answered, "message", message["name"], "of member", member, "has no reply")
        postings = [movement for movement in movements(feeds[member]) if movement.asset != CURRENCY]
        judge_advices(advices, replies, postings)
        judge_statements(statements, record, replies, postings)
        judge_cash(cash, record, replies, [movement for movement in movements(feeds[member]) if movement.asset == CURRENCY])
    return [advices, statements, cash]
