#!/usr/bin/env python3
"""schedule.py NAME WORKLOAD_DIR [--no-bursts]: give a workload overlapping outages, returns and bursts.

Make the workload first, of any size:  tidelab workload --out DIR --duration 150s ...
This rewrites faults.json and adds rows to transfers.csv, always in the same way. A burst has four
times the workload's rate, so 12,000 a second for the usual 3,000. Leaving the bursts out tells whether a miss is for want of capacity.

  baton      Five groups of 30% fail in turn, each in the millisecond that the one before counts again.
  stalls     Three stalls, each of which ends with no more than 70% of stake and a backlog.
  crossfire  A long pause, one-way cuts, power lost while catching up, and then the coming proposers.
  mute       One-way cuts of a region, of as many relays as 30% can hold, and of the largest.
  stale      Validators restart among others that are far behind, and whose chain then seems to move.
  succession       Half the stake changes hands in three steps, with no other fault and no burst.
  succession-drop  The same, and 30% of both tables loses power during the second step.
  sleepers   30% sleeps through changes of stakes and keys, returns on lost disks, and is needed during the next change.
  blackouts  Everything loses power during each of three changes, and a cut parts the old table from the new.
  boomerang  Stake changes hands, goes back and changes hands again, while each cut heals just as the next is made.
  turncoats  30% of both tables attacks during each of four changes, at first from astride a partition of the rest.
  skewed     The clocks of 30% are wrong by seconds and later by minutes, while another 30% is away during a change.
  skewed-start  The same, and they restart whenever their clocks are set.
  unrest     Changes follow each other from 40 s to about 70 s, with no fault and no burst: for a real power cut at 55 s.
  brink      The most stake that leaves a quorum fails, and then one validator more. Changes are asked for in the stalls.
  logjam     Stalls pile up batches, which 70% must clear while the rest is away or fills blocks.
  siege      30% attacks throughout and members flood, while a few honest validators fail, so that the attackers are needed.
  flicker    30% equivocates while the rest is cut and paused for a second or two at a time, so that blocks have rivals.
  amnesia    Nine tenths of the stake loses its disks, 30% at a time, while stakes change. Then everything loses power.
  random-N   Hand-overs, stalls and attacks, drawn from the seed N.
  churn-N    The same, with a change of stakes or keys under way as each outage starts.
"""
import csv
import itertools
import json
import random
import sys
from fractions import Fraction

BURST_FACTOR = 4
BURST_REF = "BURST"
# A burst's rows wait this many times as long as the workload's, so that they are open through outages and checkpoints.
PATIENCE_FACTOR = 5
LAST_MS = 150_000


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


class Tables:
    """The tables that a schedule's changes lead through. Stake only changes hands, so the total stays."""

    def __init__(self, table):
        self.table, self.stakes = table, [table.stake]

    def by_size(self):
        stake = self.stakes[-1]
        return sorted((validator for validator in stake if stake[validator]), key=lambda validator: (-stake[validator], validator))

    def pick(self, percent, candidates, among=slice(-1, None), but=()):
        """Take candidates in order, passing over any that would exceed the share in one of those tables."""
        stakes, chosen, excluded = self.stakes[among], [], set(but)
        rooms = [self.table.total * percent // 100] * len(stakes)
        for validator in candidates:
            if validator not in excluded and all(stake[validator] <= room for stake, room in zip(stakes, rooms)):
                rooms = [room - stake[validator] for stake, room in zip(stakes, rooms)]
                excluded.add(validator)
                chosen.append(validator)
        return chosen

    def swap(self, seconds, percent, candidates, retire=False):
        """Relays with that share change places with the smallest validators, or retire in their favour."""
        stake, order = self.stakes[-1], self.by_size()
        large = set(order[: len(order) // 5])
        givers = self.pick(percent, [validator for validator in candidates if validator in large])
        heirs, changed = order[::-1][: len(givers)], {}
        for giver, heir in zip(givers, heirs):
            kept = 0 if retire else stake[heir]
            changed |= {giver: kept, heir: stake[heir] + stake[giver] - kept}
        self.stakes.append(stake | changed)
        return at(seconds, "set_stake", list(changed), stakes=list(changed.values())), givers, heirs

    def restore(self, seconds, stake):
        """Go back to an earlier table."""
        changed = [validator for validator in stake if stake[validator] != self.stakes[-1][validator]]
        self.stakes.append(stake)
        return at(seconds, "set_stake", changed, stakes=[stake[validator] for validator in changed])


# This many new keys take a few changes, one after another.
ROTATIONS = 48
# From an amendment to the joint vote, when everyone is present.
UNTIL_JOINT = 6.5


def three_disks(seconds, group, from_seconds):
    return [at(seconds, "restart_empty_disk", group[0::3]), old_disk(seconds, group[1::3], from_seconds), at(seconds, "restart", group[2::3])]


def sleepers(table):
    """70% of every table counts at every moment. The old disks are from before the first change, when their owners had other roles."""
    tables = Tables(table)
    first, givers, heirs = tables.swap(3, 20, table.by_size)
    second, demoted, promoted = tables.swap(16, 15, tables.by_size()[1::2])
    changed = givers[1::2] + heirs[1::2] + promoted[0::2] + demoted[1::2]
    asleep = tables.pick(30, changed + table.by_size[2::3] + table.by_size[::-1], among=slice(None))
    rotating = tables.by_size()[:ROTATIONS]
    third, retired, newest = tables.swap(94 - UNTIL_JOINT, 25, tables.by_size(), retire=True)
    awake = tables.pick(30, retired + newest[0::2] + tables.by_size(), among=slice(-2, None), but=asleep)
    muted = tables.pick(30, tables.by_size(), but=awake)
    faults = [first, second, third, at(3 + UNTIL_JOINT, "kill", asleep, power_loss=True), at(13, "rotate_keys", rotating)]
    faults += [*three_disks(64, asleep, 2), at(94, "kill", awake, power_loss=True), *three_disks(102, awake, 2)]
    faults += [at(132 - UNTIL_JOINT, "rotate_keys", tables.by_size()[:ROTATIONS]), cut(132, muted, table.others(muted), one_way=True), at(146, "heal")]
    return faults, [(8, 14), (62, 70), (90, 98), (130, 136)]


def blackouts(table):
    """After each power cut only 70% of both tables returns, and each time it includes those that were missing the time before."""
    tables, everyone = Tables(table), sorted(table.stake)
    first, givers, heirs = tables.swap(3, 30, table.by_size, retire=True)
    missing = tables.pick(30, givers + heirs[0::2] + table.by_size, among=slice(None))
    faults = [first, at(3 + UNTIL_JOINT, "kill", everyone, power_loss=True), at(15, "restart", table.others(missing)), *three_disks(36, missing, 2)]
    rotating, next_missing = tables.by_size()[:ROTATIONS], tables.pick(30, tables.by_size(), but=missing)
    faults += [at(66 - UNTIL_JOINT, "rotate_keys", rotating), at(66, "kill", everyone, power_loss=True)]
    faults += [at(70, "restart", table.others(next_missing)), at(91, "restart", next_missing)]
    # Those who take over 40% are cut off, so the rest has a quorum of the old table and none of the new.
    second, _, promoted = tables.swap(101 - UNTIL_JOINT, 40, tables.by_size())
    last_missing = tables.pick(30, tables.by_size(), among=slice(-2, None), but=next_missing + promoted)
    faults += [second, cut(101, promoted, table.others(promoted)), at(112, "kill", everyone, power_loss=True), at(112, "heal")]
    faults += [at(116, "restart", table.others(last_missing)), at(140, "restart", last_missing)]
    return faults, [(12, 22), (64, 72), (114, 122)]


def boomerang(table):
    """Old disks come back to the same table and the same role as they knew, two epochs later."""
    tables, everyone, of_all = Tables(table), sorted(table.stake), slice(None)
    there, givers, heirs = tables.swap(3, 25, table.by_size)
    back, again = tables.restore(50 - UNTIL_JOINT, table.stake), tables.restore(104 - UNTIL_JOINT, tables.stakes[1])
    first = tables.pick(30, givers[0::2] + heirs[0::2] + table.by_size[::-1], among=of_all)
    second = tables.pick(30, givers + heirs + table.by_size, among=of_all, but=first)
    third = tables.pick(30, table.by_size, among=of_all, but=second)
    rolled_back = tables.pick(30, givers + heirs + table.by_size[1::2], among=of_all)
    others = tables.pick(30, table.by_size, among=of_all, but=rolled_back)
    faults = [there, cut(3 + UNTIL_JOINT, first, table.others(first)), cut(22, second, table.others(second))]
    faults += [back, cut(43, third, table.others(third), one_way=True), at(63.5, "heal"), at(73.5, "kill", rolled_back, power_loss=True)]
    faults += [old_disk(74, rolled_back, 2), again, at(104, "byzantine", others, behaviour="drop_votes")]
    faults += [at(118, "rotate_keys", tables.by_size()[:ROTATIONS]), at(125, "kill", everyone, power_loss=True)]
    faults += [at(128, "restart", table.others(rolled_back)), *three_disks(149, rolled_back, 60)]
    return faults, [(20, 26), (72, 78), (102, 108)]


def turncoats(table):
    """The same validators attack each time, so under a third of every table is ever malicious."""
    tables, of_all = Tables(table), slice(None)
    first, givers, heirs = tables.swap(3, 20, table.by_size)
    second, demoted, promoted = tables.swap(50 - UNTIL_JOINT, 20, tables.by_size()[1::2])
    rotation = at(80 - UNTIL_JOINT, "rotate_keys", tables.by_size()[:ROTATIONS])
    third, retired, newest = tables.swap(125 - UNTIL_JOINT, 15, tables.by_size(), retire=True)
    concerned = givers[0::2] + heirs[0::2] + demoted[0::2] + promoted[0::2] + retired + newest
    liars = tables.pick(30, concerned + table.by_size, among=of_all)
    # With the liars, the larger side has a quorum of each table, and the smaller side just lacks one.
    smaller = tables.pick(32, table.by_size, among=of_all, but=liars)
    larger = table.others(liars + smaller)
    faults = [first, at(6, "byzantine", liars, behaviour="equivocate"), cut(8, larger, smaller), at(24, "heal"), at(24, "kill", liars, power_loss=True)]
    faults += [at(36, "restart", liars), second, at(46, "byzantine", liars, behaviour="lie_and_flood")]
    # Honest relays return on lost disks while the liars offer them a forged history.
    lost = tables.pick(10, promoted + demoted + table.by_size, among=of_all, but=liars)
    faults += [at(58, "kill", lost, power_loss=True), *three_disks(60, lost, 2), rotation, at(78, "byzantine", liars, behaviour="censor")]
    faults += [at(104, "byzantine", liars, behaviour="swamp"), third, at(122, "byzantine", liars, behaviour="forge_results"), at(145, "restart", liars)]
    return faults, [(22, 28), (88, 94), (120, 126)]


def skewed(table):
    """A wrong clock takes nobody out of the 70%, so those who have one are needed."""
    tables, of_all = Tables(table), slice(None)
    first, _, _ = tables.swap(14 - UNTIL_JOINT, 20, table.by_size)
    second, _, _ = tables.swap(80 - UNTIL_JOINT, 20, tables.by_size()[1::2])
    wrong = tables.pick(30, table.by_size[1::2] + table.by_size, among=of_all)
    away = tables.pick(30, table.by_size, among=of_all, but=wrong)
    faults = [first, second]
    for start, offset_ms in (4, 3_000), (70, 120_000):
        faults += [at(start, "clock", wrong[0::2], offset_ms=-offset_ms), at(start, "clock", wrong[1::2], offset_ms=offset_ms)]
        faults += [at(start + 10, "kill", away, power_loss=True), at(start + 40, "restart", away), at(start + 55, "clock", wrong, offset_ms=0)]
    return faults, []


def skewed_start(table):
    """A running node doesn't follow a jump of its clock, but one that starts does."""
    faults, bursts = skewed(table)
    restarts = [at(fault["at_ms"] / 1000, "restart", fault["validators"]) for fault in faults if fault["action"] == "clock"]
    return faults + restarts, bursts


def unrest(table):
    """The bench plays no fault that fell in a real power cut, so all but the last change are asked for well before it."""
    tables = Tables(table)
    first, _, _ = tables.swap(40, 20, table.by_size)
    rotation = at(42, "rotate_keys", tables.by_size()[:ROTATIONS])
    second, _, _ = tables.swap(47, 20, tables.by_size()[1::2])
    last, _, _ = tables.swap(135, 15, tables.by_size(), retire=True)
    return [first, rotation, second, last], []


def brink(table):
    """One small validator makes the difference between a quorum and none. Each stall ends with no more than 70%."""
    tables, of_all = Tables(table), slice(None)
    first, givers, heirs = tables.swap(30, 20, table.by_size[1::2])
    # Just under a third: rounding down then gives the most whole units that leave a quorum.
    most = tables.pick(Fraction(100 * (table.total - 1), 3 * table.total), table.by_size, among=slice(1))
    last_straw = [validator for validator in table.by_size if validator not in most][-1:]
    staying_away = tables.pick(30, most, among=of_all)
    returning = [validator for validator in most if validator not in staying_away]
    faults = [at(5, "kill", most, power_loss=True), at(23, "pause", last_straw), first, at(41, "resume", last_straw), at(41, "restart", returning)]
    faults += three_disks(68, staying_away, 3)
    second, _, _ = tables.swap(104, 25, tables.by_size(), retire=True)
    frozen = tables.pick(30, givers + heirs + tables.by_size(), among=slice(-2, None), but=staying_away)
    more = tables.pick(15, tables.by_size(), among=slice(-2, None), but=frozen)
    faults += [at(98, "pause", frozen), second, at(104 + UNTIL_JOINT, "kill", more, power_loss=True), at(120, "restart", more), at(146, "resume", frozen)]
    return faults, [(3, 8), (36, 44), (66, 72), (96, 101), (128, 134)]


def logjam(table):
    """Relays go on making batches in a stall, and each side of a cut makes its own, so far more wait than a block can name."""
    first, second, third = table.stripes()
    spare = table.others(first + second + third)
    faults = [at(8, "partition", sides=[first + spare, second, third]), at(34, "kill", first, power_loss=True), at(34, "heal")]
    faults += [at(58, "restart", first), at(68, "byzantine", second, behaviour="stuff"), at(80, "pause", third), at(98, "resume", third)]
    faults += [at(122, "byzantine", second, behaviour="censor"), at(146, "restart", second)]
    return faults, [(26, 34), (72, 77), (94, 100), (126, 132)]


def siege(table):
    """While honest stake is away, the attackers decide whether the chain moves. They are still there when the backlog is owed."""
    first, attackers, third = table.stripes()
    few, others = table.pick(8, first), table.pick(8, third)
    turns = {4: "replay", 30: "stuff", 62: "censor", 92: "lie_in_roll_call", 112: "drop_votes"}
    faults = [at(start, "byzantine", attackers, behaviour=behaviour) for start, behaviour in turns.items()]
    faults += [at(16, "flood", members=[170, 171, 172], rate=6000, until_ms=46_000)]
    faults += [at(76, "flood", members=[173, 174], rate=2000, until_ms=100_000, waiting=True)]
    faults += [at(48, "kill", few, power_loss=True), at(56, "restart", few)]
    faults += [cut(114, others, table.others(others)), at(126, "heal"), at(149, "restart", attackers)]
    return faults, [(8, 13), (36, 41), (64, 70), (122, 128)]


def flicker(table):
    """No fault lasts for much over a block interval, so many fall between a block's certificates."""
    draw, liars = random.Random("flicker"), table.stripes()[2]
    faults, start = [at(3, "byzantine", liars, behaviour="equivocate")], 6
    while start < 112:
        group = table.pick(draw.choice([10, 25, 35]), draw.sample(table.by_size, len(table.by_size)), but=liars)
        end, sides = start + draw.uniform(0.4, 2.5), draw.sample([group, table.others(group + liars)], 2)
        if draw.random() < 0.3:
            faults += [at(start, "pause", group), at(end, "resume", group)]
        else:
            faults += [cut(start, *sides, one_way=draw.random() < 0.5), at(end, "heal")]
        start = end + draw.uniform(0.1, 1.5)
    return faults + [at(140, "restart", liars)], [(50, 55), (124, 130)]


def amnesia(table):
    """70% counts until the power fails. The chain that returns is one that few disks have seen from its start."""
    tables, of_all = Tables(table), slice(None)
    first, _, _ = tables.swap(12, 15, table.by_size[2::3])
    second, _, _ = tables.swap(52, 15, tables.by_size()[1::3])
    faults, groups = [first, second], []
    for turn, start in enumerate((6, 44, 82)):
        group = tables.pick(30, table.by_size[turn::3] + table.by_size, among=of_all, but=sum(groups, []))
        faults += [at(start, "kill", group, power_loss=True), at(start + 8, "restart_empty_disk", group[0::2]), old_disk(start + 8, group[1::2], start - 3)]
        groups.append(group)
    faults += [at(121, "kill", sorted(table.stake), power_loss=True), at(125, "restart", table.others(groups[0])), at(149, "restart", groups[0])]
    return faults, [(12, 18), (42, 48), (88, 94), (118, 124)]


def churn(table, seed):
    """Each outage prefers those whom the change concerns, and starts at a drawn moment of it."""
    draw, tables, faults, bursts, start = random.Random(seed), Tables(table), [], [], 10
    while start < 130:
        asked, order = start - draw.uniform(1, 9), draw.sample(tables.by_size(), len(tables.by_size()))
        concerned = tables.by_size()[draw.randrange(2) : ROTATIONS : 2]
        if draw.random() < 0.7:
            change, givers, heirs = tables.swap(asked, draw.choice([10, 25, 45]), order, retire=draw.random() < 0.4)
            faults.append(change)
            concerned = draw.sample(givers + heirs, len(givers + heirs))
        if draw.random() < 0.6:
            faults.append(at(asked + draw.uniform(0, 4), "rotate_keys", [validator for validator in concerned if tables.stakes[-1][validator]][:ROTATIONS]))
        group, end = tables.pick(30, concerned + order, among=slice(-3, None)), start + draw.uniform(11, 19)
        episode, return_seconds = outage(table, draw, group, start, end)
        if draw.random() < 0.3:
            episode += [at(start + 3, "kill", table.others(group), power_loss=True), at(start + 6, "restart", table.others(group))]
        faults += episode
        bursts.append((start - 2, start + 4))
        start = end + return_seconds
    return faults, bursts


def delayed(line, at_ms, ref, timed):
    """A copy of a row that is sent at another time, and waits for longer."""
    fields = line.rstrip("\n").split(",")
    for place in (place for place in timed if fields[place] not in ("", "0")):
        fields[place] = str(max(1, min(LAST_MS, at_ms + PATIENCE_FACTOR * (int(fields[place]) - int(fields[0])))))
    return ",".join([str(at_ms), ref, *fields[2:]]) + "\n"


def add_bursts(directory, bursts):
    """Fill each (from, until) in seconds with copies of the workload's own rows, under new refs."""
    with open(f"{directory}/transfers.csv") as file:
        header = next(file)
        lines = [line for line in file if f",{BURST_REF}" not in line]
    if not header.startswith("at_ms,ref,"):
        sys.exit("transfers.csv was not made by tidelab workload")
    originals, draw = len(lines), random.Random(1)
    timed = [place for place, name in enumerate(header.strip().split(",")) if name in ("due_ms", "give_up_ms")]
    extra_per_ms = (BURST_FACTOR - 1) * originals / (due_ms(lines[-1]) + 1)
    for start, end in bursts:
        for index in range(round((end - start) * 1000 * extra_per_ms)):
            line = lines[int(draw.random() * originals)]
            lines.append(delayed(line, int(start * 1000 + index / extra_per_ms), f"{BURST_REF}{len(lines)}", timed))
    with open(f"{directory}/transfers.csv", "w") as file:
        file.write(header + "".join(sorted(lines, key=due_ms)))


def due_ms(line):
    return int(line[: line.index(",")])


def main():
    schedules = {"baton": baton, "stalls": stalls, "crossfire": crossfire, "mute": mute, "stale": stale}
    schedules |= {"succession": succession, "succession-drop": succession_drop, "sleepers": sleepers, "blackouts": blackouts}
    schedules |= {"boomerang": boomerang, "turncoats": turncoats, "skewed": skewed, "skewed-start": skewed_start, "unrest": unrest}
    schedules |= {"brink": brink, "logjam": logjam, "siege": siege, "flicker": flicker, "amnesia": amnesia}
    seeded = {"random": drawn, "churn": churn}
    if len(sys.argv) < 3 or sys.argv[3:] not in ([], ["--no-bursts"]) or not (sys.argv[1] in schedules or sys.argv[1].partition("-")[0] in seeded):
        sys.exit(__doc__)
    name, directory = sys.argv[1:3]
    table = Table(directory)
    faults, bursts = schedules[name](table) if name in schedules else seeded[name.partition("-")[0]](table, name)
    faults.sort(key=lambda fault: fault["at_ms"])
    with open(f"{directory}/faults.json", "w") as file:
        json.dump([fault for fault in faults if fault.get("validators") != []], file)
    add_bursts(directory, [] if "--no-bursts" in sys.argv else bursts)


if __name__ == "__main__":
    main()
