"""With `--untimed`, what was only late passes. What was wrong, or never happened, still fails."""

import unittest

from .story import Story


class Untimed(unittest.TestCase):
    def setUp(self):
        self.story = Story()

    def statuses(self, timed, untimed):
        verdicts = self.story.verdicts()
        self.assertEqual((verdicts.exit_status(timed=True), verdicts.exit_status(timed=False)), (timed, untimed))

    def test_a_fault_must_be_located_in_the_end(self):
        self.story.drop(ev="located")
        self.statuses(1, 1)
        self.story.add(9000, "located", by="BN", section="n1")
        self.statuses(1, 0)

    def test_a_section_must_be_isolated_and_restored_in_the_end(self):
        self.story.never_restore()
        self.story.drop(switch="N1")
        self.story.refuse(3000, ["n2"], "unsafe")
        self.assertEqual(self.story.verdicts().failures(timed=False), {"Isolate", "Restore"})
        self.story.move(9000, "N1", "open")
        self.story.move(9500, "T", "closed")
        self.statuses(1, 0)

    def test_a_view_must_agree_in_the_end(self):
        self.story.drop(ev="view", by="N1", switch="T")
        self.statuses(1, 1)
        self.story.add(9000, "view", by="N1", switch="T", position="closed", version=1700)
        self.statuses(1, 0)

    def test_a_true_reason_must_come_in_the_end(self):
        self.story.never_restore()
        self.story.switch("BS")["rating_kw"] = 1999
        self.story.refuse(3000, ["n2"], "no_path")
        self.statuses(1, 1)
        self.story.refuse(9000, ["n2"], "no_capacity")
        self.statuses(1, 0)

    def test_a_controller_must_be_ready_in_the_end(self):
        self.story.restart(5000, "U", "old")
        self.story.drop(ev="ready")
        self.statuses(1, 1)
        self.story.add(12_000, "ready", by="U")
        self.statuses(1, 0)

    def test_a_safe_order_may_be_refused_only_for_want_of_time(self):
        self.story.hold_the_spur()
        self.story.order(9000, "close", "S1", "refused")
        self.statuses(1, 1)
        self.story.calls[-1]["reply"]["orders"][0]["reason"] = "unreachable"
        self.statuses(1, 0)

    def test_a_loop_fails(self):
        self.story.move(5000, "U", "closed")
        self.statuses(1, 1)

    def test_a_harness_that_fell_behind_is_no_pass(self):
        self.story.add(29_000, "stats", fell_behind="too slow")
        self.statuses(2, 2)
