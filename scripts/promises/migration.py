#!/usr/bin/env python3
"""Tell the desks' stories on a devnet of release 0.1, migrate it, and check that it goes on with the same books and the same answers.

Validators fail before and after, and `tidewater migrate` is killed again and again, a little later each time.
"""
import argparse
import contextlib
import itertools
import json
import os
import random
import shutil
import subprocess
import sys
import time
from collections.abc import Iterator, Sequence
from pathlib import Path

import books
import payout_stories
import trade_stories
from notes import note, spawn, wait_for
from office import BUYER, MEMBERS, OPERATOR, SELLER, Office, expect, join
from play import running
from record import Verdict, read_polls
from story import QUANTITY, Plot, Story

STORIES_SECONDS = 180
NETWORK = "devnet", "--workload", "workload", "--data", "data", "--day", "10s", "--block-interval", "500ms"


def tell(office: Office, plots: Sequence[Plot], first_number: int, seed: int) -> None:
    threads = [spawn(plot, Story(office, {}, number, plot.__name__, seed)) for number, plot in enumerate(plots, first_number)]
    join(threads, STORIES_SECONDS)
    expect("migrate", "the stories that never ended", [], [plot.__name__ for plot, thread in zip(plots, threads) if thread.is_alive()])


@contextlib.contextmanager
def failing_devnet(program: Path) -> Iterator[None]:
    def fail(devnet: subprocess.Popen) -> None:
        for command in "kill 30%", "restart", "restart_empty_disk 5":
            time.sleep(5)
            assert devnet.stdin
            os.write(devnet.stdin.fileno(), f"{command}\n".encode())

    with running("devnet.log", "devnet.log", program, *NETWORK) as devnet:
        wait_for(Path("data/founded").exists, 60)
        failures = spawn(fail, devnet)
        yield
        failures.join()


def migrate(program: Path) -> None:
    for tries in itertools.count(1):
        with contextlib.suppress(subprocess.TimeoutExpired):
            done = subprocess.run([program, "migrate", "data"], capture_output=True, text=True, timeout=0.02 * 1.15**tries)
            note("migrated", tries=tries, output=done.stdout + done.stderr)
            if done.returncode:
                sys.exit(done.stderr)
            return


def play(old: Path, new: Path, seed: int) -> None:
    subprocess.run([old / "tidelab", "workload", *"--out workload --validators 7 --stake equal --members 5 --accounts 50 --bonds 10 --rate 1".split()], check=True, stdout=sys.stderr)
    # Release 0.1 has no `void`, and gives a reused ref an outcome of its own.
    plots = [plot for plot in (*trade_stories.PLOTS, *payout_stories.PLOTS) if plot not in (trade_stories.plain, trade_stories.void)]
    with failing_devnet(old / "tidewater"):
        office = Office(Path("desks").resolve(), Path("data").resolve(), old / "tidewater")
        office.found()
        bridge = Story(office, {}, 1, "bridge", seed)
        Path("desks/old.json").write_text(json.dumps(bridge.stock(300)))
        bridge.match("--partial")
        tell(office, plots, 2, seed)
    migrate(new / "tidewater")
    office.program = new / "tidewater"
    expect("migrate", "an old receipt verifies with the old genesis file", True, office.verifies(SELLER, "old.json"))
    for desk in OPERATOR, *MEMBERS:
        for name in "genesis.json", "addresses.csv":
            shutil.copy(f"data/{name}", f"desks/{desk}")
    with failing_devnet(new / "tidewater"):
        join(spawn(office.run_again, office.done[clerk::4]) for clerk in range(4))
        bridge.stock(QUANTITY)
        bridge.reaches("migrate", BUYER, outcome="settled", total_quantity=str(QUANTITY))
        bridge.book_trade()
        tell(office, [*plots, trade_stories.plain, trade_stories.void], 100, seed)
        office.finish(STORIES_SECONDS)
        office.stop()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old", type=Path, help="the directory with the programs of release 0.1")
    parser.add_argument("directory", type=Path, help="a new directory for the record")
    parser.add_argument("--programs", type=Path, default=Path("bin"), help="the directory with the new programs")
    parser.add_argument("--seed", type=int, default=random.randrange(10_000, 1_000_000))
    arguments = parser.parse_args()
    old, new = arguments.old.resolve(), arguments.programs.resolve()
    arguments.directory.mkdir(parents=True)
    os.chdir(arguments.directory)
    with open("notes.jsonl", "w") as file, contextlib.redirect_stdout(file):
        play(old, new, arguments.seed)
    verdict, notes = Verdict("migrate"), list(read_polls("notes.jsonl"))
    for line in (line for line in notes if line["call"] == "expect"):
        books.compare(verdict, line)
    statements = {line["member"]: line["statement"] for line in notes if line["call"] == "closing"}
    for member in MEMBERS:
        statement = statements.get(member, {"opening": [], "movements": [], "closing": []})
        for lines in statement["closing"], statement["opening"] + statement["movements"]:
            differences = books.total(lines).items() ^ books.kept(notes, member).items()
            verdict.expect(not differences, "our books and the statement of member", member, "differ in", sorted(differences)[:4])
    print(verdict)
    sys.exit(bool(verdict.failures))


if __name__ == "__main__":
    main()
