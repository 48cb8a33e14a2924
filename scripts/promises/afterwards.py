"""Judges what read_back.py found: all that was confirmed is still there, and nothing else is."""
import base64
from collections import Counter, defaultdict
from collections.abc import Iterator

from notes import Line
from receipts import Header, Reader, first_header, read_finality, read_inclusion
from record import REF_USED, Record, Verdict, share


def proofs(record: Record) -> list[str]:
    return [base64.b64decode(proof).hex() for line in record.notes("chain") for proof in line["proofs"]]


def chain(record: Record) -> dict[int, Header]:
    return {header.height: header for header in map(first_header, proofs(record))}


def desk_receipts(record: Record) -> Iterator[Line]:
    answers = (line["answer"].get("first", line["answer"]) for line in record.notes("command"))
    return (answer for answer in answers if "finality" in answer)


def is_sound(record: Record, finality: str) -> bool:
    """The record has no table that came after the bench's end, so it can't judge the proof of a block that was final only then."""
    return first_header(finality).height + 4 > record.highest_final or read_finality(record, finality)[2]


def own_receipts(record: Record) -> list[Verdict]:
    verdict = Verdict("own-receipts")
    for line in record.honest_notes("garbage"):
        verdict.expect(False, line)
    for receipt in [*record.honest_notes("canary-receipt"), *(receipt for receipt in desk_receipts(record) if "block_hash" in receipt)]:
        (block, child, *_), (leaf, root) = Reader(bytes.fromhex(receipt["finality"])).headers(), read_inclusion(receipt["inclusion"])
        says = (block.hash.hex(), leaf[0] == 1) == (receipt["block_hash"], receipt.get("outcome") == "settled") if "status" in receipt else True
        is_included = root == child.outcomes and Reader(leaf[18:]).sized().decode() == receipt["ref"]
        verdict.expect(says and is_included and is_sound(record, receipt["finality"]), receipt["ref"], "at height", block.height)
    return [verdict]


def never_lost(record: Record) -> list[Verdict]:
    resumes, kept, archived, blocks = Verdict("restarts"), Verdict("never-lost"), Verdict("history-kept"), chain(record)
    for line in record.notes("restarted"):
        resumes.expect(line["has_moved"], "every validator was started again on its disk, and nothing was confirmed")
    confirmed = {(answer.height, answer.block_hash) for answer in record.placed()}
    confirmed |= {(int(receipt["height"]), receipt["block_hash"]) for receipt in desk_receipts(record) if "block_hash" in receipt}
    confirmed |= {(report.height, report.block_hash) for report in record.reports if report.status == "final"}
    for height, block_hash in sorted(confirmed) if record.notes("chain") else []:
        kept.expect(height in blocks and blocks[height].hash.hex() == block_hash, "in the end no node gives the block", block_hash, "of height", height)
    for proof in proofs(record):
        header = first_header(proof)
        follows = header.height == 1 or header.parent == blocks[header.height - 1].hash
        kept.expect(follows and is_sound(record, proof), "the block of height", header.height, "does not follow its parent, or lacks its proof")
    for line in record.notes("archives"):
        held = share(record.terms[-1], line["validators"])
        archived.expect(3 * held > 1, "only these have the whole history:", line["validators"])
        archived.expect(not line["repairing"], "these have not mended theirs:", line["repairing"])
        archived.note = f"{len(line['validators'])} nodes with {float(held):.0%} of stake"
    return [resumes, kept, archived]


def times(record: Record) -> list[Verdict]:
    """Holds the chain's time against the desks' own clock."""
    early, backdating, blocks = Verdict("never-early"), Verdict("backdating"), chain(record)
    tolerance, first_sent = record.run["parameters"]["clock_tolerance_ms"], {}
    for row in record.rows:
        first_sent.setdefault((row.from_member, row.ref), row.at_ms)
    for answer in (answer for answer in record.receipted() if answer.reason != REF_USED):
        row = record.rows[answer.row]
        expiry = row.give_up_ms or record.run["expiry_unix_ms"] - record.run["start_unix_ms"]
        if earliest := {"lapsed": row.give_up_ms, "expired": expiry}.get(answer.reason, row.due_ms):
            early.expect(answer.answered_ms >= earliest - tolerance, answer, "was to wait until", earliest)
        if answer.height in blocks and (row.kind != "MATCHED" or answer.outcome == "settled"):
            dated = blocks[answer.height].time_ms - record.run["start_unix_ms"]
            backdating.expect(min(dated, answer.clock_ms or dated) >= first_sent[row.from_member, row.ref] - tolerance - 1, answer, "is dated", dated)
    return [early, backdating]


def feeds(record: Record) -> list[Verdict]:
    """A feed has no gap, has every outcome of which a party holds the receipt, and ends each ref once."""
    verdict, owed = Verdict("feeds"), defaultdict(set)
    for answer in (answer for answer in record.receipted() if answer.reason != REF_USED):
        row = record.rows[answer.row]
        for party in {row.from_member, row.to_member if answer.outcome == "settled" else row.from_member}:
            owed[party].add((row.from_member, row.ref, answer.height, answer.reason or answer.outcome))
    for step in record.steps:
        row = record.rows[step.row]
        owed[row.from_member].add((row.from_member, row.ref, step.height, step.step))
    for receipt in desk_receipts(record):
        owed[receipt["sender"]].add((receipt["sender"], receipt["ref"], int(receipt["height"]), receipt.get("outcome") or receipt["step"]))
    for feed in record.notes("feed"):
        member, outcomes = str(feed["member"]), feed["outcomes"]
        verdict.expect(feed["complete_height"] and [line["number"] for line in outcomes] == list(range(len(outcomes))), "member", member, "has no whole feed")
        shown = {(line["sender"], line["ref"], line["height"], line.get("outcome") or line["step"]) for line in outcomes}
        for outcome in owed[member] if feed["complete_height"] else ():
            verdict.expect(outcome in shown, "the feed of member", member, "lacks", outcome)
        endings = Counter((line["sender"], line["ref"]) for line in outcomes if "outcome" in line and line["kind"] not in ("INTEREST", "PRINCIPAL"))
        for ref, count in endings.items():
            verdict.expect(count == 1, ref, "has", count, "endings")
    return [verdict]


CHECKS = own_receipts, never_lost, times, feeds
