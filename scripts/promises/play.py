#!/usr/bin/env python3
"""Play one case on real processes, record what clients send and get back, and hold the record against each promise.

The bench starts the validators, sends the load and plays the faults. Meanwhile probe.py questions every node, and back offices
run the desks' commands. Then all validators are killed and started again from their disks, and the chain and the books are read back.
"""
import argparse
import contextlib
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import threading
from collections.abc import Iterator
from dataclasses import replace
from pathlib import Path

import canaries
import check
import meddling
import mishaps
from alarms import note_alarms
from api import read_addresses
from cases import CASES, Case
from notes import note, spawn, wait_for
from office import MEMBERS, Office
from read_back import RETURN_SECONDS, Nodes
from record import Record
from signer import Signer
from story import Clerks

SCRIPTS = Path(__file__).resolve().parent
CLERKS = 8
START_SECONDS, DESKS_SECONDS, STOP_SECONDS = 240, 100, 30
# No story begins in the load's last seconds.
LAST_STORY_SECONDS = 25
# The workload's members whose feeds are read back.
SAMPLED_MEMBERS = 2, 3, 4


def reuses(rows: list[list[str]]) -> Iterator[list[str]]:
    """Plain transfers come again 20 to 35 s later, every other one with another quantity."""
    plain = [row for row in rows[1000:7000:20] if row[2] in ("FOP", "DVP") and not any(row[11:])]
    for place, row in enumerate(plain[:150]):
        yield [str(int(row[0]) + 20_000 + 97 * place), *row[1:8], str(int(row[8]) + place % 2), *row[9:]]


def make_workload(case: Case, programs: Path, seed: int) -> None:
    stake = ""
    if "--stake" not in case.workload:
        Path("stakes.txt").write_text("".join(f"{units}\n" for units in case.stakes or mishaps.stakes_for(case.validators, seed)))
        stake = "--stake stakes.txt"
    flags = f"--seed {seed} --validators {case.validators} {stake} --rate {case.rate} --duration {case.seconds}s --accounts 20000 --bonds 500 {case.workload}"
    subprocess.run([programs / "tidelab", "workload", "--out", "workload", *flags.split()], check=True, stdout=sys.stderr)
    own = []
    if callable(case.faults):
        faults = sorted((fault for fault in case.faults(mishaps.Table(Path("workload"), seed)) if fault.get("validators") != []), key=lambda fault: fault["at_ms"])
        own = [fault for fault in faults if fault["action"] in meddling.ACTIONS]
        Path("workload/faults.json").write_text(json.dumps([fault for fault in faults if fault not in own]))
    elif case.faults:
        subprocess.run([sys.executable, SCRIPTS / "schedule.py", case.faults.format(seed=seed), "workload"], check=True)
    Path("meddling.json").write_text(json.dumps(own))
    header, *rows = (line.split(",") for line in [*Path("workload/transfers.csv").read_text().splitlines(), *case.rows])
    rows += list(reuses(rows)) if case.reuses else []
    Path("workload/transfers.csv").write_text("".join(",".join(row) + "\n" for row in [header, *sorted(rows, key=lambda row: int(row[0]))]))
    with open("workload/holdings.csv", "a") as file:
        file.writelines(line + "\n" for line in case.holdings)


def measure_cores(stopped: threading.Event) -> None:
    """How busy the cores are that this run may use, whoever uses them."""
    if sys.platform == "linux":
        names, last = {f"cpu{core}" for core in os.sched_getaffinity(0)}, None
        while not stopped.wait(2):
            rows = [list(map(int, line.split()[1:9])) for line in Path("/proc/stat").read_text().splitlines() if line.split()[0] in names]
            total, idle = sum(map(sum, rows)), sum(row[3] + row[4] for row in rows)
            if last:
                note("cores", cores=len(names), seconds=2, busy=1 - (idle - last[1]) / max(1, total - last[0]))
            last = total, idle


@contextlib.contextmanager
def running(output: str, errors: str, *command: str | Path) -> Iterator[subprocess.Popen]:
    with open(output, "a") as stdout, open(errors, "a") as stderr, subprocess.Popen(command, stdin=subprocess.PIPE, stdout=stdout, stderr=stderr) as process:
        try:
            yield process
        finally:
            process.terminate()
            if not wait_for(lambda: process.poll() is not None, STOP_SECONDS):
                process.kill()


def expect_running(name: str, process: subprocess.Popen) -> None:
    if process.poll() is not None:
        sys.exit(f"the {name} has failed: see {name}.log")


def play(case: Case, programs: Path, seed: int, stack: contextlib.ExitStack) -> None:
    data, tidewater, started, stopped = Path("data").resolve(), programs / "tidewater", Path("out/records/host0-0/run.json"), threading.Event()
    network = "--workload", "workload", "--data", data, "--seed", str(seed), *case.network.split()
    stack.callback(stopped.set)
    bucket = case.bucket(Path("bucket").resolve(), data, tidewater) if case.bucket else None
    if bucket:
        stack.callback(bucket.stop)
    probing = "polls.jsonl", "probe.log", sys.executable, SCRIPTS / "probe.py", data, "--tidewater", tidewater
    probe = stack.enter_context(running(*probing, *case.probe.split()))
    bench = stack.enter_context(running("bench.log", "bench.log", programs / "tidelab", "bench", "--out", "out", f"--clients={case.clients}", *network))
    if not wait_for(lambda: bench.poll() is not None or started.exists() and started.stat().st_size, START_SECONDS) or not started.exists():
        sys.exit("the bench did not start: see bench.log")
    run = json.loads(started.read_text())
    spawn(measure_cores, stopped)
    spawn(meddling.meddle, json.loads(Path("meddling.json").read_text()), run["start_unix_ms"], data, seed)
    if bucket:
        spawn(bucket.serve, run["start_unix_ms"])
    standbys = case.standbys(Path("machines").resolve(), data, tidewater, seed) if case.standbys else None
    if standbys:
        stack.callback(standbys.stop)
        spawn(standbys.serve, run["start_unix_ms"])
    clerks = None
    if case.stories or case.told_once:
        office = Office(Path("desks").resolve(), data, tidewater, run["start_unix_ms"])
        stack.callback(office.stop)
        clerks = Clerks(office, case.told_once, case.stories, seed, run["start_unix_ms"] + 1000 * (case.seconds - LAST_STORY_SECONDS), CLERKS)
    bench.wait()
    note("bench-ended", status=bench.returncode)
    note_alarms(data)
    expect_running("probe", probe)
    probe.terminate()
    if standbys:
        standbys.stop()
    if not case.can_restart:
        return
    devnet = stack.enter_context(running("devnet.log", "devnet.log", tidewater, "devnet", *network))
    wait_for(lambda: devnet.poll() is not None or "Running" in Path("devnet.log").read_text(), RETURN_SECONDS)
    expect_running("devnet", devnet)
    if bucket:
        bucket.give_back(devnet, case.validators)
    # If another network has taken the ports meanwhile, the nodes now have other addresses.
    stack.enter_context(running(*probing, "--no-issuer"))
    if clerks:
        clerks.follow_nodes()
    nodes, keys = Nodes(read_addresses(data)), [data / f"members/{member}.key" for member in (*SAMPLED_MEMBERS, canaries.MEMBER)]
    if nodes.await_receipt(Signer(keys[-1], run["chain_id"]), canaries.BOND) and clerks:
        clerks.finish(DESKS_SECONDS)
        keys += [Path(f"desks/{member}/key") for member in (*MEMBERS, *clerks.office.guests)]
    if clerks:
        clerks.office.stop()
    nodes.read_chain()
    nodes.read_feeds(Signer(key, run["chain_id"]) for key in keys)
    nodes.find_archives(Signer(keys[0], run["chain_id"]))
    if bucket:
        bucket.check()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("case", choices=CASES, metavar="CASE", help=", ".join(CASES))
    parser.add_argument("directory", type=Path, help="a new directory for the record")
    parser.add_argument("--programs", type=Path, default=Path("bin"), help="the directory with tidewater and tidelab")
    parser.add_argument("--seed", type=int, default=random.randrange(10_000, 1_000_000), help="of the workload, the victims and the stories (default: a new one)")
    parser.add_argument("--validators", type=int, help="in place of the case's own number; at least 18")
    parser.add_argument("--rate", type=int, help="in place of the case's own rows a second")
    parser.add_argument("--clients", type=int, default=0, help="share so many clients among the members; on a few cores, 180 take more than the nodes")
    parser.add_argument("--keep-disks", action="store_true", help="keep the validators' ledgers even if every promise was kept")
    arguments = parser.parse_args()
    case, programs = CASES[arguments.case], arguments.programs.resolve()
    case = replace(case, validators=arguments.validators or case.validators, rate=arguments.rate or case.rate, clients=arguments.clients)
    if arguments.directory.exists() or (arguments.validators or 18) < 18:
        parser.error("the directory must be new, and the validators at least 18")
    arguments.directory.mkdir(parents=True)
    os.chdir(arguments.directory)
    os.environ["XDG_CACHE_HOME"] = str(Path("cache").resolve())
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    make_workload(case, programs, arguments.seed)
    with open("notes.jsonl", "w") as file, contextlib.redirect_stdout(file), contextlib.ExitStack() as stack:
        note("case", name=arguments.case, seed=arguments.seed, validators=case.validators, beyond=case.beyond)
        play(case, programs, arguments.seed, stack)
    record = Record("workload", ["out"], Path("meddling.json"), ["polls.jsonl", "notes.jsonl"])
    verdicts = check.judge(record, programs / "tidewater", "out/receipts/genesis.json", programs / "tidelab")
    verdicts = [verdict for verdict in verdicts if verdict.name not in case.unpromised]
    Path("verdicts.txt").write_text("".join(f"{verdict}\n" for verdict in verdicts))
    print(*verdicts, sep="\n")
    if any(verdict.failures for verdict in verdicts):
        sys.exit(1)
    for ledger in [] if arguments.keep_disks else Path("data").glob("validators/*/ledger"):
        shutil.rmtree(ledger)


if __name__ == "__main__":
    main()
