"""Which ends of a node a fault excuses."""
import unittest
from types import SimpleNamespace

from progress import is_excused


class Excuses(unittest.TestCase):
    def test_a_fault_excuses_only_the_end_that_it_is_meant_to_cause(self) -> None:
        for action, reason, expected in [
            ("rot", "panic: index out of range", False),
            ("rot", "exit status 1", False),
            ("fill_ledger_disk", "exit status 1; its log ends:\nfile too large", True),
            ("fill_ledger_disk", "exit status 137; its log ends:\nfile too large", False),
            ("fill_ledger_disk", "exit status 1; its log ends:\npanic: file too large", False),
            ("kill_ledger", "signal: killed; its log ends:\nstarted", True),
            ("kill_ledger", "exit status 2; its log ends:\nkilled", False),
        ]:
            with self.subTest(action=action, reason=reason):
                record = SimpleNamespace(notes=lambda _: [], faults=[{"action": action, "at_ms": 0, "validators": [1]}])
                self.assertEqual(is_excused(record, {"at_ms": 1000, "validators": [1], "reason": reason}), expected)
