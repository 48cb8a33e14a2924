#!/usr/bin/env python3
"""Ask every node of a running network, over and over, for its final height and for the fate of a few transfers.

Start it beside `tidelab bench --data DIR`, and give what it prints to `check.py --polls`.
Its own transfers stay within one account, so they change no position. It also fetches proven statements, and plays an issuer.
With --observer, which needs a bench with --observers, it also runs an observer, which it kills and rolls back in turn.
"""
import argparse
import atexit
import http.client
import itertools
import json
import random
import shutil
import signal
import socket
import ssl
import subprocess
import sys
import threading
import time
from pathlib import Path

import issuer
from record import read_csv

POLL_SECONDS = 0.25  # Several polls fit in the few seconds for which a returning node is behind.
PATIENCE_SECONDS = 2  # A paused node never answers.
TRANSFER_SECONDS = 5  # Often enough that any old disk lacks some of them.
OBSERVER_LIFE_SECONDS = 17  # Long enough to check a bench's whole chain, and out of step with the schedules.
OBSERVER = -1
PROVEN_MEMBERS = 4  # The first of a workload's members are its busiest.


class Node:
    def __init__(self, index, address, desk):
        self.index, self.address, self.desk = index, address, desk
        self.token, self.chain_id = None, None
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
        self.connection = http.client.HTTPSConnection(address.split("@")[-1], context=context, timeout=PATIENCE_SECONDS)

    def call(self, name, request):
        """The answer, or an empty one if the node refuses or is away."""
        headers = {"Content-Type": "application/json", "Authorization": f"Bearer {self.token}"}
        try:
            self.connection.request("POST", f"/tidewater.v1.DeskService/{name}", json.dumps(request), headers)
            response = self.connection.getresponse()
            body = response.read()
            return json.loads(body) if response.status == 200 else {}
        except (OSError, http.client.HTTPException):
            self.connection.close()
            return {}

    def note(self, call, answer, **more):
        line = {"unix_ms": int(time.time() * 1000), "node": self.index, "call": call, "height": int(answer.get("height", 0))}
        sys.stdout.write(json.dumps(line | more) + "\n")

    def poll(self):
        network = self.call("GetNetwork", {})
        self.chain_id = self.chain_id or network.get("chainId")
        if not network or network["chainId"] != self.chain_id:
            return  # Once the bench has ended, another network may take the port.
        if "final" in network:
            self.note("GetNetwork", network["final"], hash=network["final"]["hash"])
        for proven in self.call("ListBlocks", {}).get("blocks", []):
            self.note("ListBlocks", proven["block"], hash=proven["block"]["hash"])
        if not self.token:
            self.token = self.desk.run("token", "--node", self.address, "--timeout", "2s").strip()
        positions = self.call("ListPositions", {"account": "999999999"})
        if positions:
            self.note("ListPositions", positions)
        refs = random.sample(self.desk.refs, min(2, len(self.desk.refs)))
        for ref, status in zip(refs, self.call("GetStatus", {"refs": refs}).get("statuses", [])):
            self.note("GetStatus", status, ref=ref, stage=status["stage"], outcome=status.get("outcome", ""))

    def watch(self):
        while True:
            self.poll()
            time.sleep(POLL_SECONDS)


class Desk:
    def __init__(self, program, data):
        self.program, self.data, self.refs = program, data, []

    def key(self, member):
        return self.data / f"members/{member}.key"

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
            status = subprocess.run([self.program, "verify", *files, path], capture_output=True).returncode
            issuer.note("statements", what=f"verifying member {member}'s", expected=0, got=status)
            return json.loads(path.read_text())
        return None

    def prove_positions(self, member):
        statement = self.latest_statement(member)
        if statement:
            issuer.note("GetStatement", member=str(member), height=int(statement["height"]), positions=issuer.read_positions(statement))

    def transfer(self, ref):
        self.refs.append(ref)
        self.run("transfer", "--ref", ref, "--from", "0/0", "--to", "0/0", "--isin", "US0378331005", "--quantity", "1", "--timeout", "5s")


class Observer:
    """A member's own observer, set up as docs/operating.md says."""

    def __init__(self, desk):
        self.program, self.process = desk.program, None
        self.home, key, permit = (desk.data / name for name in ("probe-observer", "probe-observer.key", "probe-permit.json"))
        public = subprocess.check_output([self.program, "keygen", "observer", "--out", key], text=True).split()[-1]
        subprocess.check_output([self.program, "permit", "--genesis", desk.data / "genesis.json", "--key", desk.key(0), "--observer", public, "--out", permit])
        files = {"--genesis": "genesis.json", "--opening": "opening.state", "--addresses": "addresses.csv"}
        options = [part for flag, name in files.items() for part in (flag, desk.data / name)]
        api = free_address()
        options += ["--key", key, "--permit", permit, "--listen-api", api, "--listen-admin", free_address()]
        subprocess.check_output([self.program, "init", "--home", self.home, *options])
        self.address = f"{public}@{api}"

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


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data", type=Path, help="the bench's --data directory")
    parser.add_argument("--tidewater", default="bin/tidewater", help="the program that signs")
    parser.add_argument("--observer", action="store_true", help="also run an observer, and ask it too")
    parser.add_argument("--every", type=int, default=1, metavar="N", help="ask only every Nth validator: one prober keeps up with about 200")
    parser.add_argument("--no-issuer", action="store_true", help="for a second start on one network, where the issuer's books would be wrong")
    arguments = parser.parse_args()
    sys.stdout.reconfigure(line_buffering=True)
    while not (arguments.data / "founded").exists():
        time.sleep(POLL_SECONDS)
    desk = Desk(arguments.tidewater, arguments.data)
    addresses = {int(row["validator"]): row["api"].removeprefix("https://") for row in read_csv(arguments.data / "addresses.csv")}
    addresses = {index: address for index, address in addresses.items() if index % arguments.every == 0}
    if arguments.observer:
        observer = Observer(desk)
        addresses[OBSERVER] = observer.address
        threading.Thread(target=observer.suffer, daemon=True).start()
        atexit.register(lambda: observer.process.kill())
        signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    for index, address in addresses.items():
        threading.Thread(target=Node(index, address, desk).watch, daemon=True).start()
    if not arguments.no_issuer:
        threading.Thread(target=issuer.Issuer(desk).work, daemon=True).start()
    for number in itertools.count():
        desk.transfer(f"PROBE{number}")
        desk.prove_positions(number % PROVEN_MEMBERS)
        time.sleep(TRANSFER_SECONDS)


if __name__ == "__main__":
    main()
