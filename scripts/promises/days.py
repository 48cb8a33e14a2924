"""A network's days, as docs/specification/business-day.md gives them. The cases have no zone, day change or holiday, and a cut-off only for cash."""
from notes import Line, text_of

DAY_MS = 86_400_000


class Calendar:
    def __init__(self, genesis: Line) -> None:
        settlement = genesis.get("settlement") or {}
        self.day_ms: int = settlement.get("day_ms") or DAY_MS
        self.first_ms: int = genesis["time_ms"] if settlement.get("day_ms") else 0
        self.has_cut_off = "dvp_cutoff" in settlement
        hours, minutes = map(int, settlement.get("dvp_cutoff", "24:00").split(":"))
        self.open_ms = (60 * hours + minutes) * self.day_ms // 1440

    def day(self, unix_ms: int) -> int:
        return (unix_ms - self.first_ms) // self.day_ms

    def date(self, unix_ms: int) -> str:
        return text_of(self.first_ms + self.day(unix_ms) * DAY_MS)[:10]

    def cut_off(self, unix_ms: int) -> int:
        """That of the day which has this time."""
        return self.first_ms + self.day(unix_ms) * self.day_ms + self.open_ms

    def is_open(self, unix_ms: int) -> bool:
        return unix_ms < self.cut_off(unix_ms)
