"""With `--untimed`, what was only late passes. What was wrong, or never happened, still fails."""

import unittest

from audit.verdicts import Verdicts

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
        self.assertEqual(self.story.verdicts().failures(timed=False), {"Isolate", "Restore", "Refuse"})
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

    def test_a_false_reason_or_busy_in_the_end_is_not_only_late(self):
        for first in ([], ["no_path"]):
            for last in ("switch_failed", "busy"):
                self.story = Story()
                self.story.never_restore()
                self.story.switch("BS")["rating_kw"] = 1999
                for reason in first:
                    self.story.refuse(3000, ["n2"], reason)
                self.story.refuse(9000, ["n2"], last)
                self.statuses(1, 1)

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

    def test_a_clients_order_must_be_answered_in_the_end(self):
        self.story.order(5000, "release", "S1", outcome=None, took=6000)
        self.statuses(1, 1)
        self.story.event(5002, "release", switch="S1")
        self.statuses(1, 1)
        self.story.add(12_000, "served", by="S1", do="release")
        self.statuses(1, 0)

    def test_an_answer_that_was_traced_in_time_must_reach_the_client(self):
        self.story.order(5000, "release", "S1", outcome=None, took=6000)
        self.story.event(5002, "release", switch="S1")
        self.story.add(5010, "served", by="S1", do="release")
        self.statuses(1, 1)

    def test_the_answer_to_a_later_order_is_no_answer_to_an_earlier_one(self):
        self.story.order(5000, "release", "S1", outcome=None, took=6000)
        self.story.event(12_000, "release", switch="S1")
        self.story.add(12_010, "served", by="S1", do="release")
        self.statuses(1, 1)

    def test_an_order_may_be_answered_late_but_not_interrupted_without_a_restart(self):
        self.story.order(5000, "release", "S1", took=5500)
        self.statuses(1, 0)
        self.story.order(15_000, "release", "S1", outcome="interrupted")
        self.statuses(1, 1)

    def delay_news_of_the_tie(self):
        self.story.drop(ev="view", by="U", switch="T")
        self.story.add(9000, "view", by="U", switch="T", position="closed", version=1700)

    def test_a_client_may_be_told_an_old_view_only_until_the_news_comes(self):
        self.delay_news_of_the_tie()
        self.story.view(4000, "U", T={"position": "open", "version": 1})
        self.statuses(1, 0)
        self.story.view(10_000, "U", T={"position": None, "version": None})
        self.statuses(1, 1)

    def test_agree_may_find_a_difference_only_until_the_news_comes(self):
        self.delay_news_of_the_tie()
        reply = {"agrees": False, "differences": [{"switch": "T", "by": "U"}]}
        self.story.call(4000, "agree", "BS", reply)
        self.statuses(1, 0)
        self.story.call(10_000, "agree", "BS", reply)
        self.statuses(1, 1)

    def test_why_must_give_a_true_reason_in_the_end(self):
        self.story.hold_the_spur()
        reply = {"section": "s2", "state": "dark", "by": "S1", "detail": ""}
        self.story.call(12_000, "why", "S1", reply | {"reason": None})
        self.story.call(14_000, "why", "S1", reply | {"reason": "unreachable"})
        self.statuses(1, 1)
        self.story.call(25_000, "why", "S1", reply | {"reason": "held_open", "detail": "S1 is held."})
        self.statuses(1, 0)

    def test_a_loop_fails(self):
        self.story.move(5000, "U", "closed")
        self.statuses(1, 1)

    def test_a_harness_that_fell_behind_is_no_pass(self):
        self.story.add(29_000, "stats", fell_behind="too slow")
        self.statuses(2, 2)

    def test_an_overloaded_host_is_no_pass_where_time_counts(self):
        self.story.add(29_000, "stats", starved="controllers waited 8.0 ms for a core on average")
        self.statuses(2, 0)


class AnExpectedBreak(unittest.TestCase):
    def test_covers_only_its_promise_and_its_section(self) -> None:
        for promise, section, status in [("Restore", "a1", 0), ("Restore", "a10", 1), ("Isolate", "a1", 1)]:
            verdicts = Verdicts()
            verdicts.fail(promise, 0, f'"{section}" is still dark, over ["a1"].')
            verdicts.expect("Restore", "a1")
            self.assertEqual(verdicts.exit_status(timed=False), status)
