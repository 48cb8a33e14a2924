"""The faults that the bench has no action for. They hit one of a relay's two processes, or its files, and need Linux."""
import contextlib
import os
import random
import shutil
import signal
import time
from pathlib import Path

from gateway import fill_disk
from notes import Line, note, now_ms

ACTIONS = "lose_ledger_disk", "lose_validator_disk", "rot", "stop_ledger", "kill_ledger", "fill_ledger_disk"
ROTTING = "ledger/chain/*", "ledger/checkpoints/*", "ledger/books/*", "ledger/histories/*", "ledger/pieces/*", "ledger/archived-refs/*", "data/signing/*"


def ledger_node_of(home: Path) -> int:
    for entry in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if (entry / "cmdline").read_bytes().split(b"\0")[1:4] == [b"devnet", b"ledger-node", bytes(home)]:
                return int(entry.name)
    raise ProcessLookupError(home)


def flip_bits(home: Path, draw: random.Random) -> None:
    for path in sorted(path for pattern in ROTTING for path in home.glob(pattern) if path.is_file()):
        data = bytearray(path.read_bytes())
        if data and draw.random() < 0.6:
            place = draw.randrange(len(data))
            data[place] ^= 1 << draw.randrange(8)
            path.write_bytes(data)
            note("flipped", path=str(path), place=place)


def hit(action: str, home: Path, draw: random.Random) -> None:
    if action.startswith("lose_"):
        shutil.rmtree(home / ("ledger" if action == "lose_ledger_disk" else "data"))
    elif action == "rot":
        flip_bits(home, draw)
    elif action == "fill_ledger_disk":
        fill_disk(ledger_node_of(home), max(home.glob("ledger/chain/*"), default=home).stat().st_size + draw.randrange(20_000))
    else:
        os.kill(ledger_node_of(home), signal.SIGSTOP if action == "stop_ledger" else signal.SIGKILL)
    note("meddled", action=action, validator=int(home.name))


def meddle(faults: list[Line], start_ms: int, data: Path, seed: int) -> None:
    draw = random.Random(seed)
    for fault in faults:
        time.sleep(max(0, start_ms + fault["at_ms"] - now_ms()) / 1000)
        for validator in fault["validators"]:
            # A leaf has no ledger node, and a relay's may just have ended.
            with contextlib.suppress(ProcessLookupError, FileNotFoundError):
                hit(fault["action"], data / f"validators/{validator}", draw)
