#!/usr/bin/env python3
"""Print a table of the runs that play.py has judged, and name the checks that none of them put to the test."""
import argparse
import re
from pathlib import Path

from record import read_polls

# Full cores can break these. They excuse no other.
OF_TIME = {"ten-seconds", "keeps-confirming", "votes-in-time", "changes", "quick-fallback", "full-rate", "resumes", "stampede", "hung-replaced", "commands-in-time"}
FULL = 0.9


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directories", type=Path, nargs="+")
    exercised, idle = set(), set()
    print("| Case | Seed | Validators | Rows | Worst wait | Cores full for | Late | Broken |\n|---|---|---|---|---|---|---|---|")
    for directory in parser.parse_args().directories:
        if not (directory / "verdicts.txt").exists():
            print(f"| {directory.name} | | | | | | | no verdict |")
            continue
        text, notes = (directory / "verdicts.txt").read_text(), list(read_polls(directory / "notes.jsonl"))
        kept, broken, untried = (re.findall(rf"^{word} +(\S+)", text, re.MULTILINE) for word in ("kept", "BROKEN", "not exercised"))
        exercised.update(kept, broken)
        idle.update(untried)
        case, full = notes[0], sum(line["seconds"] for line in notes if line["call"] == "cores" and line["busy"] > FULL)
        rows, worst = ("".join(re.findall(pattern, text)) for pattern in (r" answered +\d+ of (\d+)", r"worst (\S+ s)"))
        late, others = (", ".join(f"`{name}`" for name in broken if (name in OF_TIME) == is_late) for is_late in (True, False))
        name = f"`{case['name']}`" + (f" ({case['beyond']})" if case["beyond"] else "")
        print(f"| {name} | {case['seed']} | {case['validators']} | {rows and format(int(rows), ',')} | {worst} | {full} s | {late} | {others} |")
    print("\nNot exercised:", ", ".join(sorted(idle - exercised)) or "none")


if __name__ == "__main__":
    main()
