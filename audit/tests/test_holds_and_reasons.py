"""Doctored records for holds, ride-through, reclosing, wrong flags, high loads, reasons and answers."""

import unittest

from .story import Story


class HoldsAndReasons(unittest.TestCase):
    def setUp(self):
        self.story = Story()

    def breaks(self, *promises):
        self.assertEqual(self.story.broken(), set(promises))

    def fails(self, promise, expected=True):
        self.assertEqual(promise in self.story.broken(), expected)

    def test_a_hold_binds_far_behind_it_whoever_was_down(self):
        self.story.hold_the_spur()
        self.story.event(5500, "kill", switch="S1")
        self.story.move(8000, "S2", "open")
        self.fails("Holds", False)
        self.story.move(9000, "U", "closed")
        self.fails("Holds")

    def test_an_opening_from_elsewhere_leaves_its_line_to_an_operator_even_once_it_is_released(self):
        self.story.event(5000, "trip", switch="S1")
        self.story.move(5000, "S1", "open", "other")
        self.story.move(9000, "U", "closed")
        self.breaks("Holds")
        self.story.order(7000, "release", "S1")
        self.breaks("Holds")

    def test_line_that_is_joined_in_the_dark_to_another_hold_stays_an_operator_s(self):
        for at, switch in ((5000, "S2"), (6000, "S1")):
            self.story.event(at, "trip", switch=switch)
            self.story.move(at, switch, "open", "other")
        self.story.order(7000, "close", "S2", took=1500)
        self.story.move(8000, "S2", "closed")
        self.story.move(10_000, "S2", "open")
        self.fails("Holds", False)
        self.story.move(11_000, "U", "closed")
        self.fails("Holds")

    def test_a_release_may_close_its_own_switch_only_while_it_waits(self):
        for took, broken in ((1500, False), (5, True)):
            self.story = Story()
            self.story.event(5000, "trip", switch="S1")
            self.story.move(5000, "S1", "open", "other")
            self.story.order(7000, "release", "S1", took=took)
            self.story.move(8000, "S1", "closed")
            self.fails("Holds", broken)

    def test_a_handle_that_ends_65_ms_of_fault_current_binds_only_the_first_section(self):
        for after_ms, broken in ((60, True), (70, False)):
            self.story = Story()
            self.story.event(5000, "fault", section="s2")
            self.story.event(5000 + after_ms, "hand_open", switch="S1")
            self.story.move(5000 + after_ms, "S1", "open", "hand")
            self.story.move(6000, "S2", "open")
            self.story.move(7000, "U", "closed")
            self.fails("Holds", broken)

    def test_a_hold_on_an_open_switch_binds_the_section_it_last_fed_after_2_s(self):
        for closed_at, broken in ((7000, False), (9000, True)):
            self.story = Story()
            self.story.move(5000, "S2", "open")
            self.story.order(6000, "open", "S2", took=5)
            self.story.move(closed_at, "U", "closed")
            self.fails("Holds", broken)

    def test_nothing_moves_during_the_ride_through(self):
        for opened_at, broken in ((10_900, True), (11_500, False)):
            self.story = Story()
            self.story.event(10_000, "source_off", source="South", for_ms=2000)
            self.story.move(opened_at, "S2", "open")
            self.fails("Ride-through", broken)

    def test_with_automation_off_nothing_moves_for_a_lost_source_at_all(self):
        self.story.order(8000, "automation_off", "BS")
        self.story.event(10_000, "source_off", source="South", for_ms=4000)
        self.story.move(13_000, "S2", "open")
        self.fails("Ride-through")

    def test_nothing_moves_when_the_feeder_only_advises(self):
        self.story.move(9000, "S2", "open")
        self.story.move(10_000, "S2", "closed")
        self.breaks()
        self.story.order(8000, "automation_advise", "BS")
        self.breaks("Tags and automation")

    def test_a_tag_that_is_lifted_after_an_approval_needs_a_new_one(self):
        self.story.order(100, "automation_advise", "BN", took=50)
        self.story.order(200, "tag", "N1", took=50, section="n2")
        self.story.order(1090, "approve", "BN", took=5)
        self.story.order(1200, "untag", "N1", took=50, section="n2")
        self.breaks("Tags and automation")
        self.story.order(1400, "approve", "BN", took=50)
        self.breaks()

    def test_a_failed_voltage_sensor_excuses_no_close_onto_a_fault(self):
        self.story.event(100, "dead_voltage_sensor", switch="BN", section="n1", known=True)
        self.breaks()
        self.story.move(9000, "BN", "closed")
        self.story.move(9080, "BN", "open", "trip")
        self.fails("No close onto a fault")

    def test_a_sluggish_move_is_not_the_harness_falling_behind(self):
        self.story.add(8000, "command", switch="S2", to="open")
        self.story.move(9900, "S2", "open")
        self.story.drop(ev="command", t=9500)
        self.fails("Harness")
        self.story.event(7000, "sluggish", switch="S2", delay_ms=1500, for_ms=2000)
        self.assertNotIn("Harness", self.story.broken())

    def test_a_close_is_not_done_because_its_switch_was_closed_a_moment_ago(self):
        self.story.event(9000, "close", switch="S2")
        self.story.move(9400, "S2", "open")
        self.story.add(9402, "served", by="S2", do="close")
        self.fails("True answers")

    def reclose(self, **fault):
        self.story.switch("BS")["reclose_ms"] = [2000]
        self.story.event(10_000, "fault", section="s3", **fault)
        self.story.move(10_080, "BS", "open", "trip")
        self.story.add(10_080, "latch", switch="BS", latch="reclosing", set=True)
        self.story.move(12_080, "BS", "closed", "reclose")
        self.story.add(12_080, "latch", switch="BS", latch="reclosing", set=False)

    def test_nothing_moves_below_a_device_that_is_reclosing(self):
        self.reclose(trips=1)
        self.breaks()
        self.story.move(11_000, "S2", "open")
        self.fails("Ride-through")

    def test_deadlines_run_from_lockout_and_a_reclose_is_no_close_onto_a_fault(self):
        for located_at, broken in ((13_100, False), (13_200, True)):
            self.story = Story()
            self.reclose()
            self.story.move(12_160, "BS", "open", "trip")
            self.story.add(located_at, "located", by="S2", section="s3")
            self.fails("Locate", broken)
            self.fails("No close onto a fault", False)

    def test_a_blind_flag_buys_one_close_onto_the_fault(self):
        self.story.drop(ev="located")
        self.story.event(0, "blind", switch="BN", known=False)
        for t, broken in ((5000, False), (7000, True)):
            self.story.move(t, "BN", "closed")
            self.story.move(t + 80, "BN", "open", "trip")
            self.fails("No close onto a fault", broken)

    def test_a_high_load_may_not_overload_a_feeder_for_5_s_while_it_helps_another(self):
        self.story.event(10_000, "load", section="s1", kw=600)
        self.breaks("Capacity")
        self.story.event(14_000, "load", section="s1", kw=500)
        self.breaks()

    def test_a_close_must_fit_a_high_load_that_has_stood_for_5_s(self):
        for since, broken in ((4000, True), (7000, False)):
            self.story = Story()
            self.story.never_restore()
            self.story.event(since, "load", section="s1", kw=600)
            self.story.move(10_000, "T", "closed")
            self.story.move(11_000, "T", "open")
            self.fails("Capacity", broken)

    def too_big(self):
        self.story = Story()
        self.story.never_restore()
        self.story.switch("BS")["rating_kw"] = 1900

    def test_a_shortfall_is_the_sections_own(self):
        for kw, broken in ((100, False), (50, True), (900, True)):
            self.too_big()
            self.story.refuse(3000, ["n2"], "no_capacity", f"It is {kw} kW short.")
            self.fails("Refuse", broken)

    def test_busy_is_replaced_within_5_s(self):
        for replaced_at, broken in ((8900, False), (9100, True)):
            self.too_big()
            self.story.refuse(4000, ["n2"], "busy")
            self.story.refuse(replaced_at, ["n2"], "no_capacity")
            self.fails("Refuse", broken)

    def test_unreachable_needs_something_that_is_down_now(self):
        for for_ms, broken in ((1000, True), (9000, True), (27_000, False)):
            self.too_big()
            self.story.event(2000, "pause", switch="BS", for_ms=for_ms)
            self.story.refuse(2900, ["n2"], "unreachable")
            self.fails("Refuse", broken)

    def test_held_open_says_what_kind_and_where(self):
        self.story.hold_the_spur()
        for detail, broken in (("S2 is held.", True), ("A tag hangs at S1.", True), ("S1 is held.", False)):
            self.story.drop(ev="refused")
            self.story.refuse(6000, ["s2", "s3"], "held_open", detail)
            self.fails("Refuse", broken)

    def test_an_orders_reason_is_what_stopped_it(self):
        for reason in ("no_capacity", "unreachable", "busy"):
            self.story = Story()
            self.story.order(5000, "close", "U", "refused", reason=reason)
            self.breaks("Operator")

    def test_an_order_that_was_carried_out_is_not_refused(self):
        self.story.hold_the_spur()
        self.story.calls[-1]["reply"]["orders"][0]["outcome"] = "refused"
        self.fails("True answers")

    def test_a_close_that_landed_is_not_refused_though_a_handle_undid_it(self):
        self.story.hold_the_spur()
        self.story.order(7000, "close", "S1", "refused", reason="held_open", detail="S1 is held.")
        self.story.event(7415, "hand_open", switch="S1")
        self.fails("True answers", False)
        self.story.move(7410, "S1", "closed")
        self.story.move(7415, "S1", "open", "hand")
        self.fails("True answers")

    def test_a_refused_order_leaves_nothing_dark(self):
        self.story.order(5000, "normalize", "BN", "refused")
        self.fails("True answers", False)
        self.story.move(5410, "T", "open")
        self.fails("True answers")

    def test_an_outcome_is_unknown_only_with_something_down(self):
        self.story.order(5000, "open", "S1", "refused", reason="unreachable", detail="Outcome unknown.")
        self.breaks("Operator")
        self.story.event(4900, "pause", switch="S2", for_ms=1000)
        self.breaks()

    def test_a_close_between_dark_sections_is_done(self):
        self.story.hold_the_spur()
        self.story.order(7000, "open", "S2")
        self.story.move(7410, "S2", "open")
        self.breaks()
        self.story.order(9000, "close", "S2", "refused")
        self.breaks("Operator")

    def test_normalize_has_30_s(self):
        self.story.order(5000, "normalize", "BN", "refused", took=20_000)
        self.breaks()
        self.story.order(-9000, "normalize", "BS", "refused", took=30_500)
        self.breaks("Operator")

    def test_other_restarts_are_no_excuse_for_a_slow_one(self):
        self.story.restart(5000, "U", "kept")
        self.story.restart(5000, "S2", "kept")
        self.story.drop(ev="ready", by="U")
        self.story.add(10_600, "ready", by="U")
        self.fails("Restart")
