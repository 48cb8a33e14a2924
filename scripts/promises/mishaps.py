"""The faults of the cases that play none of schedule.py's. Their victims are drawn from the run's seed, and some are meddling.py's."""
import random
from collections.abc import Callable, Sequence
from pathlib import Path

import schedule
import standby
from bucket import READY_SECONDS, ROTATED_SECONDS
from governance_stories import CULPRIT
from notes import Line
from schedule import at, cut, three_disks

DAY_MS = 86_400_000


class Table(schedule.Table):
    def __init__(self, workload: Path, seed: int) -> None:
        super().__init__(workload)
        self.seed = seed
        self.all, self.large, self.draw = sorted(self.stake), self.relays(), random.Random(seed)

    def held(self, group: list[int]) -> int:
        return sum(self.stake[v] for v in group)

    def some(self, percent: float, order: Sequence[int] = (), but: Sequence[int] = ()) -> list[int]:
        """Up to that share, in the given order or a random one."""
        return self.pick(percent, order or self.draw.sample(self.all, len(self.all)), tuple(but))


Faults = list[Line]
Mishap = Callable[[Table], Faults]


def stakes_for(count: int, seed: int) -> list[int]:
    """Uneven, with nobody over 8%. The validators with v % 3 == 0 hold exactly a third, and the first of them holds one unit."""
    draw, third, stakes = random.Random(seed), 10**12, [0] * count
    for rest in range(3):
        group = [v for v in range(rest, count, 3) if v]
        while True:
            weights = [draw.lognormvariate(0, 1.1) for _ in group]
            if max(weights) / sum(weights) < 0.24:
                break
        for v, weight in zip(group, weights):
            stakes[v] = int(third * weight / sum(weights))
        stakes[group[0]] += third - sum(stakes[v] for v in group) - (rest == 0)
    stakes[0] = 1
    return stakes


def outages(t: Table) -> Faults:
    """30% is away by each means in turn, so 70% counts at every moment."""
    a, b, c, d, e = t.some(30, t.by_size), t.some(30), t.some(30), t.some(30, t.by_size[::-1]), t.some(30, t.large[::-1])
    faults = [at(6, "kill", a, power_loss=True), *three_disks(18, a, 3), at(48, "pause", b), at(60, "resume", b)]
    faults += [cut(70, c, t.others(c)), at(82, "heal"), cut(92, e, t.others(e), one_way=True), cut(104, t.others(e), e, one_way=True), at(116, "heal")]
    return faults + [at(126, "kill", d), at(138, "restart", d)]


def thirds(t: Table) -> Faults:
    """A third less one unit, exactly a third (paused, cut off, killed), and everyone, with a change of stakes asked for in a stall."""
    third, second = t.all[0::3], t.all[1::3]
    big, small = max(second, key=t.stake.__getitem__), min(second, key=t.stake.__getitem__)
    faults = [at(5, "kill", third[1:], power_loss=True), at(30, "pause", [0]), at(42, "resume", [0]), at(58, "restart", third[1:])]
    faults += [cut(72, second, t.others(second)), at(76, "set_stake", [big, small], stakes=[t.stake[small], t.stake[big]]), at(84, "heal")]
    stays = t.some(30, t.all[2::3])
    return faults + [at(98, "kill", third), at(108, "kill", t.all, power_loss=True), at(112, "restart", t.others(stays)), *three_disks(136, stays, 20)]


def stampede(t: Table) -> Faults:
    """Two validators in five return together, on three kinds of disk, while equivocation and short cuts make rival blocks."""
    liars = t.some(18, t.by_size)
    away = t.some(12, t.by_size[::-1], but=liars)[: 2 * len(t.all) // 5]
    faults, start = [at(4, "kill", away, power_loss=True), at(6, "byzantine", liars, behaviour="equivocate"), *three_disks(50, away, 2)], 10
    while start < 70:
        group, end = t.some(t.draw.choice([15, 30, 40]), but=liars), start + t.draw.uniform(0.3, 2.2)
        faults += [cut(start, *t.draw.sample([group, t.others(group + liars)], 2), one_way=t.draw.random() < 0.5), at(end, "heal")]
        start = end + t.draw.uniform(0.1, 1)
    return faults + [at(85, "kill", liars)]


def absence(t: Table) -> Faults:
    away = t.some(30, t.by_size)
    return [at(15, "kill", away, power_loss=True), *three_disks(45, away, 5)]


def backlog(t: Table) -> Faults:
    """The first minute of logjam: a three-way cut piles up batches for 26 s, and heals just as 30% loses power."""
    return [at(8, "partition", sides=[t.all[0::3], t.all[1::3], t.all[2::3]]), at(34, "kill", away := t.some(30), power_loss=True), at(34, "heal"), at(70, "restart", away)]


def starved(cores: float) -> Mishap:
    """30% is away, and the two largest ledger nodes that remain get very little CPU time."""

    def faults(t: Table) -> Faults:
        away = t.some(30, t.by_size[1::2] + t.by_size)
        slow = [v for v in t.by_size if v not in away][:2]
        return [at(10, "kill", away), at(10, "starve", slow, cores=cores), at(45, "starve", slow), at(45, "restart", away)]

    return faults


def frozen(t: Table) -> Faults:
    """SIGSTOP for ledger nodes alone: all of them, then some while 30% is away, then the same ones again as soon as they are replaced."""
    away = t.some(30, t.by_size)
    needed = t.some(20, t.large, but=away)
    faults = [at(8, "stop_ledger", t.large), at(28, "kill", away), at(34, "stop_ledger", needed), at(50, "stop_ledger", needed), at(54, "stop_ledger", needed)]
    return faults + [at(70, "restart", away)]


def leap(t: Table) -> Faults:
    """For six seconds the clocks of 70% are two days fast. Nobody is away."""
    wrong = t.others(t.some(30))
    return [at(10, "clock", wrong, offset_ms=2 * DAY_MS), at(16, "clock", wrong, offset_ms=0)]


def midnight(offset_ms: int, until: int = 100) -> Mishap:
    """30% is away, and the smallest relays that a quorum can't do without have wrong clocks."""

    def faults(t: Table) -> Faults:
        away = t.some(30, t.by_size)
        rest = [v for v in t.large[::-1] if v not in away]
        wrong = next(rest[:count] for count in range(1, len(rest)) if 3 * t.held(away + rest[:count]) >= t.total)
        return [at(4, "clock", wrong, offset_ms=offset_ms), at(6, "kill", away), at(until, "clock", wrong, offset_ms=0), at(until, "restart", away)]

    return faults


def flood(t: Table) -> Faults:
    away = t.some(30)
    faults = [at(8, "flood", members=list(range(170, 180)), rate=30_000, until_ms=38_000), at(22, "kill", away), at(40, "restart", away)]
    return faults + [at(52, "flood", members=[160, 161, 162], rate=6000, until_ms=66_000, waiting=True)]


def orphan(blip: bool, with_reserve: bool = False) -> Mishap:
    """The ledger nodes of about half the stake lose their disks together. No validator loses its signing record.

    With a blip, the other relays have been cut off for 4 s. The reserve of small relays keeps the blocks, unless it loses its disks too.
    """

    def faults(t: Table) -> Faults:
        spared = t.some(30, t.large[::-1])
        losers = [v for v in (t.all if with_reserve else t.large) if v not in spared]
        before = [cut(16, spared, t.others(spared)), at(20.5, "heal")] if blip else []
        return before + [at(20, "kill", losers), at(21, "lose_ledger_disk", losers), at(23, "restart", losers)]

    return faults


def at_start(faults: Mishap) -> Mishap:
    """A running node doesn't follow a jump of its clock, so restart it at each."""
    return lambda t: [step for fault in faults(t) for step in [fault] + [at(fault["at_ms"] / 1000, "restart", fault.get("validators"))] * (fault["action"] == "clock")]


def wiped(t: Table) -> Faults:
    """35% returns on empty disks at once. Nothing else fails."""
    return [at(15, "restart_empty_disk", t.some(36, t.by_size))]


def rollback(percent: int) -> Mishap:
    """A share of stake is rolled back to old disks, and then reaches only validators that had been cut off since before those disks."""

    def faults(t: Table) -> Faults:
        behind = t.some(32.5, t.by_size[0::2] + t.by_size)
        rolled = t.some(percent, t.by_size, but=behind)
        faults = [cut(8, behind, t.others(behind)), at(24, "kill", rolled), cut(24, behind + rolled, t.others(behind + rolled))]
        return faults + [at(26, "restart_old_disk", rolled, disk_from_ms=9000), at(50, "heal")]

    return faults


def rot(t: Table) -> Faults:
    """Bits flip in every kind of file, while a fifth of stake is down."""
    faults = []
    for start in 38, 70:
        group = t.some(20, t.draw.sample(t.large, len(t.large)))
        faults += [at(start, "kill", group), at(start + 1, "rot", group), at(start + 3, "restart", group)]
    return faults


def chaos(t: Table) -> Faults:
    """A fault every second or two, of any size, among changes of stakes and keys. Only one 30% ever loses disks. All is well from 95 s."""
    draw, faults, stakes, tables = t.draw, [], dict(t.stake), [t.stake]
    for seconds in sorted(draw.uniform(2, 85) for _ in range(4)):
        pairs = list(zip(draw.sample(t.all, 4), draw.sample(t.all, 4)))
        before = dict(stakes)
        for a, b in pairs:
            stakes[a], stakes[b] = stakes[b], stakes[a]
        changed = [v for v in t.all if stakes[v] != before[v]]
        faults += [at(seconds, "set_stake", changed, stakes=[stakes[v] for v in changed]), at(draw.uniform(2, 85), "rotate_keys", draw.sample(t.all, 4))]
        tables.append(dict(stakes))
    frail = []
    for v in draw.sample(t.large, len(t.large)) + t.others(t.large):
        frail += [v] * all(10 * sum(table[other] for other in [*frail, v]) <= 3 * t.total for table in tables)
    start = 3
    while start < 90:
        group, end = t.some(draw.choice([15, 30, 30, 45, 100])), start + draw.uniform(0.3, 4)
        some = draw.sample(frail, draw.randint(1, len(frail)))
        faults += draw.choice([
            [at(start, "kill", group, power_loss=True), at(end, "restart", group)],
            [at(start, "kill", group, power_loss=True), at(end, "restart", group)],
            [at(start, "restart", group)],
            [at(start, "pause", group), at(end, "resume", group)],
            [cut(start, *draw.sample([group, t.others(group)], 2), one_way=draw.random() < 0.5), at(end, "heal")] * (len(group) < len(t.all)),
            [at(start, "kill", some, power_loss=True), *three_disks(end, some, draw.randint(1, int(start)))],
            [at(start, "kill", some), at(start + 0.7, draw.choice(["lose_ledger_disk", "lose_validator_disk"]), some), at(end + 1, "restart", some)],
            [at(start, "kill_ledger", group)],
            [at(start, "fill_ledger_disk", group)],
        ])
        start = end + 1 + draw.uniform(0.05, 2)
    return faults


def lost_archives(t: Table) -> Faults:
    """Once the others have pruned, the largest validators with just under a third of stake lose their disks."""
    largest = t.some(33.3, t.by_size)
    return [at(125, "kill", largest), at(140, "restart_empty_disk", largest)]


def into_a_bucket(t: Table) -> Faults:
    """Each validator is restarted to take up the bucket. Some lose power while the store is away, and others their disks once it has history."""
    first, second = t.some(30), t.some(30)
    faults = [at(READY_SECONDS + 3 * place, "restart", [validator]) for place, validator in enumerate(t.all)]
    return faults + [at(90, "kill", first, power_loss=True), at(96, "restart", first), at(140, "kill", second, power_loss=True), at(148, "restart_empty_disk", second)]


def new_bucket_key(t: Table) -> Faults:
    return into_a_bucket(t) + [at(ROTATED_SECONDS + 3 + 2 * place, "restart", [validator]) for place, validator in enumerate(t.all)]


def with_standbys(t: Table) -> Faults:
    """Some relays restart to take up their two machines. Two of the others are away while those fail for the second and third time."""
    away = t.others(standby.RELAYS)[:2]
    return [at(standby.READY_SECONDS - 2, "kill", standby.RELAYS), at(standby.READY_SECONDS + 1, "restart", standby.RELAYS), at(57, "kill", away, power_loss=True), at(104, "restart", away)]


def forgery(behaviour: str, percent: int) -> Mishap:
    return lambda t: [at(12, "byzantine", t.some(percent, t.by_size), behaviour=behaviour)]


def power_cuts(t: Table) -> Faults:
    """Every few seconds everyone loses power, or 30% does, or all ledger nodes are killed."""
    faults, start = [], 12.0
    while start < 125:
        group = t.draw.choice([t.all, t.all, t.some(30), []])
        faults += [at(start, "kill", group, power_loss=True), at(start + 1, "restart", group)] if group else [at(start, "kill_ledger", t.all)]
        start += t.draw.uniform(5, 12)
    return faults


def long_stall(t: Table) -> Faults:
    return [at(10, "kill", t.all[0::3]), at(160, "restart", t.all[0::3])]


def culprit(t: Table) -> Faults:
    """One validator signs twice, for the story in which it is convicted. Meanwhile a fifth of stake loses power.

    The bench records tables only if its own faults change one, hence the new keys.
    """
    away = t.some(20, but=[CULPRIT])
    return [at(2, "byzantine", [CULPRIT], behaviour="equivocate"), at(20, "kill", away, power_loss=True), *three_disks(50, away, 5), at(60, "rotate_keys", [CULPRIT + 1])]
