#!/usr/bin/env python3
"""Ask every node of a running network, over and over, for its final height and for the fate of a few transfers.

Start it beside `tidelab bench --data DIR`, and give what it prints to `check.py --polls`.
Its own transfers are those of a member that it admits, so they change no position of the workload's. It also fetches proven statements, and plays an issuer.
With --observer, which needs a bench with --observers, it also runs an observer, which it kills and rolls back in turn.
"""
import argparse
import atexit
import itertools
import json
import re
import shutil
import signal
import socket
import subprocess
import sys
import time
from pathlib import Path

import canaries
import issuer
from api import Api, read_addresses
from notes import spawn
from signer import Signer

STATEMENT_SECONDS = 5
OBSERVER_LIFE_SECONDS = 17  # Long enough to check a bench's whole chain, and out of step with the schedules.
OBSERVER = -1
PROVEN_MEMBERS = 4  # The first of a workload's members are its busiest.


class Desk:
    def __init__(self, program, data):
        self.program, self.data = program, data

    def key(self, member):
        return self.data / f"members/{member}.key"

    def make_key(self, member):
        return subprocess.check_output([self.program, "keygen", "member", "--plain", "--member", str(member), "--out", self.key(member)], text=True).strip()

    def run(self, *arguments, member=0):
        files = ["--genesis", self.data / "genesis.json", "--handovers", self.data / "probe-handovers.json", "--key", self.key(member)]
        return subprocess.run([self.program, *arguments, *files], capture_output=True, text=True).stdout

    def latest_statement(self, member):
        """One that `tidewater verify` accepts offline, or nothing."""
        path = self.data / f"probe-statement-{member}.json"
        path.unlink(missing_ok=True)
        self.run("positions", "--proof", path, "--latest", "--timeout", "5s", member=member)
        if path.exists():
            # There is no such file until the table has changed, and `verify` refuses to be given one that is missing.
            handovers = self.data / "probe-handovers.json"
            files = ["--genesis", self.data / "genesis.json", *(["--handovers", handovers] if handovers.exists() else [])]
            result = subprocess.run([self.program, "verify", *files, path], capture_output=True)
            status = 0 if result.returncode == 4 and b"has retired" in result.stdout else result.returncode
            issuer.note("statements", what=f"verifying member {member}'s", expected=0, got=status)
            return json.loads(path.read_text())
        return None

    def prove_positions(self, member):
        statement = self.latest_statement(member)
        if statement:
            issuer.note("GetStatement", member=str(member), height=int(statement["height"]), positions=issuer.read_positions(statement))


class Observer:
    """A member's own observer, set up as docs/observers.md says."""

    def __init__(self, desk):
        self.program, self.process = desk.program, None
        self.home, key, permit = (desk.data / name for name in ("probe-observer", "probe-observer.key", "probe-permit.json"))
        public = subprocess.check_output([self.program, "keygen", "observer", "--plain", "--out", key], text=True).split()[-1]
        subprocess.check_output([self.program, "permit", "--genesis", desk.data / "genesis.json", "--key", desk.key(0), "--observer", public, "--out", permit])
        files = {"--genesis": "genesis.json", "--opening": "opening.state", "--addresses": "addresses.csv"}
        options = [part for flag, name in files.items() for part in (flag, desk.data / name)]
        api = free_address()
        options += ["--key", key, "--permit", permit, "--listen-api", api, "--listen-admin", free_address()]
        subprocess.check_output([self.program, "init", "--home", self.home, *options])
        self.address = f"https://{api}"

    def suffer(self):
        """Each life ends with SIGKILL, and the next starts on the same disk, an empty one, or the one that the first life left."""
        data, old = self.home / "data", self.home / "old"
        for disk in itertools.cycle(["same", "empty", "old"]):
            self.process = subprocess.Popen([self.program, "node", "--home", self.home], stdout=sys.stderr)
            time.sleep(OBSERVER_LIFE_SECONDS)
            self.process.kill()
            self.process.wait()
            if not old.exists():
                shutil.copytree(data, old)
            if disk != "same":
                shutil.rmtree(data)
            if disk == "old":
                shutil.copytree(old, data)


def free_address():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return f"127.0.0.1:{listener.getsockname()[1]}"


def admin_address(data, validator):
    """Only a validator on this machine has one in reach."""
    config = data / f"validators/{validator}/config.toml"
    return re.search(r'admin = "(.*)"', config.read_text())[1] if config.exists() else ""


def send_canaries(desk, flock, public_key):
    ask, member = issuer.Issuer(desk).ask, canaries.MEMBER
    ask(0, "admit", "--ref", "CANARY-1", "--member", member, "--public-key", public_key)
    for opening in [spawn(ask, member, "open", "--ref", name, "--account", f"{member}/{name}", "--unsolicited") for name in (canaries.SOURCE, canaries.TARGET)]:
        opening.join()
    ask(0, "issue", "--ref", "CANARY-2", "--to", f"{member}/{canaries.SOURCE}", "--isin", canaries.BOND, "--quantity", canaries.SUPPLY)
    flock.send()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data", type=Path, help="the bench's --data directory")
    parser.add_argument("--tidewater", default="bin/tidewater", help="the program that signs")
    parser.add_argument("--observer", action="store_true", help="also run an observer, and ask it too")
    parser.add_argument("--every", type=int, default=1, metavar="N", help="ask only every Nth validator: one prober keeps up with about 200")
    parser.add_argument("--no-issuer", action="store_true", help="for a second start on one network, where the issuer's books would be wrong")
    arguments = parser.parse_args()
    while not (arguments.data / "founded").exists():
        time.sleep(canaries.POLL_SECONDS)
    desk = Desk(arguments.tidewater, arguments.data)
    addresses = {index: address for index, address in read_addresses(arguments.data).items() if index % arguments.every == 0}
    if arguments.observer:
        observer = Observer(desk)
        addresses[OBSERVER] = observer.address
        spawn(observer.suffer)
        atexit.register(lambda: observer.process.kill())
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    public_key = None if desk.key(canaries.MEMBER).exists() else desk.make_key(canaries.MEMBER)
    while not (chain_id := next(filter(None, (Api(address).call("GetNetwork").get("chainId") for address in addresses.values())), None)):
        time.sleep(canaries.POLL_SECONDS)
    flock = canaries.Canaries(Signer(desk.key(canaries.MEMBER), chain_id), Signer(desk.key(1), chain_id), addresses)
    for index in addresses:
        spawn(canaries.Watcher(flock, index, admin_address(arguments.data, index)).watch)
    if public_key:
        spawn(send_canaries, desk, flock, public_key)
    if not arguments.no_issuer:
        spawn(issuer.Issuer(desk).work)
    for number in itertools.count():
        desk.prove_positions(number % PROVEN_MEMBERS)
        time.sleep(STATEMENT_SECONDS)


if __name__ == "__main__":
    main()
