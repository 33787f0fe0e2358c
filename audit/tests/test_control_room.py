"""Each of the control room's checks passes an honest record, and fails a doctored one."""

import unittest

from .story import NAMES, Story


def pushed(revision, behind=()):
    story = Story()
    left = [{"switch": name, "cause": "silent", "detail": ""} for name in behind]
    story.call(5000, "push", "", {"in_force": len(NAMES) - len(left), "behind": left}, took=3000)
    story.restart(9000, "S1", "kept")
    story.call(12_000, "switch", "S1", story.row(12_000, "S1") | {"revision": revision, "sides": []})
    return story


def shown(via, name, point, *values, story=None):
    story = story or Story()
    story.sightings += [{"got": t, "via": via, "id": name, "point": point, "value": value} for t, value in values]
    return story


class Pushes(unittest.TestCase):
    def test_a_confirmed_push_outlasts_a_restart(self):
        self.assertEqual(pushed(1).broken(), set())
        self.assertEqual(pushed(0).verdicts().failures(timed=False), {"Pushes"})

    def test_a_controller_that_is_up_is_not_left_behind(self):
        self.assertEqual(pushed(0, behind=["S1"]).broken(), {"Pushes"})

    def test_new_loads_restart_nobody(self):
        story = pushed(1)
        story.add(6000, "recovered", by="S2", version=1)
        self.assertEqual(story.broken(), {"Pushes"})


class Answers(unittest.TestCase):
    def test_a_bypass_that_is_called_done_was_made(self):
        story = Story()
        story.call(5000, "bypass", "S1", {"done": True, "detail": ""})
        self.assertEqual(story.broken(), {"True answers"})

    def test_an_order_that_is_called_not_sent_never_arrives(self):
        for arrives, broken in ((False, set()), (True, {"True answers"})):
            story = Story()
            story.overheard = list
            story.order(5000, "release", "S1", "unsent")
            if arrives:
                story.event(5100, "release", switch="S1")
                story.add(5110, "served", by="S1", do="release")
            self.assertEqual(story.broken(), broken)


class Sightings(unittest.TestCase):
    def test_a_move_is_shown_or_the_point_goes_invalid(self):
        for then in ("open", None):
            self.assertEqual(shown("dnp3 North", "N1", "position", (0, "closed"), (4000, then)).broken(), set())

    def test_a_value_that_is_corrected_too_late_is_only_late(self):
        verdicts = shown("iec104 North", "n1", "live", (0, True), (6000, False)).verdicts()
        self.assertEqual((verdicts.failures(), verdicts.failures(timed=False)), ({"SCADA"}, set()))

    def test_a_value_that_stays_or_was_never_so_is_wrong(self):
        for story in (
            shown("console", "n1", "live", (0, True)),
            shown("console", "s1", "live", (5000, False), (5100, True)),
            shown("console", "s1", "tagged", (5000, True), (5100, False)),
        ):
            self.assertEqual(story.verdicts().failures(timed=False), {"Console"})

    def test_a_tag_that_binds_is_shown(self):
        story = Story()
        story.order(5000, "tag", "S1", section="s2")
        self.assertIn("Console", shown("console", "s2", "tagged", (0, False), story=story).broken())

    def test_a_picture_that_says_it_is_not_live_promises_nothing(self):
        story = shown("console", "n1", "live", (0, True))
        self.assertEqual(shown("console", "", "picture", (0, True), (2000, False), story=story).broken(), set())
