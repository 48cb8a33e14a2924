#!/usr/bin/env python3
"""Say whether relays' memory and disk were flat over the last half of a bench, and plot them.

    scripts/flatness.py RESULTS [PLOT.svg]

It reads only run.json, events.jsonl.gz and samples.jsonl.gz of each record under RESULTS. Both figures
rise and fall with each checkpoint and collection, so the last half is cut into six stretches and
each stretch gives its mean. A series is flat if those six lie within 5% of their own mean, highest to lowest.
The spread of their medians is printed too, but decides nothing. It leaves out the peaks that a stall's backlog makes.

A restart would hide a leak, so each relay that was never restarted is judged alone. The others
are judged by their median, since one that has lost its disk is smaller for a while.
"""
import contextlib
import gzip
import json
import pathlib
import statistics
import sys

STRETCHES, LIMIT = 6, 0.05
MEASURES = {"rss_bytes": "memory", "disk_bytes": "disk"}
COLOURS = ["#0b6e99", "#c4500a", "#2f7d32", "#7b3fa0"]


def lines(path):
    """A record that is missing or unfinished is good as far as it goes."""
    with contextlib.suppress(FileNotFoundError, EOFError), gzip.open(path, "rt") as file:
        yield from (json.loads(line) for line in file)


def read(results):
    """Returns each relay's samples, and the relays that were ever started again."""
    samples, restarted = {}, set()
    for run in pathlib.Path(results).rglob("run.json"):
        relays = json.loads(run.read_text())["relays"]
        for sample in lines(run.parent / "samples.jsonl.gz"):
            if sample["validator"] in relays:
                samples.setdefault(sample["validator"], []).append(sample)
        for event in lines(run.parent / "events.jsonl.gz"):
            if event["kind"] in ("voted", "waiting", "crashed") and event.get("started_ms", event["at_ms"]) > 0:
                restarted.update(event["validators"])
    return samples, restarted


def series(samples, relays, measure):
    """Returns the relays' median at each time, in MB, without those that were down."""
    by_time = {}
    for relay in relays:
        for sample in samples[relay]:
            if sample["rss_bytes"] > 0:
                by_time.setdefault(sample["at_ms"], []).append(sample[measure] / 1e6)
    return sorted((at, statistics.median(values)) for at, values in by_time.items())


def stretches(points, end, average):
    length = end / 2 / STRETCHES
    starts = [end / 2 + length * i for i in range(STRETCHES)]
    return [average(value for at, value in points if start < at <= start + length) for start in starts]


def spread_of(values):
    return (max(values) - min(values)) / statistics.mean(values)


def panel(top, title, named, end):
    left, width, height = 60, 820, 200
    most = 1.1 * max(value for points in named.values() for _, value in points)
    x = lambda at: left + width * at / end
    y = lambda value: top + height * (1 - value / most)
    yield f'<rect x="{x(end / 2)}" y="{top}" width="{width / 2}" height="{height}" fill="#f0f0f0"/>'
    yield f'<text x="{left}" y="{top - 8}" font-weight="bold">{title}, MB</text>'
    step = 10 ** len(str(int(most / 2))) / 10
    for value in range(0, int(most) + 1, int(max(1, step * (2 if most / step > 10 else 1)))):
        yield f'<path d="M{left} {y(value):.1f}h{width}" stroke="#ccc"/><text x="{left - 6}" y="{y(value) + 4:.1f}" text-anchor="end">{value}</text>'
    for part in range(7):
        yield f'<text x="{x(end * part / 6):.1f}" y="{top + height + 16}" text-anchor="middle">{end * part / 360_000:.3g} min</text>'
    for i, (name, points) in enumerate(named.items()):
        colour, path = COLOURS[i % len(COLOURS)], " ".join(f"{x(at):.1f},{y(value):.1f}" for at, value in points)
        yield f'<polyline points="{path}" fill="none" stroke="{colour}"/><text x="{left + 130 + 200 * i}" y="{top - 8}" fill="{colour}">{name}</text>'


def main(results, plot=None):
    samples, restarted = read(results)
    end = max(sample["at_ms"] for own in samples.values() for sample in own)
    groups = {"the median relay": list(samples)}
    groups.update({f"relay {relay}, never restarted": [relay] for relay in sorted(samples) if relay not in restarted})
    flat, drawing = True, []
    for row, (measure, title) in enumerate(MEASURES.items()):
        named = {name: series(samples, relays, measure) for name, relays in groups.items()}
        drawing.extend(panel(30 + 260 * row, title, dict(list(named.items())[:len(COLOURS)]), end))
        for name, points in named.items():
            means = stretches(points, end, statistics.mean)
            spread, by_medians = spread_of(means), spread_of(stretches(points, end, statistics.median))
            flat = flat and spread <= LIMIT
            print(f"{title:6} of {name:28} {' '.join(f'{mean:6.1f}' for mean in means)} MB: {spread:5.1%}, {'flat' if spread <= LIMIT else 'NOT FLAT'} (medians: {by_medians:.1%})")
    if plot:
        opening = '<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 920 520" font-family="sans-serif" font-size="12"><rect width="920" height="520" fill="white"/>'
        pathlib.Path(plot).write_text("\n".join([opening, *drawing, "</svg>\n"]))
    return 0 if flat else 1


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]) if len(sys.argv) in (2, 3) else __doc__)
