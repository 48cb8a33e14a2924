#!/usr/bin/env python3
"""Migrates four homes of release 0.1 that were stopped or killed at random moments, while desks were sending.

Usage: migration.py OLD_PROGRAM NEW_PROGRAM SEED

Every receipt must stand, and no final height may fall. If a home refuses the bundle, all go back as docs/compatibility.md
says, the old network runs again, and the next migration must succeed. It uses the ports 21000 to 21019.
"""
import json
import os
import random
import re
import shutil
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from collections.abc import Callable
from pathlib import Path

STAKES = [28, 24, 24, 24]
NODES = range(len(STAKES))
FOUNDING_FILES = ["genesis.json", "opening.state", "addresses.csv"]


def address(node: int, offset: int) -> str:
    return f"127.0.0.1:{21000 + 5 * node + offset}"


def height(node: int) -> int:
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://{address(node, 4)}/metrics", timeout=5) as page:
            found = re.search(r"\ntidewater_final_height (\S+)", page.read().decode())
    except OSError:
        return 0
    return int(float(found[1])) if found else 0


def wait_until(what: str, is_so: Callable[[], bool]) -> None:
    deadline = time.monotonic() + 120
    while not is_so():
        if time.monotonic() > deadline:
            sys.exit(f"FAIL: it is never so that {what}")
        time.sleep(0.1)


class Network:
    """Works in the present directory, which is the desk's. Node 0 is the only archive."""

    def __init__(self, program: Path) -> None:
        self.program = program
        self.nodes: dict[int, subprocess.Popen[bytes]] = {}
        self.receipts: dict[str, list[str]] = {}
        self.reported = 0

    def attempt(self, line: str) -> subprocess.CompletedProcess[str]:
        return subprocess.run([self.program, *line.split()], capture_output=True, text=True, check=False)

    def run(self, line: str) -> str:
        done = self.attempt(line)
        if done.returncode:
            sys.exit(f"FAIL: {line}: {done.stderr}")
        return done.stdout.strip()

    def found(self) -> None:
        validators, addresses = "name,stake,public_key\n", "validator,peer,api\n"
        for node, stake in enumerate(STAKES):
            os.mkdir(f"etc{node}")
            validators += f"v{node},{stake},{self.run(f'keygen validator --out etc{node}/validator.key')}\n"
            addresses += f"{node},{address(node, 0)},https://{address(node, 1)}\n"
        os.mkdir("desk")
        Path("validators.csv").write_text(validators)
        Path("desk/addresses.csv").write_text(addresses)
        Path("members.csv").write_text(f"member,name,public_key,roles\n1,A,{self.run('keygen member --member 1 --out desk.key')},operator cash_agent\n")
        Path("holdings.csv").write_text("member,account,asset,quantity\n1,A,EUR,1000000\n1,B,EUR,1\n")
        self.run("genesis --name test --validators validators.csv --members members.csv --holdings holdings.csv --block-interval 400ms --closed-at-weekends=false --out desk")
        for node in NODES:
            genesis, opening, listed = (shutil.copy(f"desk/{name}", f"etc{node}") for name in FOUNDING_FILES)
            self.run(f"init --home v{node} --key etc{node}/validator.key --genesis {genesis} --opening {opening} --addresses {listed} --archive={node == 0}"
                     f" --listen-peer {address(node, 0)} --listen-api {address(node, 1)} --listen-admin {address(node, 2)}")
        os.remove("desk/opening.state")

    def start(self) -> None:
        for node in NODES:
            self.nodes[node] = subprocess.Popen([self.program, "node", "--home", f"v{node}"], stderr=subprocess.DEVNULL)
        wait_until("all nodes report a height", lambda: all(map(height, NODES)))

    def stop(self, node: int, kill: bool) -> None:
        self.reported = max(self.reported, height(node))
        process = self.nodes.pop(node)
        (process.kill if kill else process.terminate)()
        process.wait()

    def pay(self, ref: str, seconds: int) -> list[str]:
        done = self.attempt(f"pay --genesis desk/genesis.json --key desk.key --ref {ref} --from 1/A --to 1/B --currency EUR --amount 1 --json --timeout {seconds}s")
        return [] if done.returncode else [json.loads(done.stdout)[field] for field in ("outcome", "height")]

    def stop_under_load(self, dice: random.Random) -> None:
        def send(clerk: int) -> None:
            while self.nodes:
                if receipt := self.pay(ref := f"{time.time_ns()}-{clerk}", 4):
                    self.receipts[ref] = receipt

        clerks = [threading.Thread(target=send, args=(clerk,), daemon=True) for clerk in range(3)]
        for clerk in clerks:
            clerk.start()
        wait_until("payments settle", lambda: len(self.receipts) >= 12)
        for node in dice.sample(NODES, len(NODES)):
            time.sleep(dice.random())
            self.stop(node, kill=dice.random() < 0.5)
        for clerk in clerks:
            clerk.join()

    def migrate(self) -> bool:
        """Begins with the archive, so that a refusal leaves a home to take back."""
        self.run("migrate v0 --make-bundle bundle")
        for directory in [*(f"v{node}" for node in NODES), "desk"]:
            done = self.attempt(f"migrate {directory} --bundle bundle")
            if "Convert no further home" in done.stderr:
                return False
            if done.returncode:
                sys.exit(f"FAIL: {done.stderr}")
        return True

    def check(self) -> None:
        if (lowest := min(map(height, NODES))) < self.reported:
            sys.exit(f"FAIL: the final height has fallen from {self.reported} to {lowest}")
        for ref, receipt in self.receipts.items():
            if (again := self.pay(ref, 60)) != receipt:
                sys.exit(f"FAIL: {ref} had the receipt {receipt}, and now has {again}")
        if not self.pay("afterwards", 60):
            sys.exit("FAIL: no new payment settles")


def go_back() -> None:
    for kept in [*Path().glob("v?/data/before-migration"), *Path().glob("v?/ledger/before-migration")]:
        (kept.parent.rename(f"{kept.parent}.new") / kept.name).rename(kept.parent)
    for kept in [*Path().glob("v?/before-migration"), *Path().glob("etc?/before-migration")]:
        for file in list(kept.iterdir()):
            file.replace(kept.parent / file.name)
        kept.rmdir()


def play(network: Network, new: Path, seed: int) -> str:
    old, how = network.program, "at once"
    network.found()
    network.start()
    network.stop_under_load(random.Random(seed))
    network.program = new
    if not network.migrate():
        go_back()
        network.program = old
        network.start()
        wait_until("the old network goes on", lambda: min(map(height, NODES)) > network.reported + 16)
        for node in NODES:
            network.stop(node, kill=False)
        network.program, how = new, "after a refusal and the way back"
        if not network.migrate():
            sys.exit("FAIL: the second bundle is refused too")
    network.start()
    network.check()
    return f"ok: migrated {how}, and {len(network.receipts)} receipts stand"


def main() -> None:
    if len(sys.argv) != 4:
        sys.exit(__doc__)
    network, new = Network(Path(sys.argv[1]).resolve()), Path(sys.argv[2]).resolve()
    with tempfile.TemporaryDirectory() as directory:
        os.chdir(directory)
        os.environ |= {"HOME": directory, "XDG_CACHE_HOME": f"{directory}/cache"}
        try:
            print(play(network, new, int(sys.argv[3])))
        finally:
            for node in list(network.nodes):
                network.stop(node, kill=False)


if __name__ == "__main__":
    main()
