#!/usr/bin/env python3
"""Wipes every relay under load, and restarts the network from a bucket in SeaweedFS, by the manual's steps.

Usage: wipe.py PROGRAM POSITIONS SECONDS_OF_LOAD

The store is frozen shortly before, so that some receipts are beyond the bucket's end. Those must be named, and all others must
stand. It needs weed and curl on the PATH, works in a temporary directory, and uses the ports 21000 to 21039.
"""
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from collections.abc import Callable
from pathlib import Path

STAKES = [28, 24, 24, 24]
NODES, MEMBERS = range(len(STAKES)), range(1, 11)
BOND, RATE, OPENING = "XS0000000017", 3000, 10**9
STORE = "127.0.0.1:21030"


def address(node: int, offset: int) -> str:
    return f"127.0.0.1:{21000 + 5 * node + offset}"


def metric(node: int, name: str) -> int:
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://{address(node, 4)}/metrics", timeout=5) as page:
            found = re.search(rf"\ntidewater_{name} (\S+)", page.read().decode())
    except OSError:
        return 0
    return int(float(found[1])) if found else 0


def wait_until(what: str, is_so: Callable[[], bool]) -> None:
    deadline = time.monotonic() + 900
    while not is_so():
        if time.monotonic() > deadline:
            sys.exit(f"FAIL: it is never so that {what}")
        time.sleep(0.2)


def expect(is_so: bool, what: str) -> None:
    if not is_so:
        sys.exit(f"FAIL: {what}")


class Network:
    """Works in the present directory, which is the desks'. Node 0 has the bucket, and member 1 is the operator."""

    def __init__(self, program: Path) -> None:
        self.program = program
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.settled: list[str] = []
        self.accounts = 0

    def attempt(self, line: str) -> subprocess.CompletedProcess[str]:
        return subprocess.run([self.program, *line.split()], capture_output=True, text=True, check=False, stdin=subprocess.DEVNULL)

    def run(self, line: str) -> str:
        done = self.attempt(line)
        expect(done.returncode == 0, f"{line}: {done.stderr}")
        return done.stdout.strip()

    def spawn(self, name: str, *command: str | Path) -> None:
        with open(f"{name}.log", "ab") as log:
            self.processes[name] = subprocess.Popen(command, stdout=log, stderr=log, start_new_session=True)

    def kill(self, *names: str) -> None:
        for name in names:
            os.killpg(self.processes[name].pid, signal.SIGKILL)
        for name in names:
            self.processes.pop(name).wait()

    def start_store(self) -> None:
        os.mkdir("store")
        Path("s3.json").write_text('{"identities": [{"name": "a", "credentials": [{"accessKey": "a", "secretKey": "only-for-a-test"}], "actions": ["Admin"]}]}')
        Path("credentials").touch(0o600)
        Path("credentials").write_text("AWS_ACCESS_KEY_ID = a\nAWS_SECRET_ACCESS_KEY = only-for-a-test\n")
        ports = [f"-{part}.port{kind}={21030 + 2 * i + j}" for i, part in enumerate(["s3", "master", "volume", "filer"]) for j, kind in enumerate(["", ".grpc"])]
        self.spawn("store", *"weed -logtostderr server -dir=store -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.telemetry=false -master.peers=none".split(), *ports,
                   *"-master.volumeSizeLimitMB=1024 -volume.max=200 -volume.minFreeSpace=1GiB -s3 -s3.config=s3.json -s3.ip.bind=127.0.0.1".split(),
                   *"-s3.port.iceberg=0 -s3.localSocket=s3.socket -filer.localSocket=filer.socket".split())
        create = f"curl -sf --noproxy * -X PUT --aws-sigv4 aws:amz:us-east-1:s3 --user a:only-for-a-test http://{STORE}/history"
        for request in [create] + 3 * [f"{create}/probe -d probe -H x-amz-content-sha256:UNSIGNED-PAYLOAD"]:  # A new store may stall after one object.
            wait_until("the store runs", lambda line=request: subprocess.run(line.split(), check=False, capture_output=True).returncode == 0)

    def found(self, positions: int) -> None:
        keys = [self.run(f"keygen validator --plain --out v{node}.key") for node in NODES]
        Path("validators.csv").write_text("name,stake,public_key\n" + "".join(f"v{node},{STAKES[node]},{keys[node]}\n" for node in NODES))
        Path("addresses.csv").write_text("validator,peer,api\n" + "".join(f"{node},{address(node, 0)},https://{address(node, 1)}\n" for node in NODES))
        Path("members.csv").write_text("member,name,public_key,roles\n" + "".join(
            f"{m},M{m},{self.run(f'keygen member --plain --member {m} --out m{m}.key')},{'operator' if m == 1 else ''}\n" for m in MEMBERS))
        with open("holdings.csv", "w") as holdings:
            holdings.write("member,account,asset,quantity\n")
            self.accounts = positions // 2 // len(MEMBERS)
            holdings.writelines(f"{m},A{a},{asset},{OPENING}\n" for m in MEMBERS for a in range(self.accounts) for asset in (BOND, "EUR"))
        self.run("genesis --name Test --validators validators.csv --members members.csv --holdings holdings.csv --closed-at-weekends=false --out .")
        os.remove("holdings.csv")
        for node in NODES:
            self.run(f"init --home v{node} --key v{node}.key --genesis genesis.json --opening opening.state --addresses addresses.csv "
                     f"--listen-peer {address(node, 0)} --listen-api {address(node, 1)} --listen-admin {address(node, 2)}")
        settings = Path("v0/config.toml")
        for name, value in {"endpoint": f"http://{STORE}", "name": "history", "credentials": os.path.abspath("credentials")}.items():
            settings.write_text(re.sub(rf"(?m)^{name} = .*$", f'{name} = "{value}"', settings.read_text()))
        self.run("bucket init --home v0 --recovery-key recovery.txt")

    def start(self) -> None:
        for node in NODES:
            self.spawn(f"v{node}", self.program, "node", "--home", f"v{node}")

    def submit(self, number: int) -> None:
        """Sends a second's transfers. Each file also moves one bond to the account A0, which so counts the files that have settled."""
        member, name = MEMBERS[number % len(MEMBERS)], f"F{number}"
        pairs = [(1, 0)] + [(1 + (number * RATE + i) * 7919 % (self.accounts - 1), 1 + i * i % (self.accounts - 1)) for i in range(1, RATE)]
        Path(f"{name}.csv").write_text("ref,kind,from_member,from_account,to_member,to_account,isin,quantity\n" + "".join(
            f"{name}-T{i},FOP,{member},A{a},{member},A{b},{BOND},1\n" for i, (a, b) in enumerate(pairs) if a != b))
        self.run(f"submit {name}.csv --key m{member}.key")
        self.settled.append(f"submit {name}.csv --key m{member}.key")

    def load(self, seconds: int) -> list[int]:
        """Returns, for each second, how many heights the bucket was behind."""
        desks, lags = [threading.Thread(target=self.submit, args=[number]) for number in range(seconds)], list[int]()
        for desk in desks:
            desk.start()
            lags.append(max(0, metric(0, "final_height") - metric(0, "bucket_newest_height")))
            time.sleep(1)
        for desk in desks:
            desk.join()
        expect(len(self.settled) == seconds, "a file has not settled")
        return lags

    def transfer(self, ref: str) -> str:
        return f"transfer --key m2.key --ref {ref} --from 2/A1 --to 2/A0 --isin {BOND} --quantity 1000000 --receipt receipts/{ref}.json"

    def counted(self) -> int:
        rows = [self.run(f"positions --key m{m}.key --account A0") for m in MEMBERS]
        return sum(int(re.findall(rf"{BOND}\s+(\d+)", row)[0]) - OPENING for row in rows)

    def wipe(self) -> None:
        self.kill(*(f"v{node}" for node in NODES))
        for node in NODES:
            for path in Path(f"v{node}").iterdir():
                if path.name != "config.toml":
                    shutil.rmtree(path) if path.is_dir() else path.unlink()

    def restart(self, lap: Callable[[str], None]) -> None:
        self.run("bucket recover --home v0 --recovery-key recovery.txt")
        self.run("bucket restore --home v0")
        lap("the ledger is restored")
        for node in NODES:
            self.run(f"restart halt --home v{node} --out v{node}.halt")
        draft = "restart draft --wait 0s --receipt receipts " + " ".join(f"v{node}.halt" for node in NODES)
        refused = self.attempt(draft)
        print(refused.stderr.strip())
        expect(refused.returncode != 0 and "LOST" in refused.stderr and "KEPT" not in refused.stderr, "it doesn't name the one receipt that is lost")
        said = self.run(f"{draft} --declare-loss")
        print(said)
        identity = re.findall(r"\b[0-9a-f]{64}\b", said)[0]
        self.run(f"restart sign restart.json --key m1.key --id {identity} --declare-loss")
        self.run("restart install restart.json --home v0")
        lap("the restart is signed")
        self.start()
        wait_until("the desks have confirmed it", lambda: self.attempt(f"restart confirm {identity}").returncode == 0)
        wait_until("a transfer settles", lambda: self.attempt(self.transfer("AFTER")).returncode == 0)
        lap("a transfer has settled")


def play(network: Network, positions: int, seconds: int) -> None:
    network.start_store()
    network.found(positions)
    os.mkdir("receipts")
    network.start()
    wait_until("the network runs", lambda: all(metric(node, "final_height") > 8 for node in NODES))
    lags = sorted(network.load(seconds))
    print(f"The bucket was {lags[len(lags) // 2]} heights behind as a rule, and {lags[-1]} at most, after {metric(0, 'bucket_requests_total')} requests.")
    network.run(network.transfer("KEPT"))
    time.sleep(3)
    network.processes["store"].send_signal(signal.SIGSTOP)
    time.sleep(3)
    network.run(network.transfer("LOST"))
    network.wipe()
    began = time.monotonic()
    network.processes["store"].send_signal(signal.SIGCONT)

    def lap(what: str) -> None:
        print(f"After {time.monotonic() - began:.0f} s, {what}.", flush=True)

    network.restart(lap)
    network.run("verify receipts/KEPT.json")
    expect(network.attempt("verify receipts/LOST.json").returncode != 0, "the lost receipt verifies")
    for again in (network.settled[0], network.settled[seconds // 2], network.settled[-1]):
        network.run(again)
    expect(network.counted() == seconds + 2 * 10**6, "something is lost, or has settled twice")
    os.remove("receipts/LOST.json")
    network.run(network.transfer("LOST"))
    expect(network.counted() == seconds + 3 * 10**6, "the lost transfer can't be sent again")
    wait_until("every relay is healthy", lambda: all("healthy" in network.attempt(f"status --node {address(node, 1)}").stdout for node in NODES))
    lap("every relay is healthy")
    network.run("bucket check --home v0")
    print("PASS")


def main() -> None:
    network = Network(Path(sys.argv[1]).resolve())
    with tempfile.TemporaryDirectory() as directory:
        os.chdir(directory)
        os.environ["XDG_CACHE_HOME"] = os.environ["XDG_CONFIG_HOME"] = directory
        try:
            play(network, int(sys.argv[2]), int(sys.argv[3]))
        except (SystemExit, KeyboardInterrupt):
            for log in sorted(Path().glob("v*.log")):
                print(log, *log.read_text().splitlines()[-15:], sep="\n")
            raise
        finally:
            network.kill(*network.processes)


if __name__ == "__main__":
    main()
