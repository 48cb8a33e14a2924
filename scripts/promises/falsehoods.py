"""Single lies in a record, each with the check that must notice it. doctor.py has those about the bench's own rows."""
import base64
import struct
from collections.abc import Callable

import books
import canaries
import clock
from days import Calendar
from notes import Line
from office import ISSUER, SELLER
from receipts import Reader, with_changed_signature
from record import Record, is_quorum

Changes = dict[str, Callable[[list[Line]], list[Line]]]
LATE_MS = 60_000


def each(name: str, holds: Callable[[Line], object], change: Callable[[Line], object], which: slice = slice(None)) -> Changes:
    def apply(lines: list[Line]) -> list[Line]:
        for line in list(filter(holds, lines))[which]:
            change(line)
        return lines

    return {name: apply}


def last(name: str, holds: Callable[[Line], object], change: Callable[[Line], object]) -> Changes:
    return each(name, holds, change, slice(-1, None))


def noted(call: str, change: Callable[[Line], object], holds: Callable[[Line], object] = bool) -> Changes:
    return last("polls", lambda line: line["call"] == call and holds(line), change)


def without(name: str, holds: Callable[[Line], object]) -> Changes:
    return {name: lambda lines: [line for line in lines if not holds(line)]}


def setting(**fields: object) -> Callable[[Line], None]:
    return lambda line: line.update(fields)


def one_signer(certificate: int) -> Changes:
    def change(sample: Line) -> None:
        reader = Reader(finality := bytes.fromhex(sample["receipt"]["finality"]))
        reader.headers()
        for _ in range(certificate):
            reader.certificate()
        start = reader.tell() + len(reader.read(53))
        reader.sized()
        sample["receipt"]["finality"] = (finality[:start] + b"\1\2" + reader.read()).hex()

    return last("receipts", lambda sample: "block_hash" in sample["receipt"], change)


def says(old: str, new: list[object]) -> Changes:
    """A node's last word on an early canary."""
    return noted("GetStatus", lambda line: line["said"].update({min(line["said"]): new}), lambda line: min(line["said"]) < old)


def reply(kind: str, text: str) -> Changes:
    return noted("reply", lambda line: line.update(xml=line["xml"].replace(text, text + "1", 1)), lambda line: kind in line["name"] and text in line["xml"])


def date_early(line: Line) -> None:
    """The time is 49 bytes into a proof."""
    proofs = map(base64.b64decode, line["proofs"])
    line["proofs"] = [base64.b64encode(proof[:49] + struct.pack(">Q", int.from_bytes(proof[49:57], "big") - 5000) + proof[57:]).decode() for proof in proofs]


def drop_outcomes(feed: Line) -> None:
    """The rest are numbered anew, so that only a receipt shows the gap."""
    kept = [outcome for outcome in feed["outcomes"] if outcome["ref"] != feed["outcomes"][-1]["ref"] and outcome["kind"] != "FOP"]
    feed["outcomes"] = [outcome | {"number": number} for number, outcome in enumerate(kept)]


def in_time(record: Record) -> list[tuple[str, Changes]]:
    stalls = [(played, until) for _, until, played, network in clock.states(record) if not is_quorum(network.could_sign_together())]
    return [
        ("stalls-safely", each("answers", lambda line: any(since < line.get("sent_ms", 0) < until for since, until in stalls), lambda line: line.update(answered_ms=line["sent_ms"]))),
        ("keeps-confirming", {name: without(name, lambda line: 10_000 < line.get("answered_ms", 0) < 22_000)[name] for name in ("answers", "steps")}),
        ("quick-fallback", without("observations", lambda line: 10_000 < line.get("at_ms", 0) < record.rows[-1].at_ms)),
        ("resumes", each("answers", bool, setting(answered_ms=10**9))),
        ("full-rate", last("answers", bool, setting(answered_ms=10**9))),
        ("votes-in-time", without("events", lambda line: line["kind"] == "voted")),
        ("never-early", last("answers", lambda line: record.rows[line.get("row", 0)].due_ms > 5000 and line["outcome"] == "settled", setting(answered_ms=2999))),
        ("backdating", noted("chain", date_early)),
        ("commands-in-time", each("polls", lambda line: line["call"] == "command", lambda line: line.update(unix_ms=line["unix_ms"] + LATE_MS))),
        *((check, without("polls", lambda line: "node" in line)) for check in ("stampede", "hung-replaced", "damage-mended")),
        ("no-vote-flood", each("samples", bool, setting(cpu_ms=10**9))),
        ("flat-stall", each("samples", bool, lambda line: line.update(rss_bytes=line.get("at_ms", 0)))),
        ("flat-disk", each("samples", bool, lambda line: line.update(disk_bytes=line.get("at_ms", 0)))),
    ]


def of_nodes() -> list[tuple[str, Changes]]:
    return [
        ("receipts", one_signer(0)),
        ("receipts", one_signer(1)),
        ("signatures", last("receipts", bool, lambda sample: sample.update(receipt=with_changed_signature(sample["receipt"])))),
        ("one-chain", each("observations", lambda line: line["status"] == "final", setting(block_hash="00"), slice(50, 51))),
        ("polled-heights", noted("ListPositions", lambda line: line.update(height=line["height"] - 20))),
        ("polled-stages", noted("ListBlocks", setting(stage="STAGE_ATTESTED"))),
        ("polled-stages", noted("ListBlocks", setting(hash="00"), lambda line: line["height"] < 30)),
        ("polled-outcomes", says("CANARY-000020", ["STAGE_UNKNOWN", 0, "", "", 0])),
        ("polled-outcomes", says("CANARY-000020", ["STAGE_ATTESTED", 0, "settled", "", 10**6])),
        ("canaries-once", noted("ListPositions", setting(held={canaries.SOURCE: 1, canaries.TARGET: canaries.SUPPLY - 1}))),
        ("catches-up-first", noted("ListPositions", setting(height=1))),
        ("no-theft", noted("theft", setting(stage="STAGE_PENDING"))),
        ("privacy", noted("privacy", setting(leaked=True))),
        ("own-receipts", noted("canary-receipt", setting(ref="ANOTHER"))),
        ("restarts", noted("restarted", setting(has_moved=False))),
        ("never-lost", noted("chain", lambda line: line.update(proofs=line["proofs"][:20]))),
        ("history-kept", noted("archives", lambda line: line.update(validators=line["validators"][:2]))),
        ("alarms", noted("alarms", lambda line: line["heights"].update({"observers/0": 5}))),
        ("evidence", noted("accused", setting(validators=[0]))),
        ("feeds", noted("feed", lambda line: line["outcomes"].pop(0))),
        ("feeds", noted("feed", drop_outcomes, lambda line: line["member"] <= SELLER)),
    ]


def of_desks() -> list[tuple[str, Changes]]:
    days = [("opening", {"account": "1", "asset": "XXX", "quantity": "1"}), ("waiting", {"kind": "FOP", "ref": "NEVER"}), ("failed", {"kind": "FOP", "ref": "NEVER"})]
    return [
        *((topic, noted("expect", setting(got="something else"), lambda line, topic=topic: line["promise"] == topic)) for topic in books.TOPICS),
        ("send-again", each("polls", lambda line: line["call"] == "command" and "height" in line["answer"], lambda line: line["answer"].update(height=str(line["unix_ms"])))),
        ("stories-end", noted("story", setting(is_over=False))),
        ("books", noted("closing", lambda line: line["statement"]["movements"].pop(), lambda line: line["member"] == SELLER)),
        ("books", noted("closing", lambda line: line["exported"].pop(), lambda line: line["member"] == SELLER)),
        *(("past-statements", noted("past-day", lambda line, name=name, entry=entry: line["statement"][name].append(entry | {"sender": str(line["member"])}))) for name, entry in days),
        ("gateway", reply(".sese.025", "<SttldQty><Qty><FaceAmt>")),
        ("gateway", without("polls", lambda line: line["call"] == "reply" and int(line["name"][:12]) == 2)),
        ("daily-statements", reply(".semt.002", "<FaceAmt>")),
    ]


def in_feeds(holds: Callable[[Line], object], change: Callable[[Line], object]) -> Changes:
    """Changes each such outcome that the seller's or the issuer's feed has."""
    return each("polls", lambda line: line["call"] == "feed" and line["member"] in (SELLER, ISSUER), lambda feed: list(map(change, filter(holds, feed["outcomes"]))))


def shift(by_ms: float) -> Callable[[Line], None]:
    def change(outcome: Line) -> None:
        outcome.update(block_ms=books.time_of(outcome) + by_ms)
        outcome.pop("as_of", None)

    return change


def of_the_market(record: Record) -> list[tuple[str, Changes]]:
    calendar = Calendar(record.genesis)

    def is_purchase(outcome: Line) -> bool:
        return outcome["ref"].endswith("-purchase") and outcome.get("outcome") == "settled"

    return [
        ("linked-groups", in_feeds(is_purchase, setting(outcome="lapsed", moved_quantity="0", moved_amount="0"))),
        ("linked-groups", in_feeds(is_purchase, setting(moved_quantity="1"))),
        ("linked-groups", in_feeds(is_purchase, setting(height=10**6))),
        ("linked-groups", in_feeds(lambda outcome: "after" in outcome, setting(moved_quantity="1"))),
        ("repo-legs", in_feeds(lambda outcome: "leg" in outcome, shift(-10**6))),
        ("repo-legs", in_feeds(lambda outcome: outcome.get("step") == "repo opened", setting(moved_quantity="0", moved_amount="0"))),
        ("pledged-stays", in_feeds(lambda outcome: outcome["kind"] == "END_PLEDGE", setting(sender=str(SELLER)))),
        ("pledged-stays", in_feeds(lambda outcome: outcome["kind"] == "END_PLEDGE", setting(kind="FOP"))),
        ("conservation", in_feeds(lambda outcome: outcome["kind"] == "FOP" and outcome.get("quantity") == "401", setting(outcome="settled"))),
        ("conservation", in_feeds(lambda outcome: outcome["kind"] == "TOTAL", setting(total_amount="1"))),
        ("conservation", in_feeds(is_purchase, setting(moved_amount="1"))),
        ("business-dates", noted("command", lambda line: line["answer"].update(business_date="2001-01-01"), lambda line: "business_date" in line["answer"])),
        ("cut-offs", in_feeds(is_purchase, lambda outcome: shift(calendar.cut_off(books.time_of(outcome)) - books.time_of(outcome))(outcome))),
        ("cut-offs", in_feeds(lambda outcome: outcome.get("step") == "swept", shift(-1))),
        ("cut-offs", in_feeds(lambda outcome: outcome.get("step") == "failing for lack of securities", setting(step="failing"))),
        ("turns", in_feeds(lambda outcome: outcome.get("step") == "awaiting its turn", shift(-1))),
        ("funded", noted("chain", date_early)),
        ("cash-reports", reply(".camt.054", '<Amt Ccy="SEK">')),
        ("cash-reports", reply(".camt.053", '<Amt Ccy="SEK">')),
    ]


def for_record(record: Record) -> list[tuple[str, Changes]]:
    return [*in_time(record), *of_nodes(), *of_desks(), *of_the_market(record)]
