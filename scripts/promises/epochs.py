"""The promises about changes of the table, its keys and the version, as docs/specification/governance.md and docs/specification/receipts.md give them."""
import json
import math
from collections import Counter, namedtuple
from fractions import Fraction

import clock
from receipts import SEAL, Reader, digest, statement_of
from record import Term, Verdict, is_quorum, share

STAKES, UPGRADE, NEW_KEYS, EVIDENCE = 1, 3, 4, 6
# Two block intervals, 28 s for stragglers, and 8 s in which a fault may hold the chain up.
CHANGE_MS = 40_000
Handover = namedtuple("Handover", "epoch base id amendments header seal")


def read_amendment(raw):
    reader = Reader(raw)
    kind, _ = reader.read(1)[0], reader.read(16)
    return kind, Reader(reader.read(reader.varint()))


def read_handover(text):
    raw = bytes.fromhex(text)
    reader = Reader(raw)
    epoch, base = int.from_bytes(reader.read(4), "big"), reader.read(32)
    amendments = [read_amendment(reader.read(reader.varint())) for _ in range(reader.varint())]
    return Handover(epoch, base, digest(b"tidewater/change", raw[: reader.tell()]), amendments, reader.header(), reader.certificate())


def longest_handovers(record):
    files = [json.loads(path.read_text())["handovers"] for host in record.hosts for path in host.glob("handovers.json")]
    return [read_handover(text) for text in max(files, key=len, default=[])]


def requested(record, action, until_ms):
    return [fault for fault in record.faults if fault["action"] == action and fault["at_ms"] <= until_ms]


def upgraded(record, until_ms):
    """Those that have ever had the next build. An older one can't have signed for the next version."""
    return {validator for fault in requested(record, "upgrade", until_ms) for validator in fault["validators"]}


def amended(record, verdict, stake, handover, rotations, at_ms):
    """The table after a handover. Every amendment in it but one of stakes, which `tables` judges, must have been asked for."""
    stake = dict(stake)
    for kind, terms in handover.amendments:
        if kind == STAKES:
            verdict.expect(terms.varint() == 0, "epoch", handover.epoch, "has a newcomer")
            stake |= {terms.varint(): terms.varint() for _ in range(terms.varint())}
        elif kind == NEW_KEYS:
            validator = terms.varint()
            rotations[validator] += 1
            asked = sum(validator in fault["validators"] for fault in requested(record, "rotate_keys", at_ms))
            verdict.expect(rotations[validator] <= asked, "epoch", handover.epoch, "replaces the keys of", validator)
        elif kind == EVIDENCE:
            culprit = int.from_bytes(terms.read(57)[53:], "big")
            verdict.expect(culprit in record.liars, "epoch", handover.epoch, "convicts", culprit)
            stake[culprit] = 0
        else:
            is_supported = share(Term(0, 0, [stake], [], 0), upgraded(record, at_ms)) >= Fraction(9, 10)
            verdict.expect(kind == UPGRADE and requested(record, "request_version", at_ms) and is_supported, "epoch", handover.epoch, "has kind", kind)
    return stake


def handovers(record):
    """The tables that nodes reported are those that a desk works out from the handovers, each of which both tables sealed."""
    verdict, rotations = Verdict("handovers"), Counter()
    stake, base, proven = record.stake, bytes.fromhex(record.run["chain_id"]), {0: record.stake}
    final = record.final_blocks()
    for handover in longest_handovers(record):
        header, term = handover.header, record.term_of(handover.header.height)
        before, stake = stake, amended(record, verdict, stake, handover, rotations, term.at_ms)
        is_sealed = handover.seal.statement == statement_of(SEAL, header) and is_quorum(share(term._replace(tables=[before, stake]), handover.seal.signers))
        is_on_chain = final.get(header.height, (0, header.hash.hex()))[1] == header.hash.hex()
        is_in_turn = handover.base == base and header.electorate == term.electorate == 2 * handover.epoch - 1
        verdict.expect(is_sealed and is_on_chain and is_in_turn, "the handover to epoch", handover.epoch)
        base, proven[handover.epoch] = handover.id, stake
    for term in (term for term in record.terms[1:] if len(term.tables) == 1):
        verdict.expect(proven.get(term.electorate // 2) == term.tables[0], "no handover proves the table from height", term.height)
    verdict.note = f"{sum(rotations.values())} keys were replaced" if rotations else ""
    return verdict


def asked_tables(record):
    """The genesis's table, and then each that the operators asked for, with the time of asking."""
    asked = [(-math.inf, record.stake)]
    for fault in requested(record, "set_stake", math.inf):
        stake = asked[-1][1] | dict(zip(fault["validators"], fault["stakes"]))
        if 0 < sum(stake.values()) < 2**63:
            asked.append((fault["at_ms"], stake))
    return asked


def tables(record):
    """Each table is one that the operators had asked for, in their order, but for convictions, which `handovers` judges. It comes in by a joint vote."""
    verdict, asked = Verdict("tables"), asked_tables(record)
    for before, term in zip(record.terms, record.terms[1:]):
        convicted = {liar: 0 for liar in record.liars if not term.tables[-1][liar]}
        places = [place for place, (at_ms, stake) in enumerate(asked) if at_ms <= term.at_ms and stake | convicted == term.tables[-1]]
        verdict.expect(places and len(before.tables) != len(term.tables), "the table from height", term.height)
        asked = asked[min(places, default=0) :]
    if len(record.terms) > 1:
        verdict.note = f"{len(record.terms) // 2} changes; {len(asked) - 1} requests have not taken effect"
    return verdict


def waiting_requests(record):
    """Yield each request for stakes or keys with its time, the table that it needs, and when its change started."""
    asked, starts = asked_tables(record), {}
    for place, (at_ms, stake) in enumerate(asked[1:], 1):
        later = [table for _, table in asked[place:]]
        yield at_ms, stake, next((term.at_ms for term in record.terms if term.at_ms >= at_ms and term.tables[-1] in later), math.inf)
    for handover in longest_handovers(record):
        for validator in (terms.varint() for kind, terms in handover.amendments if kind == NEW_KEYS):
            starts.setdefault(validator, []).append(record.term_of(handover.header.height).at_ms)
    for fault in record.faults:
        is_refused = any(event["kind"] == "amended" and event.get("fault", 0) == fault["index"] and event.get("reason") for event in record.events)
        if fault["action"] == "rotate_keys" and not is_refused:
            started = max(min((start for start in starts.get(validator, []) if start >= fault["at_ms"]), default=math.inf) for validator in fault["validators"])
            yield fault["at_ms"], record.term_at(fault["at_ms"]).tables[-1], started


def changes(record):
    """While a request waits, or two tables vote together, and 70% of each counts, the electorate moves on."""
    verdict, end = Verdict("changes"), record.reports[-1].at_ms
    moves = [term.at_ms for term in record.terms[1:]] + [math.inf]
    joint = [(term.at_ms, term.tables[-1], until) for term, until in zip(record.terms[1:], moves[1:]) if len(term.tables) == 2]
    for asked_ms, stake, until_ms in [*waiting_requests(record), *joint]:
        for since, until in clock.connected_stretches(record, lambda held: held >= Fraction(7, 10), also=stake):
            since, until = max(since, asked_ms), min(until, until_ms, end)
            if since < until:
                times = [since, *(move for move in moves if since < move < until), until]
                verdict.expect(max(after - before for before, after in zip(times, times[1:])) <= CHANGE_MS, "nothing moved between", since, "and", until)
    return verdict


def check(record):
    return [tables(record), handovers(record), changes(record)]
