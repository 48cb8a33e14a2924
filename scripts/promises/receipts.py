"""Checks the sampled receipts as docs/specification/receipts.md says. Only the BLS signatures are left to `tidewater verify`."""
import hashlib
import io
import itertools
import json
import math
import struct
import subprocess
import tempfile
from collections import Counter, namedtuple
from functools import cache

import clock
from record import REF_USED, Verdict, is_quorum, may_stay_open, share, waits

VALIDATE, ATTEST, SEAL, REQUEST, EXECUTE = 2, 4, 5, 6, 7
KINDS, SCHEDULED = {"FOP": 1, "DVP": 2, "MATCHED": 3, "PAY": 25}, 0x80
WAIT, MATCHING, PRIORITIES = 1, 32, {"": 0, "high": 8, "top": 16}
# The bench goes by a monotonic clock, and a signer by the wall clock.
SIGNING_SLACK_MS = 100
Header = namedtuple("Header", "height iteration parent parent_iteration time_ms contents outcomes state electorate next hash")
Certificate = namedtuple("Certificate", "statement signers")


def digest(*parts):
    return hashlib.sha256(b"".join(parts)).digest()


EMPTY = digest(b"tidewater/contents", b"\0")


class Reader(io.BytesIO):
    CUT_SHORT = IndexError, OverflowError, struct.error

    def varint(self):
        byte = self.read(1)[0]
        return byte if byte < 128 else byte - 128 + 128 * self.varint()

    def sized(self):
        return self.read(self.varint())

    def headers(self):
        return [self.header() for _ in range(self.varint())]

    def header(self):
        raw = self.read(161)
        change = self.read(32 * raw[-1])
        return Header(*struct.unpack(">QI32sIQ32s32s32sIIx", raw), digest(b"tidewater/header", raw, change))

    def certificate(self):
        statement, bitmap = struct.unpack(">BQI32sII", self.read(53)), int.from_bytes(self.read(self.varint()), "little")
        self.read(48)
        return Certificate(statement, {index for index in range(bitmap.bit_length()) if bitmap >> index & 1})


def first_header(finality):
    return Reader(bytes.fromhex(finality)).headers()[0]


def statement_of(kind, header):
    return kind, header.height, header.iteration, header.hash, header.parent_iteration, header.electorate


def committee(record, header):
    seed = digest(b"tidewater/committee", bytes.fromhex(record.run["chain_id"]), struct.pack(">QI", header.height, header.iteration))
    words = (word for block in itertools.count() for word in struct.unpack(">4Q", digest(seed, struct.pack(">Q", block))))
    stake = record.term_of(header.height).tables[0]
    line, total = sorted(validator for validator in stake if stake[validator]), sum(stake.values())
    for index in range(len(line) - 1, 0, -1):
        other = next(words) * (index + 1) >> 64
        line[index], line[other] = line[other], line[index]
    offset, size = next(words) * total >> 64, record.run["parameters"]["committee_seats"]
    seats, queue, passed = Counter(), iter(line), 0
    for seat in range(size):
        while passed <= (seat * total + offset) // size:
            validator = next(queue)
            passed += stake[validator]
        seats[validator] += 1
    return seats


def is_validated(record, header, validation):
    """A block without instructions can still settle what was waiting, and has no committee's certificate if it is a closing or an emergency block."""
    is_empty, held = header.contents == EMPTY, share(record.term_of(header.height), validation.signers)
    if is_empty and header.height % 2 == 0:
        return validation.statement == statement_of(EXECUTE, header) and 3 * held > 1
    if header.iteration % 1024 == 1023:
        return is_empty and validation.statement == (REQUEST, header.height, header.iteration, bytes(32), 0, header.electorate) and is_quorum(held)
    if header.parent_iteration % 1024 == 1023:
        return validation.statement == statement_of(VALIDATE, header) and is_quorum(held)
    seats = committee(record, header)
    return validation.statement == statement_of(VALIDATE, header) and 3 * sum(seats[signer] for signer in validation.signers) > 2 * seats.total()


def is_first_child(header):
    """Any other attested child can still be replaced, by one that records other outcomes."""
    return header.iteration == 0 or header.height % 2 == 0 and header.iteration == header.parent_iteration


@cache
def read_finality(record, text):
    """Return the headers, the sealers, and whether the proof has the shape and the stake that finality needs."""
    reader = Reader(bytes.fromhex(text))
    headers = reader.headers()
    validation, seal = reader.certificate(), reader.certificate()
    needed, has_attestation = [(seal, statement_of(SEAL, headers[-1]))], reader.read(1) == b"\1"
    if has_attestation:
        needed = [(seal, statement_of(SEAL, headers[0])), (reader.certificate(), statement_of(ATTEST, headers[-1]))]
    is_final = (
        len(headers) >= 2
        and (not has_attestation or len(headers) == 2 and is_first_child(headers[1]))
        and all((child.parent, child.height) == (parent.hash, parent.height + 1) for parent, child in itertools.pairwise(headers))
        and all(header.electorate == record.term_of(header.height).electorate for header in headers if header.height <= record.highest_final)
        and all(given.statement == statement and is_quorum(share(record.term_of(statement[1]), given.signers)) for given, statement in needed)
        and is_validated(record, headers[0], validation)
    )
    return headers, seal.signers, is_final


def read_inclusion(text):
    reader = Reader(bytes.fromhex(text))
    leaf = reader.sized()
    sides, root = reader.varint(), digest(b"\0", leaf)
    for step in range(reader.varint()):
        root = digest(b"\1", reader.read(32), root) if sides >> step & 1 else digest(b"\1", root, reader.read(32))
    return leaf, root


def signing_times(leaf, row, start_ms):
    """When each signer signed, or nothing unless the leaf has the row's terms. The trade date and the common ref are the desk's to choose."""
    reader = Reader(leaf[17:])

    def text():
        return reader.sized().decode()

    def time():
        unix_ms = reader.varint()
        return unix_ms and unix_ms - start_ms

    first, ref = reader.read(1)[0], text()
    if (first & ~SCHEDULED, ref) != (KINDS[row.kind], row.ref):
        return []
    named = [str(reader.varint()), text(), str(reader.varint()), text()]
    asked = [row.from_member, row.from_account, row.to_member, row.to_account]
    for asset, quantity in [(row.isin, row.quantity)] * (row.kind != "PAY") + [(row.currency, row.amount)] * (row.kind != "FOP"):
        named += text(), reader.varint()
        asked += asset, int(quantity)
    flags, _, due, give_up = (reader.read(1)[0], reader.varint(), time(), time()) if first & SCHEDULED else (0, 0, 0, 0)
    schedule = WAIT * waits(row) + MATCHING * (row.kind == "MATCHED") + PRIORITIES[row.priority], row.due_ms, row.give_up_ms * waits(row)
    if (named, (flags, due, give_up)) != (asked, schedule):
        return []
    for _ in range(3 if flags & MATCHING else 0):
        text()
    _checked, _expiry = reader.varint(), reader.varint()
    return [(reader.varint(), reader.varint(), reader.varint() - start_ms)[-1] for _ in range(reader.varint())]


def verify(receipts, program, genesis):
    with tempfile.NamedTemporaryFile("w", suffix=".jsonl") as file:
        file.writelines(json.dumps(receipt) + "\n" for receipt in receipts)
        file.flush()
        return subprocess.run([program, "verify", "--check-keys", "--genesis", genesis, file.name], capture_output=True, text=True)


def signatures(record, program, genesis):
    """`tidewater verify` takes every sampled receipt, and refuses one whose last signature has a bit changed."""
    verdict, receipts = Verdict("signatures"), [sample["receipt"] for sample in record.lines("receipts")]
    if genesis and receipts:
        result = verify(receipts, program, genesis)
        verdict.expect(result.returncode == 0 or result.returncode == 4 and "has retired" in result.stdout, result.stderr[-300:])
        verdict.expect(verify([with_changed_signature(receipts[0])], program, genesis).returncode == 1, "a changed signature verifies")
        verdict.note = f"{len(receipts)} receipts at once"
    return [verdict]


def with_changed_signature(receipt):
    finality = bytearray.fromhex(receipt["finality"])
    finality[-5] ^= 1
    return receipt | {"finality": finality.hex()}


def could_have_signed(record):
    """For each height, who ran at some time between the sending of its first row and its first receipt."""
    states = [(since, played, network.running()) for since, _, played, network in clock.states(record)]
    ends = [played for _, played, _ in states[1:]] + [math.inf]
    sent, answered = {}, {}
    for answer in record.receipted():
        sent[answer.height] = min(answer.sent_ms, sent.get(answer.height, math.inf))
        answered[answer.height] = min(answer.answered_ms, answered.get(answer.height, math.inf))
    return {
        height: set().union(*(running for (since, _, running), end in zip(states, ends) if since <= answered[height] and sent[height] <= end))
        for height in sent
    }


def check(record):
    proofs, sealers, signing = Verdict("receipts"), Verdict("sealers-were-up"), Verdict("signing-time")
    start_ms, tolerance, namesakes = record.run["start_unix_ms"], record.run["parameters"]["clock_tolerance_ms"], {}
    for row in record.rows:
        namesakes.setdefault((row.from_member, row.ref), []).append(row)
    samples, able = list(record.lines("receipts")), could_have_signed(record)
    # The documents don't give the bytes of a receipt by history, which is left to `signatures`.
    for sample in (sample for sample in samples if "block_hash" in sample["receipt"]):
        answer = record.first_answers.get(sample.get("row", 0))
        if not answer or answer.outcome == "rejected":
            proofs.expect(False, "row", sample.get("row", 0), "has a receipt, but no answer that came with one")
            continue
        headers, signers, is_final = read_finality(record, sample["receipt"]["finality"])
        leaf, root = read_inclusion(sample["receipt"]["inclusion"])
        row, is_reuse = record.rows[answer.row], answer.reason == REF_USED
        uses = namesakes[row.from_member, row.ref]
        if is_reuse:
            row = next((other for other in uses if other[1:] != row[1:] and signing_times(leaf, other, start_ms)), None)
        signed = signing_times(leaf, row, start_ms) if row else []
        # Only what had been waiting can end in a block that no committee has validated.
        proves_row = signed and root == headers[1].outcomes and (headers[0].contents != EMPTY or may_stay_open(row) or answer.clock_ms)
        proven = (headers[0].height, headers[0].hash.hex(), leaf[0] == 1 and not is_reuse)
        proofs.expect(is_final and proves_row and proven == (answer.height, answer.block_hash, answer.outcome == "settled"), answer)
        if not is_reuse:
            sealers.expect(signers <= able[answer.height], answer, "was sealed by", sorted(signers - able[answer.height])[:5])
        for time_ms in signed:
            earliest = uses[0].at_ms - record.run.get("sides_apart_ms", 0) * (row.kind == "MATCHED") - SIGNING_SLACK_MS
            signing.expect(earliest <= time_ms <= headers[0].time_ms - start_ms + tolerance, answer, "was signed at", time_ms)
    return [proofs, sealers, signing]
