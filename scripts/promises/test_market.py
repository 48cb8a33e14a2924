"""Doctored records for a check that the case `quick` doesn't exercise."""
import unittest
from types import SimpleNamespace

from market import backlog
from record import BLANK_ANSWER, BLANK_STEP

DUE_MS = 5000


def failures_of_turns(*others: dict) -> int:
    """Row 0 awaits its turn in a block that is dated just when row 1 is due."""
    step = BLANK_STEP._replace(step="awaiting its turn", height=7, block_ms=DUE_MS)
    ending = BLANK_ANSWER._replace(height=8, block_ms=DUE_MS + 100, clock_ms=DUE_MS)
    answers = [ending, *(ending._replace(row=1, **other) for other in others)]
    rows = [SimpleNamespace(due_ms=0), SimpleNamespace(due_ms=DUE_MS)]
    record = SimpleNamespace(run={"start_unix_ms": 0}, rows=rows, steps=[step], answers=answers, placed=lambda: answers, notes=lambda _: [])
    return len(backlog(record)[0].failures)  # pyright: ignore[reportArgumentType]


class Turns(unittest.TestCase):
    def test_a_wait_at_a_due_time_needs_other_work_as_of_that_time(self) -> None:
        self.assertEqual(failures_of_turns({}), 0)
        self.assertEqual(failures_of_turns(), 1)
        self.assertEqual(failures_of_turns({"height": 6}), 1)
        self.assertEqual(failures_of_turns({"clock_ms": DUE_MS + 1}), 1)
