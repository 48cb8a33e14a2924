#!/usr/bin/env python3
"""Play every attack on nodes' ports at once while 30% of stake is away, and say whether the network bore it.

    scripts/siege.py DIR [FLAGS OF tidelab workload...]

It runs the scenario `siege` on this machine with bin/tidelab, and leaves the workload and the results in DIR.
The leaves that attack don't count as connected, so the bench would excuse any wait. This script excuses none:
every row needs its answer within 10 s. And no process may take over twice its calm memory, plus 256 MB.
"""
import json
import pathlib
import subprocess
import sys

from flatness import lines

CALM_MS, LONGEST_WAIT_MS, SPARE_BYTES = 20_000, 10_000, 256_000_000


def peaks(results):
    """Returns the most memory that each process had before the siege, and during it."""
    calm, besieged = {}, {}
    for path in results.rglob("samples.jsonl.gz"):
        for sample in lines(path):
            ledger = sample.get("ledger", {}).get("rss_bytes", 0)
            most = calm if sample["at_ms"] < CALM_MS else besieged
            for kind, size in ("validator", sample["rss_bytes"] - ledger), ("ledger node", ledger):
                name = f"{kind} {sample['validator']}"
                most[name] = max(most.get(name, 0), size)
    return calm, besieged


def main(directory, *flags):
    tidelab = pathlib.Path(__file__).parent.parent / "bin" / "tidelab"
    workload, results = pathlib.Path(directory, "workload"), pathlib.Path(directory, "results")
    calm_for = f"{CALM_MS}ms"
    subprocess.run([tidelab, "workload", "--out", workload, "--scenario", "siege", "--duration", "60s", *flags, "--fault-at", calm_for], check=True)
    bench = subprocess.run([tidelab, "bench", "--workload", workload, "--out", results, "--siege-from", calm_for, "--hostile-observers", "1"])
    longest = json.loads((results / "report.json").read_text())["max_ms"]
    calm, besieged = peaks(results)
    room = {name: 2 * calm[name] + SPARE_BYTES - size for name, size in besieged.items()}
    fullest = min(room, key=room.get)
    print(f"the longest wait was {'endless' if longest is None else f'{longest} ms'}")
    print(f"{fullest} came nearest to its bound: from {calm[fullest] // 10**6} MB to {besieged[fullest] // 10**6} MB")
    borne = bench.returncode == 0 and longest is not None and longest < LONGEST_WAIT_MS and room[fullest] >= 0
    print("the network bore the siege" if borne else "the network did NOT bear the siege")
    return not borne


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]) if len(sys.argv) > 1 else __doc__)
