"""Judges what honest nodes do when a quorum may have been shown a forgery, by docs/security.md."""
import re
from fractions import Fraction
from pathlib import Path

from notes import note
from record import Record, Verdict, share

LEAST_TO_FORGE = Fraction(37, 100)


def note_alarms(data: Path) -> None:
    """Each alarm's file names the false block."""
    homes = [*data.glob("validators/*/ledger"), *data.glob("observers/*/data")]
    texts = {str(home.parent.relative_to(data)): "".join(path.read_text() for path in home.glob("alarm")) for home in homes}
    note("alarms", heights={name: text and int(re.findall(r"\d+", text)[0]) for name, text in texts.items()})


def check(record: Record) -> list[Verdict]:
    """With too few liars no honest node halts. Once one has, all do, and neither they nor an observer's desks have had the false block."""
    verdict = Verdict("alarms")
    faulty = {f"validators/{validator}" for fault in record.faults if fault["action"] in ("byzantine", "miscompute") for validator in fault["validators"]}
    for line in record.notes("alarms"):
        honest = {name: height for name, height in line["heights"].items() if name not in faulty}
        false = min(filter(None, honest.values()), default=0)
        verdict.expect(not false or share(record.terms[0], record.liars) >= LEAST_TO_FORGE, "these have halted:", honest)
        if false:
            verdict.note = f"{len(honest)} nodes, at height {false}"
            verdict.expect(all(honest.values()), "not all have halted:", honest)
            verdict.expect(max(answer.height for answer in record.receipted()) < false, "a desk has a receipt from height", false, "or later")
            for shown in record.honest_notes("ListBlocks", "ListPositions"):
                verdict.expect(shown["height"] < false, shown)
    return [verdict]
