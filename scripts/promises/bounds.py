"""The promises about how much: time at one height, votes, throughput, and what must not grow."""
import itertools
import statistics
from collections import defaultdict
from collections.abc import Callable
from fractions import Fraction

import clock
from notes import Line
from record import Record, Verdict, is_quorum

MOST_VOTE_BYTES_PER_S, MOST_CORES = 500_000, 0.25
FULL_RATE, LEAST_RATE, LONGEST_INTERVAL_MS = 2900, 2800, 2100
LONG_STALL_MS, LONG_RUN_MS = 90_000, 290_000
# Memory rises and falls with each collection, and a disk with each checkpoint and segment.
FLAT = 1.15


def samples_by_validator(record: Record) -> dict[int, list[Line]]:
    samples = defaultdict(list)
    for sample in record.lines("samples"):
        samples[sample.get("validator", 0)].append({"at_ms": 0} | sample)
    return {validator: lines for validator, lines in samples.items() if validator not in record.liars}


def fallback(record: Record) -> Verdict:
    """With 25% to 30% of stake away, no height lasts 10 s."""
    verdict, moves, end = Verdict("quick-fallback"), clock.chain_moves(record), record.rows[-1].at_ms
    outages = [(since, until) for since, until, _, network in clock.states(record) if network.share(network.running() - network.cut_off) < Fraction(3, 4)]
    for connected, outage in itertools.product(clock.connected_stretches(record, lambda held: held >= Fraction(7, 10)), outages):
        since, until = max(connected[0], outage[0]), min(connected[1], outage[1], end)
        for before, after in itertools.pairwise([since, *(move for move in moves if since < move < until), until] if since < until else []):
            verdict.expect(after - before < clock.PROMISE_MS, "one height lasted from", before, "to", after)
    return verdict


def votes(record: Record) -> Verdict:
    verdict = Verdict("no-vote-flood")
    for validator, (*_, last) in samples_by_validator(record).items() if record.run["parameters"]["sequential_iterations"] == 0 else ():
        traffic = max(1000 * last[way]["consensus"] / last["awake_ms"] for way in ("sent_bytes", "received_bytes"))
        cores = (last["cpu_ms"] - last.get("ledger", {}).get("cpu_ms", 0)) / last["awake_ms"]
        verdict.expect(traffic < MOST_VOTE_BYTES_PER_S and cores < MOST_CORES, "validator", validator, "had", traffic, "bytes a second, on", cores, "core")
    return verdict


def throughput(record: Record) -> Verdict:
    """Only of a run that offers the full rate in immediate rows, and never stalls."""
    verdict, rows = Verdict("full-rate"), record.rows
    never_stalls = all(is_quorum(network.share(network.working())) for *_, network in clock.states(record))
    if never_stalls and 1000 * len(rows) >= FULL_RATE * rows[-1].at_ms and not any(row.due_ms or row.give_up_ms for row in rows):
        times, moves = [answer.answered_ms for answer in record.receipted()], clock.chain_moves(record)[:-1]
        rate, interval = 1000 * len(times) / max(times), statistics.median(after - before for before, after in zip(moves, moves[2:]))
        verdict.note = f"{rate:.0f} a second, in blocks {interval} ms apart"
        verdict.expect(rate >= LEAST_RATE and interval <= LONGEST_INTERVAL_MS, verdict.note)
    return verdict


def expect_flat(verdict: Verdict, samples: list[Line], name: str, measure: Callable[[list[Line]], float]) -> None:
    """The last third against the middle one."""
    third = len(samples) // 3
    if third > 1:
        before, after = measure(samples[-2 * third : -third]), measure(samples[-third:])
        verdict.expect(after <= FLAT * before, "the", name, "of validator", samples[0].get("validator", 0), "grew from", before, "to", after)


def sending_rate(samples: list[Line]) -> float:
    return (sum(samples[-1]["sent_bytes"].values()) - sum(samples[0]["sent_bytes"].values())) / (samples[-1]["at_ms"] - samples[0]["at_ms"])


def flatness(record: Record) -> list[Verdict]:
    stall, disk, samples = Verdict("flat-stall"), Verdict("flat-disk"), samples_by_validator(record)
    for since, until, _, network in clock.states(record):
        if until - since >= LONG_STALL_MS and not is_quorum(network.could_sign_together()):
            for validator in network.working():
                during = [sample for sample in samples[validator] if since < sample["at_ms"] < until]
                expect_flat(stall, during, "memory", lambda part: max(sample["rss_bytes"] for sample in part))
                expect_flat(stall, during, "traffic", sending_rate)
    for line in record.notes("archives") if record.rows[-1].at_ms >= LONG_RUN_MS else ():
        for validator in set(record.run["relays"]) - set(line["validators"]):
            expect_flat(disk, samples[validator], "disk", lambda part: max(sample["disk_bytes"] for sample in part))
    return [stall, disk]


def check(record: Record) -> list[Verdict]:
    return [fallback(record), votes(record), throughput(record), *flatness(record)]
