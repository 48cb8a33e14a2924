#!/usr/bin/env python3
"""schedule.py NAME WORKLOAD_DIR: give a workload overlapping outages, returns and bursts.

Make the workload first, of any size:  tidelab workload --out DIR --duration 150s ...
This rewrites faults.json and adds rows to transfers.csv, always in the same way. A burst has four
times the workload's rate, so 12,000 a second for the usual 3,000.

  baton      Five groups of 30% fail in turn, each in the millisecond that the one before counts again.
  stalls     Three stalls, each of which ends with no more than 70% of stake and a backlog.
  crossfire  A long pause, one-way cuts, power lost while catching up, and then the coming proposers.
  mute       One-way cuts of a region, of as many relays as 30% can hold, and of the largest.
  stale      Validators restart among others that are far behind, and whose chain then seems to move.
  succession       Half the stake changes hands in three steps, with no other fault and no burst.
  succession-drop  The same, and 30% of both tables loses power during the second step.
  random-N   Hand-overs, stalls and attacks, drawn from the seed N.
"""
import csv
import itertools
import json
import random
import sys
from fractions import Fraction

BURST_FACTOR = 4
BURST_REF = "BURST"


class Table:
    """The stake table, from which groups are picked."""

    def __init__(self, directory):
        with open(f"{directory}/stake.csv") as file:
            rows = list(csv.DictReader(file))
        self.stake = {int(row["validator"]): int(row["stake"]) for row in rows}
        self.region = {int(row["validator"]): row["region"] for row in rows}
        self.total = sum(self.stake.values())
        self.by_size = sorted(self.stake, key=lambda validator: (-self.stake[validator], validator))

    def pick(self, percent, candidates, but=()):
        """Take candidates in order, passing over any that would exceed the share."""
        room, chosen, excluded = self.total * percent // 100, [], set(but)
        for validator in candidates:
            if validator not in excluded and self.stake[validator] <= room:
                room -= self.stake[validator]
                excluded.add(validator)
                chosen.append(validator)
        return chosen

    def others(self, group):
        return sorted(set(self.stake) - set(group))

    def one_region(self):
        """As much of one region as 30% can hold."""
        regions = [[v for v in self.by_size if self.region[v] == name] for name in sorted(set(self.region.values()))]
        return max((self.pick(30, region) for region in regions), key=lambda group: sum(map(self.stake.get, group)))

    def relays(self):
        """By the default parameters: the largest that hold 75%, and at least eight."""
        held = itertools.accumulate(map(self.stake.get, self.by_size))
        return self.by_size[: max(8, len(self.stake) // 16, 1 + sum(4 * part < 3 * self.total for part in held))]

    def tiers(self):
        """Three groups of 30%: the largest relays, the next ones, and nearly all the leaves."""
        large = self.pick(30, self.by_size)
        small = self.pick(30, reversed(self.by_size), but=large)
        return large, self.pick(30, self.by_size, but=large + small), small

    def stripes(self):
        """Three groups of 30%, each with validators of every size."""
        groups = []
        for offset in range(3):
            groups.append(self.pick(30, self.by_size[offset::3] + self.by_size, but=sum(groups, [])))
        return groups


def at(seconds, action, validators=None, **more):
    fault = {"at_ms": round(seconds * 1000), "action": action, **more}
    return fault if validators is None else {**fault, "validators": validators}


def old_disk(seconds, validators, from_seconds):
    return at(seconds, "restart_old_disk", validators, disk_from_ms=round(from_seconds * 1000))


def cut(seconds, first, second, **more):
    return at(seconds, "partition", sides=[first, second], **more)


def baton(table):
    """70% counts at every moment, so every row is owed within 10 s of being due."""
    large, middle, small = table.tiers()
    region = table.one_region()
    faults = [
        at(6, "kill", small, power_loss=True),
        at(24, "restart_empty_disk", small[0::2]),
        old_disk(24, small[1::2], 3),
        at(54, "kill", large, power_loss=True),
        at(66, "restart_empty_disk", large[0::2]),
        old_disk(66, large[1::2], 15),
        at(96, "pause", middle),
        at(108, "resume", middle),
        cut(118, region, table.others(region)),
        at(128, "heal"),
        at(138, "kill", large),
        at(148, "restart", large),
    ]
    return faults, [(22, 32), (52, 72), (92, 100), (106, 122), (134, 142)]


def stalls(table):
    """Each stall is ended by stake that was away, while stake that was present stays down."""
    large, middle, small = table.tiers()
    spare = table.others(large + middle + small)
    faults = [
        cut(6, large, table.others(large)),
        at(16, "pause", spare),
        # The partition heals just as others fail. The backlog is about 180,000 rows, the most without an allowance.
        at(36, "kill", small, power_loss=True),
        at(36, "heal"),
        at(36, "resume", spare),
        # The small ones miss the whole backlog, and are needed as soon as the power is back.
        at(58, "kill", table.others(small), power_loss=True),
        at(68, "restart", table.others(middle)),
        # Relays without signing records get just over 10 s of a moving chain, which earns them no allowance.
        at(94, "restart_empty_disk", middle[0::2]),
        old_disk(94, middle[1::2], 12),
        at(104.2, "kill", large, power_loss=True),
        at(142, "restart", large),
    ]
    return faults, [(20, 30), (66, 80), (92, 100), (120, 134)]


def crossfire(table):
    """Leaves lose their relays along with the stake. 70% counts at every moment."""
    first, second, third = table.stripes()
    faults = [
        at(4, "pause", first),
        at(44, "resume", first),
        cut(54, second, table.others(second), one_way=True),
        cut(64, table.others(second), second, one_way=True),
        at(76, "heal"),
        at(86, "kill", third, power_loss=True),
        at(88, "restart_empty_disk", third),
        at(92, "kill", third, power_loss=True),
        at(94, "restart", third[0::2]),
        old_disk(94, third[1::2], 30),
        at(124, "pause", table.pick(30, table.by_size), roles_first=True),
        at(134, "resume", table.pick(30, table.by_size), roles_first=True),
        at(144, "kill", first, power_loss=True),
        at(149, "restart", first),
    ]
    return faults, [(20, 30), (40, 58), (72, 96), (120, 136)]


def mute(table):
    """Desks still reach the relays that are cut off, and those still reach each other."""
    many_relays = table.pick(30, reversed(table.relays()))
    groups = [table.one_region(), many_relays, table.tiers()[0], many_relays, table.stripes()[1]]
    faults = []
    for turn, group in enumerate(groups):
        start = 6 + 28.3 * turn
        faults += [cut(start, group, table.others(group), one_way=True), at(start + 18, "heal")]
    return faults, [(4, 12), (32, 42), (118, 126)]


def stale(table):
    """Those that restart have reported far greater heights than any that they can now learn of."""
    relays = table.relays()
    oldest = table.pick(6, reversed(relays))
    older = table.pick(6, reversed(relays), but=oldest)
    movers = table.pick(9, reversed(relays), but=oldest + older) + table.pick(9, table.others(relays))
    empty, old, intact = movers[0::3], movers[1::3], movers[2::3]
    minority = oldest + older + movers
    faults = [
        cut(4, oldest, table.others(oldest)),
        at(30, "partition", sides=[oldest, older, table.others(oldest + older)]),
        at(70, "partition", sides=[oldest + empty + old, older, intact, table.others(minority)]),
        at(70, "kill", movers, power_loss=True),
        at(72, "restart_empty_disk", empty),
        old_disk(72, old, 2),
        at(72, "restart", intact),
        at(85, "partition", sides=[oldest + older + empty + old, intact, table.others(minority)]),
        cut(100, minority, table.others(minority)),
        at(115, "heal"),
    ]
    return faults, [(112, 122)]


STEPS_AT = (30, 65, 100)


def handing_over(table):
    """Three changes, and the stakes after each. In each, large validators with a sixth of all stake retire, and as many of the smallest take it."""
    stake, heirs, gone, steps = dict(table.stake), reversed(table.by_size), [], []
    for step, seconds in enumerate(STEPS_AT):
        owed = (step + 1) * table.total // 6 - sum(map(table.stake.get, gone))
        leaving = table.pick(Fraction(100 * owed, table.total), table.by_size[: len(stake) // 2], but=gone)
        changed = dict.fromkeys(leaving, 0) | {heir: stake[heir] + stake[giver] for giver, heir in zip(leaving, heirs)}
        stake, gone = stake | changed, gone + leaving
        steps.append((at(seconds, "set_stake", list(changed), stakes=list(changed.values())), stake))
    return steps


def succession(table):
    return [fault for fault, _ in handing_over(table)], []


def succession_drop(table):
    """The victims hold 30% of each table that they are away for, or as near as can be. They fail about when the two tables start to vote together."""
    steps = handing_over(table)
    stakes, victims = [stake for _, stake in steps], []
    rooms = [table.total * 3 // 10] * len(stakes)
    for validator in sorted(table.stake, key=lambda v: (len({stake[v] for stake in stakes}), -stakes[0][v])):
        if stakes[0][validator] and all(stake[validator] <= room for stake, room in zip(stakes, rooms)):
            rooms = [room - stake[validator] for stake, room in zip(stakes, rooms)]
            victims.append(validator)
    outage = [at(STEPS_AT[1] + 6, "kill", victims, power_loss=True), at(STEPS_AT[2] + 25, "restart", victims)]
    return sorted([fault for fault, _ in steps] + outage, key=lambda fault: fault["at_ms"]), []


ATTACKS = "equivocate censor silent lie_and_flood replay drop_votes lie_in_roll_call stuff swamp forge forge_results".split()


def outage(table, draw, group, start, end):
    """The faults that take a group away and bring it back, and the seconds until it counts again."""
    means = draw.choice(["kill", "wipe", "pause", "cut", "attack", "attack"])
    if means == "pause":
        return [at(start, "pause", group), at(end, "resume", group)], 10
    if means == "cut":
        return [cut(start, *draw.sample([group, table.others(group)], 2), one_way=draw.random() < 0.5), at(end, "heal")], 10
    if means == "attack":
        return [at(start, "byzantine", group, behaviour=draw.choice(ATTACKS)), at(end, "restart", group)], 10
    kill = at(start, "kill", group, power_loss=draw.random() < 0.5)
    if means == "kill":
        return [kill, at(end, "restart", group)], 10
    return [kill, at(end, "restart_empty_disk", group[0::2]), old_disk(end, group[1::2], draw.uniform(1, start))], 30


def drawn(table, seed):
    """Each outage starts as the last one's stake counts again, and some of them are deepened into a stall."""
    draw, faults, bursts, start = random.Random(seed), [], [], 4
    while start < 130:
        order = draw.choice([table.by_size, table.by_size[::-1], draw.sample(table.by_size, len(table.by_size))])
        group, end = table.pick(30, order), start + draw.uniform(11, 19)
        episode, return_seconds = outage(table, draw, group, start, end)
        if draw.random() < 0.25:
            more = table.pick(30, table.by_size, but=group)
            episode += [at(start + 3, "kill", more, power_loss=True), at(start + 9, "restart", more)]
        faults += episode
        burst = draw.choice([start, end]) - 2
        bursts.append((burst, min(burst + 8, 150)))
        start = end + return_seconds
    return sorted(faults, key=lambda fault: fault["at_ms"]), bursts


def add_bursts(directory, bursts):
    """Fill each (from, until) in seconds with copies of the workload's own rows, under new refs."""
    with open(f"{directory}/transfers.csv") as file:
        header = next(file)
        lines = [line for line in file if f",{BURST_REF}" not in line]
    if not header.startswith("at_ms,ref,"):
        sys.exit("transfers.csv was not made by tidelab workload")
    originals, draw = len(lines), random.Random(1)
    extra_per_ms = (BURST_FACTOR - 1) * originals / (due_ms(lines[-1]) + 1)
    for start, end in bursts:
        for index in range(round((end - start) * 1000 * extra_per_ms)):
            terms = lines[int(draw.random() * originals)].split(",", 2)[2]
            lines.append(f"{int(start * 1000 + index / extra_per_ms)},{BURST_REF}{len(lines)},{terms}")
    with open(f"{directory}/transfers.csv", "w") as file:
        file.write(header + "".join(sorted(lines, key=due_ms)))


def due_ms(line):
    return int(line[: line.index(",")])


def main():
    schedules = {"baton": baton, "stalls": stalls, "crossfire": crossfire, "mute": mute, "stale": stale}
    schedules |= {"succession": succession, "succession-drop": succession_drop}
    if len(sys.argv) != 3 or not (sys.argv[1] in schedules or sys.argv[1].startswith("random-")):
        sys.exit(__doc__)
    name, directory = sys.argv[1:]
    table = Table(directory)
    faults, bursts = schedules[name](table) if name in schedules else drawn(table, name)
    with open(f"{directory}/faults.json", "w") as file:
        json.dump([fault for fault in faults if fault.get("validators") != []], file)
    add_bursts(directory, bursts)


if __name__ == "__main__":
    main()
