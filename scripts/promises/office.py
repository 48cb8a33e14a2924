"""Members' back offices, which run the real commands, kill them at random, and run them again until they answer.

The members are admitted during the run and have assets of their own, so no position of the workload's changes.
"""
import itertools
import json
import os
import random
import shutil
import subprocess
import threading
import time
from collections.abc import Callable, Iterable
from pathlib import Path

from api import Api, read_addresses
from days import Calendar
from notes import Line, note, now_ms, spawn
from signer import Signer

ISSUER, SELLER, BUYER, FORGETFUL, ISO_SELLER, ISO_BUYER = MEMBERS = (1000, 1001, 1002, 1003, 1004, 1005)
# Stories admit more members, which have numbers from here too.
DESKS = range(1000, 10_000)
OPERATOR, CURRENCY, ACCOUNTS = 0, "SEK", 200
KILLED_SHARE, REPEATS, PAST_DAYS = 0.4, 120, 3
# What a repeat of a command must say again: of an ending, and of an instruction that may have moved on since.
ENDING, TERMS = ("status", "outcome", "height", "block_hash"), ("kind", "due", "record")


def isin(number: int) -> str:
    digits = "".join(str(int(character, 36)) for character in f"XS{number:09d}")[::-1]
    return f"XS{number:09d}{-sum(sum(divmod(int(digit) * (2 - place % 2), 10)) for place, digit in enumerate(digits)) % 10}"


BOND = isin(900_000_002)


def has_receipt(answer: Line) -> bool:
    return "finality" in answer.get("first", answer)


def join(threads: Iterable[threading.Thread], seconds: float = threading.TIMEOUT_MAX / 2) -> None:
    deadline = time.monotonic() + seconds
    for thread in list(threads):
        thread.join(max(0, deadline - time.monotonic()))


def expect(promise: str, what: str, expected: object, got: object) -> None:
    note("expect", promise=promise, what=what, expected=expected, got=got)


def book(source: str, target: str, asset: str, quantity: int) -> None:
    """A movement that the ledger must have made. An empty account is the world outside."""
    note("book", source=source, target=target, asset=asset, quantity=quantity)


class Office:
    def __init__(self, home: Path, data: Path, program: Path, start_ms: int = 0) -> None:
        self.home, self.data, self.program, self.start_ms = home, data, program, start_ms
        self.stopped = threading.Event()
        self.processes: set[subprocess.Popen] = set()
        self.done: list[tuple[int, str, Line]] = []
        # The other members whose books are closed, and whose feeds are read back.
        self.guests: list[int] = []
        genesis = json.loads((data / "genesis.json").read_text())
        calendar = Calendar(genesis)
        self.first_ms, self.day_ms, self.day, self.date = calendar.first_ms, calendar.day_ms, calendar.day, calendar.date
        self.furnish(OPERATOR)
        shutil.copy(data / f"members/{OPERATOR}.key", home / f"{OPERATOR}/key")

    def furnish(self, desk: int) -> None:
        """A *desk* is a directory with a key. It has its member's number, unless the member has several keys."""
        (self.home / str(desk)).mkdir(parents=True)
        for name in "genesis.json", "addresses.csv":
            shutil.copy(self.data / name, self.home / str(desk))

    def make_key(self, desk: int, flags: str) -> str:
        self.furnish(desk)
        encrypts = "--plain" in subprocess.check_output([self.program, "keygen", "--help"], text=True)  # Release 0.1 doesn't.
        words = f"keygen {flags} --out {desk}/key" + (" --plain" if encrypts else "")
        return subprocess.check_output([self.program, *words.split()], input="", text=True, cwd=self.home, stderr=subprocess.DEVNULL, start_new_session=True).strip()

    def admit(self, member: int, accounts: Iterable[int]) -> None:
        self.insist(OPERATOR, f"admit --ref ADMIT-{member} --member {member} --public-key {self.make_key(member, f'member --member {member}')}")
        self.submit(member, f"open-{member}", "ref,kind,to_member,to_account,unsolicited", [f"OPEN-{account:06d},OPEN,{member},{account},true" for account in accounts])

    def found(self) -> None:
        join(spawn(self.admit, member, range(ACCOUNTS)) for member in MEMBERS)
        appointment = spawn(self.insist, OPERATOR, f"appoint --ref APPOINT --member {ISSUER} --role issuer")
        lines = [f"STOCK-{member},ISSUE,{member},0,{BOND},{10**9},," for member in (SELLER, FORGETFUL)]
        lines += [f"STOCK-{member},FUND,{member},0,,,{CURRENCY},{10**10}.00" for member in (BUYER, ISSUER)]
        self.submit(OPERATOR, "stock", "ref,kind,to_member,to_account,isin,quantity,currency,amount", lines)
        for member, asset, quantity in (SELLER, BOND, 10**9), (FORGETFUL, BOND, 10**9), (BUYER, CURRENCY, 10**12), (ISSUER, CURRENCY, 10**12):
            book("", f"{member}/0", asset, quantity)
        appointment.join()

    def submit(self, desk: int, name: str, header: str, lines: list[str]) -> Line:
        (self.home / f"{name}.csv").write_text("\n".join([header, *lines, ""]))
        answer = self.insist(desk, f"submit {name}.csv", lambda answer: answer.get("unknown") == 0)
        expect("send-again", f"the lines of {name}.csv that settled", len(lines), answer["settled"])
        return answer

    def sleep(self, seconds: float) -> None:
        """Ends the calling thread once the office has stopped."""
        if self.stopped.wait(seconds):
            raise SystemExit

    def sleep_until(self, unix_ms: float) -> None:
        self.sleep(max(0, unix_ms - now_ms()) / 1000)

    def signer(self, member: int) -> Signer:
        return Signer(self.home / f"{member}/key", next(answer["chain_id"] for _, _, answer in self.done))

    def post(self, envelope: str) -> bool:
        """Hands every node what no command would send, and says whether one has its receipt."""
        self.sleep(0)
        answers = [Api(address, 0.5).call("Submit", instructions=[envelope]) for address in read_addresses(self.data).values()]
        return any(status["receipt"] for answer in answers for status in answer.get("statuses", []))

    def start(self, desk: int, words: str, output: int) -> subprocess.Popen:
        """The forgetful member is on a new machine each time, with nothing but its key."""
        self.sleep(0)
        cache = self.home / f"{desk}/cache{random.getrandbits(64) if desk == FORGETFUL else ''}"
        command, _, flags = words.partition(" --")
        key = "" if command.startswith(("governance", "cosign")) else f"--key {desk}/key"
        arguments = f"{command} --genesis {desk}/genesis.json {key} {flags and '--' + flags}".split()
        process = subprocess.Popen([self.program, *arguments], stdin=subprocess.DEVNULL, stdout=output, stderr=output, text=True, cwd=self.home, env=os.environ | {"XDG_CACHE_HOME": str(cache)})
        self.processes.add(process)
        return process

    def run(self, desk: int, words: str, kill_after: float = 90) -> Line:
        began = now_ms()
        process = self.start(desk, f"{words} --json --timeout 15s", subprocess.PIPE)
        try:
            printed, errors = process.communicate(timeout=kill_after)
        except subprocess.TimeoutExpired:
            process.kill()
            printed, errors = process.communicate()
        self.processes.discard(process)
        try:
            is_list = words.startswith("export") and process.returncode == 0
            answer = {"movements": list(map(json.loads, printed.splitlines()))} if is_list else json.loads(printed)
        except ValueError:
            answer = {}
        self.sleep(0)
        note("command", desk=desk, words=words, asked_unix_ms=began, status=process.returncode, answer=answer, errors=errors[-400:])
        return answer

    def text(self, desk: int, words: str) -> str | None:
        """What a command prints that has no JSON, unless it fails."""
        process = self.start(desk, f"{words} --timeout 15s", subprocess.PIPE)
        printed, errors = process.communicate()
        self.processes.discard(process)
        note("command", desk=desk, words=words, asked_unix_ms=now_ms(), status=process.returncode, answer={}, errors=errors[-400:])
        return None if process.returncode else printed

    def insist(self, desk: int, words: str, is_enough: Callable[[Line], bool] = has_receipt) -> Line:
        tries = itertools.count()
        while True:
            is_killed = random.random() < KILLED_SHARE
            answer = self.run(desk, words, random.choice([0.06, 0.3, 2.5]) * random.uniform(0.2, 1)) if is_killed else self.run(desk, words)
            if is_enough(answer):
                if "finality" in answer and "--ref" in words and desk in MEMBERS:
                    self.done.append((desk, words, answer))
                return answer
            self.sleep(0 if is_killed else min(3, 0.3 * next(tries)))

    def verifies(self, desk: int, path: str) -> bool:
        """Status 4 is for a genuine proof of a table that has retired since."""
        return subprocess.run([self.program, "verify", "--genesis", f"{desk}/genesis.json", path], cwd=self.home, capture_output=True).returncode in (0, 4)

    def run_again(self, commands: list[tuple[int, str, Line]]) -> None:
        for desk, words, first in commands:
            again = next((answer for answer in (self.run(desk, words) for _ in range(3)) if has_receipt(answer)), {})
            # A receipt by history names no block's hash.
            names = [name for name in (ENDING if first["status"] == "final" else TERMS) if name != "block_hash" or name in first and name in again]
            expect("send-again", f"member {desk}, at the end: {words}", [first.get(name) for name in names], [again.get(name) for name in names])

    def state(self, member: int, name: str, flags: str) -> Line:
        statement = self.insist(member, f"statement --proof {member}/{name}.json {flags}", lambda answer: "closing" in answer)
        expect("verified", f"member {member}'s statement {name} verifies", True, self.verifies(member, f"{member}/{name}.json"))
        file = json.loads((self.home / f"{member}/{name}.json").read_text())
        if file["movements"]:
            (self.home / f"{member}/forged.json").write_text(json.dumps(file | {"movements": file["movements"][:-1]}))
            expect("verified", f"member {member}'s statement {name} verifies without its last movement", False, self.verifies(member, f"{member}/forged.json"))
        return statement

    def close_books(self, member: int) -> None:
        whole = self.state(member, "whole", "")
        exported = self.insist(member, "export", lambda answer: "movements" in answer)["movements"]
        if half := exported[: len(exported) // 2]:
            exported = half + self.insist(member, f"export --since {half[-1]['cursor']}", lambda answer: "movements" in answer)["movements"]
        days = range(self.day(now_ms()))
        for day in random.sample(days, min(PAST_DAYS, len(days))):
            since = self.first_ms + day * self.day_ms
            statement = self.state(member, f"day-{day}", f"--from {self.date(since)} --to {self.date(since)}")
            note("past-day", member=member, since=since, until=since + self.day_ms, statement=statement)
        note("closing", member=member, statement=whole, exported=exported)

    def finish(self, seconds: float) -> None:
        """Runs old commands again, first those that left something open, and fetches the statements."""
        old = sorted(random.sample(self.done, len(self.done)), key=lambda command: command[2]["status"] == "final")
        old = old[: REPEATS // 2] + old[REPEATS // 2 :][-REPEATS // 2 :]
        join([spawn(self.run_again, old[clerk::4]) for clerk in range(4)] + [spawn(self.close_books, member) for member in (*MEMBERS, *self.guests)], seconds)
        note("finished")

    def stop(self) -> None:
        self.stopped.set()
        for process in list(self.processes):
            process.kill()
