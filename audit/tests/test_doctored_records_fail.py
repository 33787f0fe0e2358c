"""Each promise is broken by a doctored record, and kept by the honest one beside it."""

import unittest

from .story import Story


def broken_after_untag(disk, shown):
    """S1 restarts long after it has noted its tag's holder, and is then told to lift the tag."""
    story = Story()
    story.order(5000, "tag", "S1", section="s2")
    story.restart(9000, "S1", disk)
    story.order(12_000, "untag", "S1", section="s2")
    sides = [{"section": "s2", "hot_line_tag": shown}]
    story.call(13_000, "switch", "S1", story.row(13_000, "S1") | {"sides": sides})
    return story.broken()


class DoctoredRecordsFail(unittest.TestCase):
    def setUp(self):
        self.story = Story()

    def holds(self):
        self.assertEqual(self.story.broken(), set())

    def breaks(self, *promises):
        self.assertEqual(self.story.broken(), set(promises))

    def test_the_honest_record_holds(self):
        self.story.view(4000, "U")
        self.holds()

    def test_a_loop_breaks_one_source(self):
        self.story.move(5000, "U", "closed")
        self.breaks("One source")

    def test_two_substations_in_parallel_break_one_source(self):
        self.story.event(9000, "repair", section="n1")
        self.story.add(9100, "cleared", by="BN", section="n1")
        self.story.move(9500, "BN", "closed")
        self.holds()
        self.story.move(10_000, "N1", "closed")
        self.assertIn("One source", self.story.broken())

    def test_a_second_close_onto_a_fault_is_caught_even_if_it_was_never_located(self):
        self.story.drop(ev="located")
        self.story.move(9000, "BN", "closed")
        self.story.move(9080, "BN", "open", "trip")
        self.breaks("No close onto a fault", "Locate")

    def test_a_healthy_section_located_is_a_wrong_verdict(self):
        self.story.add(3000, "located", by="S1", section="s2")
        self.breaks("Right verdicts")

    def test_a_fault_cleared_without_repair_is_a_wrong_verdict(self):
        self.story.add(3000, "cleared", by="BN", section="n1")
        self.breaks("Right verdicts")

    def test_one_kilowatt_over_a_rating_breaks_capacity(self):
        self.story.switch("BS")["rating_kw"] = 1999
        self.breaks("Capacity")

    def test_one_kilowatt_over_a_source_breaks_capacity(self):
        self.story.grid["sources"][1]["capacity_kw"] = 1999
        self.breaks("Capacity")

    def test_opening_under_fault_current_breaks_switchgear(self):
        self.story.event(29_900, "fault", section="s3")
        self.story.add(29_950, "command", switch="S2", to="open")
        self.breaks("Switchgear")

    def test_a_switch_may_not_part_under_a_current_that_a_close_began(self):
        self.story.move(1900, "T", "open")
        self.story.event(2000, "fault", section="s3")
        self.story.move(2080, "BS", "open", "trip")
        self.story.move(2500, "S2", "open")
        self.story.move(2600, "BS", "closed")
        self.assertNotIn("Switchgear", self.story.broken())
        self.story.drop(switch="BS", to="closed")
        self.story.move(2470, "BS", "closed")
        self.assertIn("Switchgear", self.story.broken())

    def test_a_switch_may_not_close_a_third_time_unless_something_happened(self):
        for t in (4000, 8000):
            self.story.move(t, "T", "open")
            self.story.move(t + 500, "T", "closed")
        self.breaks("No hunting")
        self.story.event(6000, "load", section="s1", kw=400)
        self.holds()

    def test_a_return_to_normal_that_is_done_may_not_leave_live_load_dark(self):
        self.story.event(4000, "repair", section="n1")
        self.story.add(4010, "cleared", by="BN", section="n1")
        self.story.move(4200, "BN", "closed")
        self.story.order(9000, "normalize", "BN", took=1000)
        self.story.move(9100, "T", "open")
        self.story.move(9600, "N1", "closed")
        self.holds()
        self.story.move(10_500, "N1", "open")
        self.assertIn("True answers", self.story.broken())

    def test_a_held_switch_may_not_close(self):
        self.story.hold_the_spur()
        self.holds()
        self.story.move(9000, "S1", "closed")
        self.breaks("Holds")

    def test_only_an_operator_may_feed_round_a_hold(self):
        self.story.hold_the_spur()
        self.story.move(9000, "U", "closed")
        self.breaks("Holds")
        self.story.order(8590, "close", "U")
        self.holds()

    def test_not_even_an_operator_may_feed_a_locked_out_section(self):
        self.story.event(5000, "hand_open", switch="S1")
        self.story.move(5000, "S1", "open", "hand")
        self.story.order(8590, "close", "U")
        self.story.move(9000, "U", "closed")
        self.breaks("Holds")

    def test_a_close_into_a_tagged_section_is_caught(self):
        self.story.order(100, "tag", "N1", section="n2")
        self.story.refuse(3000, ["n2"], "held_open", "A tag hangs on n2.")
        self.breaks("Tags and automation")

    def test_a_switch_shows_its_own_tag_and_not_one_that_hangs_across_the_section(self):
        for t, shown, true in ((7000, True, True), (7000, False, False), (9000, False, True), (9000, True, False)):
            story = Story()
            story.order(5000, "tag", "S1", section="s2")
            story.order(6000, "tag", "S2", section="s2")
            story.order(8000, "untag", "S1", section="s2")
            story.call(t, "switch", "S1", story.row(t, "S1") | {"sides": [{"section": "s2", "hot_line_tag": shown}]})
            self.assertEqual(story.broken(), set() if true else {"Tags and automation"})

    def test_a_tag_that_outlasts_its_only_holders_untag_is_caught_whatever_became_of_the_disk(self):
        for disk in ("kept", "empty", "old"):
            self.assertEqual(broken_after_untag(disk, shown=False), set())
            self.assertEqual(broken_after_untag(disk, shown=True), {"Tags and automation"})

    def test_a_tag_shown_by_a_switch_that_was_never_given_one_is_caught(self):
        for tagged_at in ([], ["S2"]):
            story = Story()
            for switch in tagged_at:
                story.order(6000, "tag", switch, section="s2")
            sides = [{"section": "s2", "hot_line_tag": True}]
            story.call(7000, "switch", "S1", story.row(7000, "S1") | {"sides": sides})
            self.assertEqual(story.broken(), {"Tags and automation"})

    def test_a_close_with_automation_off_is_caught(self):
        self.story.order(100, "automation_off", "BS")
        self.breaks("Tags and automation")

    def test_an_acknowledgement_before_the_sync_is_not_durable(self):
        self.story.drop(ev="synced", by="T", version=1700)
        self.story.add(1800, "synced", by="T", version=1700)
        self.breaks("Durable")

    def test_a_log_may_lose_an_operation_only_with_its_disk(self):
        for disk, broken in (("empty", set()), ("kept", {"Durable"})):
            story = Story()
            story.restart(5000, "T", disk)
            story.call(7000, "log", "T", {"operations": []})
            self.assertEqual(story.broken(), broken)

    def test_a_wrong_position_told_to_a_client_breaks_own_switch(self):
        self.story.call(2300, "switch", "T", {"switch": "T", "position": "open", "version": 1, "sides": []})
        self.breaks("Own switch", "True answers")

    def test_a_version_may_not_go_back_for_a_client_even_after_an_empty_disk(self):
        self.story.view(4000, "U", S1={"version": 7})
        self.story.restart(5000, "U", "empty")
        self.story.view(8000, "U")
        self.breaks("Versions")

    def test_a_restart_with_the_disk_kept_recovers_the_last_synced_operation(self):
        for disk, broken in (("old", set()), ("kept", {"Durable"})):
            story = Story()
            story.restart(5000, "T", disk)
            story.add(5510, "recovered", by="T", version=1)
            self.assertEqual(story.broken(), broken)

    def test_one_version_may_not_stand_for_two_positions(self):
        self.story.call(7000, "log", "S1", {"operations": [{"position": "open", "version": 1}]})
        self.story.view(8000, "U")
        self.breaks("Versions")

    def test_a_late_verdict_breaks_locate_unless_a_controller_was_frozen(self):
        self.story.drop(ev="located")
        self.story.add(2001, "located", by="BN", section="n1")
        self.breaks("Locate")
        self.story.event(1600, "pause", switch="N1", for_ms=100)
        self.holds()

    def test_a_boundary_switch_left_closed_breaks_isolate(self):
        self.story.never_restore()
        self.story.drop(switch="N1")
        self.story.refuse(3000, ["n2"], "unsafe")
        self.breaks("Isolate", "Restore", "Refuse")

    def test_a_stale_view_breaks_agree_and_is_owed_again_once_its_links_heal(self):
        self.story.drop(ev="view", by="N1", switch="T")
        self.breaks("Agree")
        self.story.event(1700, "cut", between=["N1", "T"], for_ms=5000)
        self.story.event(1700, "cut", between=["N1", "BN"], for_ms=5000)
        self.breaks("Agree")
        self.story.add(8000, "view", by="N1", switch="T", position="closed", version=1700)
        self.holds()

    def test_a_controller_that_had_no_core_owes_no_view_until_it_runs(self):
        self.story.drop(ev="view", by="T", switch="T")
        self.story.add(4010, "view", by="T", switch="T", position="closed", version=1700)
        self.story.add(4000, "starved", switch="U", since_ms=1650)
        self.assertIn("Own switch", self.story.broken())
        self.story.add(4000, "starved", switch="T", since_ms=1650)
        self.breaks("Harness")
        self.assertEqual([self.story.verdicts().exit_status(timed) for timed in (True, False)], [2, 0])

    def test_lost_datagrams_excuse_agree_only_if_they_were_needed(self):
        self.story.drop(ev="view", by="BN", switch="T")
        self.story.add(4000, "view", by="BN", switch="T", position="closed", version=1700)
        self.story.add(2400, "lost", between=["BN", "N1"], since_ms=2000)
        self.breaks("Agree")
        self.story.add(2400, "lost", between=["N1", "BN"], since_ms=2000)
        self.holds()

    def test_a_view_that_missed_two_moves_does_not_agree(self):
        self.story.hold_the_spur()
        self.story.order(6000, "close", "S1")
        self.story.move(6410, "S1", "closed")
        self.holds()
        self.story.drop(ev="view", by="BN", switch="S1")
        self.breaks("Agree")

    def test_unknown_told_to_a_client_for_too_long_breaks_agree(self):
        self.story.view(4000, "U", T={"position": None, "version": None})
        self.breaks("Agree")

    def test_a_restorable_section_left_dark_breaks_restore_whatever_is_refused(self):
        self.story.never_restore()
        self.story.refuse(3000, ["n2"], "no_capacity")
        self.breaks("Restore", "Refuse")

    def test_a_section_that_does_not_fit_needs_a_refusal_with_the_true_reason(self):
        self.story.never_restore()
        self.story.switch("BS")["rating_kw"] = 1999
        self.breaks("Refuse")
        self.story.refuse(3000, ["n2"], "no_path")
        self.breaks("Refuse")
        self.story.refuse(7000, ["n2"], "no_capacity")
        self.breaks("Refuse")
        self.story.drop(reason="no_path")
        self.holds()

    def test_an_unanswered_order_breaks_operator(self):
        self.story.order(5000, "release", "S1", outcome=None)
        self.breaks("Operator")

    def test_only_an_unsafe_close_may_be_refused(self):
        self.story.hold_the_spur()
        self.story.order(8000, "close", "BN", "refused")
        self.holds()
        self.story.order(9000, "close", "S1", "refused")
        self.breaks("Operator")

    def test_only_a_feeder_with_something_wrong_may_refuse_to_normalize(self):
        self.story.order(5000, "normalize", "BN", "refused")
        self.holds()
        self.story.event(9000, "repair", section="n1")
        self.story.add(9100, "cleared", by="BN", section="n1")
        self.story.order(12_000, "normalize", "BN", "refused")
        self.assertIn("Operator", self.story.broken())

    def test_an_order_called_done_that_moved_nothing_is_untrue(self):
        self.story.order(5000, "close", "U")
        self.breaks("True answers")

    def test_orders_to_one_switch_are_served_in_turn(self):
        self.story.event(5000, "release", switch="S1")
        self.story.event(5100, "close", switch="S1")
        self.story.add(5200, "served", by="S1", do="close")
        self.story.add(5300, "served", by="S1", do="release")
        self.breaks("Orders in turn")

    def test_an_open_that_passes_a_close_is_only_late_if_that_close_is_refused(self):
        self.story.event(5000, "open", switch="S1")
        self.story.move(5410, "S1", "open")
        self.story.add(5420, "served", by="S1", do="open")
        self.story.refuse(6000, ["s2", "s3"], "held_open", "S1 is held open.")
        self.story.event(7000, "close", switch="S1")
        self.story.event(9000, "open", switch="S1")
        self.story.add(9010, "served", by="S1", do="open")
        self.story.add(9020, "refused", by="S1", do="close", sections=[], reason="held_open", detail="S1 is held open.")
        self.breaks("Orders in turn")
        self.assertEqual(self.story.verdicts().failures(timed=False), set())
        self.story.drop(t=9020)
        self.story.add(9020, "served", by="S1", do="close")
        self.assertIn("Orders in turn", self.story.verdicts().failures(timed=False))

    def test_a_topology_must_be_the_plants_tree(self):
        fed = [{"section": s, "through": via} for s, via in (("s1", "BS"), ("s2", "S1"), ("s3", "S2"), ("n2", "T"))]
        self.story.call(8000, "topology", "BS", {"feeders": [{"breaker": "BS", "sections": fed}], "unknown": []})
        self.holds()
        fed.pop()
        self.breaks("True answers")

    def test_a_repeat_may_not_act_again(self):
        self.story.hold_the_spur()
        self.story.order(7000, "close", "S1")
        self.story.move(7410, "S1", "closed")
        self.story.order(8000, "open", "S1", id=5000, took=5)
        self.holds()
        self.story.order(28_000, "open", "S1", id=5000)
        self.story.move(28_410, "S1", "open")
        self.breaks("Orders act once")

    def test_a_repeat_may_be_told_as_ended_only_after_an_order_that_ends_it(self):
        detail = "Outcome unknown: this order was done at first, but another has been given since to end it."
        ended = {"outcome": "refused", "reason": "unreachable", "detail": detail, "id": 5000, "took": 5}
        self.story.hold_the_spur()
        self.story.order(7000, "close", "S1")
        self.story.move(7410, "S1", "closed")
        self.story.order(8000, "open", "S1", **ended)
        self.holds()
        self.story.order(6500, "open", "S1", **ended)
        self.breaks("Orders act once")

    def test_a_controller_that_is_never_ready_breaks_restart(self):
        self.story.restart(5000, "U", "old")
        self.holds()
        self.story.drop(ev="ready")
        self.breaks("Restart")

    def test_why_may_not_call_a_dark_section_live(self):
        self.story.call(4000, "why", "BN", {"section": "n1", "state": "live"})
        self.breaks("True answers")

    def test_why_must_give_a_true_reason(self):
        self.story.hold_the_spur()
        reply = {"section": "s2", "state": "dark", "by": "S1", "detail": "S1 is held open."}
        self.story.call(15_000, "why", "S1", reply | {"reason": "held_open"})
        self.holds()
        self.story.call(16_000, "why", "S1", reply | {"reason": "no_path"})
        self.breaks("Refuse")

    def test_why_must_name_the_hold_that_stands(self):
        self.story.hold_the_spur()
        reply = {"section": "s2", "state": "dark", "by": "S1", "reason": "held_open", "detail": "S2 is held open."}
        self.story.call(15_000, "why", "S1", reply)
        self.breaks("Refuse")

    def test_why_must_give_the_true_shortfall(self):
        self.story.never_restore()
        self.story.switch("BS")["rating_kw"] = 1900
        self.story.refuse(3000, ["n2"], "no_capacity")
        reply = {"section": "n2", "state": "dark", "by": "T", "reason": "no_capacity"}
        self.story.call(15_000, "why", "T", reply | {"detail": "It is 100 kW short."})
        self.holds()
        self.story.call(29_000, "why", "T", reply | {"detail": "It is 20 kW short."})
        self.breaks("Refuse")

    def test_a_view_must_cover_exactly_the_domain(self):
        self.story.call(4000, "view", "U", {"switches": []})
        self.breaks("Domain only")

    def test_a_harness_that_fell_behind_shows_nothing(self):
        self.story.add(29_000, "stats", fell_behind="too slow")
        self.breaks("Harness")
