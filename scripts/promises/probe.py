#!/usr/bin/env python3
"""Ask every node of a running network, over and over, for its final height and for the fate of a few transfers.

Start it beside `tidelab bench --data DIR`, and give what it prints to `check.py --polls`.
Its own transfers stay within one account, so they change no position.
"""
import argparse
import http.client
import itertools
import json
import random
import ssl
import subprocess
import sys
import threading
import time
from pathlib import Path

from record import read_csv

POLL_SECONDS = 0.25  # Several polls fit in the few seconds for which a returning node is behind.
PATIENCE_SECONDS = 2  # A paused node never answers.
TRANSFER_SECONDS = 5  # Often enough that any old disk lacks some of them.


class Node:
    def __init__(self, index, address, desk):
        self.index, self.address, self.desk = index, address, desk
        self.token = None
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
        self.connection = http.client.HTTPSConnection(address, context=context, timeout=PATIENCE_SECONDS)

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
        if "final" in network:
            self.note("GetNetwork", network["final"], hash=network["final"]["hash"])
        for proven in self.call("ListBlocks", {}).get("blocks", []):
            self.note("ListBlocks", proven["block"], hash=proven["block"]["hash"])
        if network and not self.token:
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

    def run(self, *arguments):
        files = ["--genesis", self.data / "genesis.json", "--key", self.data / "members/0.key"]
        return subprocess.run([self.program, *arguments, *files], capture_output=True, text=True).stdout

    def transfer(self, ref):
        self.refs.append(ref)
        self.run("transfer", "--ref", ref, "--from", "0/0", "--to", "0/0", "--isin", "US0378331005", "--quantity", "1", "--timeout", "5s")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data", type=Path, help="the bench's --data directory")
    parser.add_argument("--tidewater", default="bin/tidewater", help="the program that signs")
    arguments = parser.parse_args()
    sys.stdout.reconfigure(line_buffering=True)
    while not (arguments.data / "founded").exists():
        time.sleep(POLL_SECONDS)
    desk = Desk(arguments.tidewater, arguments.data)
    for row in read_csv(arguments.data / "addresses.csv"):
        node = Node(int(row["validator"]), row["api"].removeprefix("https://"), desk)
        threading.Thread(target=node.watch, daemon=True).start()
    for number in itertools.count():
        desk.transfer(f"PROBE{number}")
        time.sleep(TRANSFER_SECONDS)


if __name__ == "__main__":
    main()
