"""A network's days, as docs/specification/business-day.md gives them. The cases have no zone, day change or holiday."""
import math
from collections.abc import Iterable

from notes import Line, text_of

DAY_MS = 86_400_000


class Calendar:
    def __init__(self, genesis: Line, changes: Iterable[Line] = ()) -> None:
        """Each change has both cut-offs, and their first `day`."""
        settlement = genesis.get("settlement") or {}
        self.day_ms: int = settlement.get("day_ms") or DAY_MS
        self.first_ms: int = genesis["time_ms"] if settlement.get("day_ms") else 0
        self.cut_offs = {0: settlement} | {change["day"]: change for change in changes}
        self.has_cut_off = any("dvp_cutoff" in times for times in self.cut_offs.values())

    def day(self, unix_ms: int) -> int:
        return (unix_ms - self.first_ms) // self.day_ms

    def date(self, unix_ms: int) -> str:
        return text_of(self.first_ms + self.day(unix_ms) * DAY_MS)[:10]

    def cut_off(self, unix_ms: int, name: str = "dvp_cutoff") -> float:
        """That of the day which has this time, or infinity if it has none."""
        day = self.day(unix_ms)
        text = self.cut_offs[max(first for first in self.cut_offs if first <= day)].get(name)
        if not text:
            return math.inf
        hours, minutes = map(int, text.split(":"))
        return self.first_ms + day * self.day_ms + (60 * hours + minutes) * self.day_ms // 1440
