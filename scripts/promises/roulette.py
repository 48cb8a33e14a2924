"""Random kills, pauses and restarts of relays' ledger nodes, of their standbys and of their validators."""
import random
from collections.abc import Callable
from functools import partial
from typing import NamedTuple

from mishaps import Faults, Table
from schedule import at
from standby import FIRST, READY_SECONDS, SECOND, VALIDATORS, Standbys

# A block needs the ledger nodes of two of the three relays that have twins. Without one of their validators, exactly 70% is connected.
STAKES, RELAYS = (30, 30, 30, 10), [0, 1, 2]
# Each wave hits one machine of each of them, and at most one validator. A fault can outlast the 10 s that a transfer may wait.
WAVES, WAVE_SECONDS, LONGEST_SECONDS = 67, 17, 12
SECONDS = (WAVES + 2) * WAVE_SECONDS


class Blow(NamedTuple):
    relay: int
    host: str
    is_pause: bool
    start: float
    end: float


def draw(seed: int) -> list[Blow]:
    dice, blows = random.Random(seed), []
    for wave in range(1, WAVES + 1):
        for relay, host in zip(RELAYS, dice.sample([FIRST, SECOND, VALIDATORS], len(RELAYS), counts=[3, 2, 1])):
            how, start = dice.choice(["kill", "pause", "restart"]), wave * WAVE_SECONDS + dice.uniform(0, 2)
            blows.append(Blow(relay, host, how == "pause", start, start + (0.1 if how == "restart" else dice.uniform(1, LONGEST_SECONDS))))
    return blows


def of_validators(table: Table) -> Faults:
    """They first restart to take up their two machines."""
    faults = [at(READY_SECONDS - 2, "kill", RELAYS), at(READY_SECONDS + 1, "restart", RELAYS)]
    for relay, host, is_pause, start, end in draw(table.seed):
        if host == VALIDATORS:
            faults += [at(start, "pause" if is_pause else "kill", [relay]), at(end, "resume" if is_pause else "restart", [relay])]
    return faults


class Roulette(Standbys):
    relays = RELAYS

    def fail(self, sleep_until: Callable[[float], None]) -> None:
        steps = list[tuple[float, Callable[[], None]]]()
        for relay, host, is_pause, start, end in draw(self.seed):
            if host != VALIDATORS:
                steps += [(start, partial(self.strike, [relay], host, is_pause, end - start)), (end, partial(self.revive, relay, host, is_pause))]
        for seconds, step in sorted(steps, key=lambda step: step[0]):
            sleep_until(seconds)
            step()
