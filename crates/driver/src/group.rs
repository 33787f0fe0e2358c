//! Changes the relay's settings group. An answer is not enough: only the relay's own word for its active group counts.

use crate::relay::{Answer, Look};
use larkspur_grid::Side;
use larkspur_switchgear::{Command, GROUP_CHANGES_IN, GroupState, SettingsGroup, Time};
use serde::Deserialize;
use std::time::Duration;

/// How long plans go round a relay that did not obey, before it may be tried again.
const FAILURE_STANDS_FOR: Duration = Duration::from_secs(60);

/// The relay's number for the group that suits each direction of feed.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields, expecting = "an object with the numbers towards_load and towards_source")]
pub struct Groups {
    pub towards_load: u8,
    pub towards_source: u8,
    /// Those that people choose for a fire day or for live-line work. The driver neither chooses nor leaves one.
    pub fast_towards_load: Option<u8>,
    pub fast_towards_source: Option<u8>,
}

impl Groups {
    pub fn number(self, fed: Side) -> u8 {
        [self.towards_source, self.towards_load][fed]
    }

    /// The terminal that this group is for feeding.
    pub fn suited_by(self, number: u8) -> Option<Side> {
        Side::BOTH.into_iter().find(|&fed| self.number(fed) == number || self.fast(fed) == Some(number))
    }

    fn fast(self, fed: Side) -> Option<u8> {
        [self.fast_towards_source, self.fast_towards_load][fed]
    }

    fn is_ordinary(self, number: u8) -> bool {
        [self.towards_load, self.towards_source].contains(&number)
    }

    /// A fast group has the number of another.
    pub fn repeats_a_fast_group(self) -> bool {
        let fast = Side::BOTH.map(|fed| self.fast(fed));
        fast.into_iter().flatten().any(|number| self.is_ordinary(number))
            || (fast[0].is_some() && fast[0] == fast[1])
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Stage {
    Unread,
    /// An earlier connection may have sent a change that has yet to show.
    Inheriting {
        until: Time,
    },
    Resting,
    Unsent(Side),
    Sent {
        to: Side,
        until: Time,
    },
    Failed {
        until: Time,
    },
}

#[derive(Clone, Debug)]
pub struct Selector {
    groups: Groups,
    read_only: bool,
    stage: Stage,
    number: Option<u8>,
    is_local: bool,
}

impl Selector {
    pub fn new(groups: Groups, read_only: bool) -> Selector {
        Selector { groups, read_only, stage: Stage::Unread, number: None, is_local: false }
    }

    pub fn observe(&mut self, look: &Look) {
        let shown = (look.polled.settings_group, look.polled.sample.local);
        let was_attended = shown != (self.number, self.is_local);
        (self.number, self.is_local) = shown;
        self.stage = match self.stage {
            Stage::Unread => Stage::Inheriting { until: look.began + GROUP_CHANGES_IN },
            Stage::Inheriting { until } if look.began >= until => Stage::Resting,
            Stage::Sent { to, .. } if self.suits() == Some(to) => Stage::Resting,
            Stage::Sent { until, .. } if look.began >= until => {
                Stage::Failed { until: until + FAILURE_STANDS_FOR }
            }
            Stage::Failed { until } if was_attended || look.began >= until => Stage::Resting,
            stage => stage,
        };
    }

    pub fn obey(&mut self, command: Command) {
        if let Command::SelectGroup(to) = command
            && self.reading().state == GroupState::Steady
            && self.suits() != Some(to)
        {
            self.stage = Stage::Unsent(to);
        }
    }

    pub fn unsent(&self) -> Option<Side> {
        if let Stage::Unsent(to) = self.stage { Some(to) } else { None }
    }

    pub fn note_sent(&mut self, to: Side, answer: Answer, now: Time) {
        self.stage = match answer {
            Answer::Refused => Stage::Failed { until: now + FAILURE_STANDS_FOR },
            Answer::Taken | Answer::Failed | Answer::Unsure => {
                Stage::Sent { to, until: now + GROUP_CHANGES_IN }
            }
        };
    }

    fn suits(&self) -> Option<Side> {
        self.groups.suited_by(self.number?)
    }

    pub fn reading(&self) -> SettingsGroup {
        // A person chose any other group, such as a fast one, and the driver could never put it back.
        let may_change =
            !self.read_only && !self.is_local && self.number.is_some_and(|it| self.groups.is_ordinary(it));
        let state = match self.stage {
            Stage::Resting if may_change => GroupState::Steady,
            Stage::Resting | Stage::Failed { .. } => GroupState::Fixed,
            Stage::Unread | Stage::Inheriting { .. } | Stage::Unsent(_) | Stage::Sent { .. } => {
                GroupState::Changing
            }
        };
        SettingsGroup { number: self.number, suits: self.suits(), state }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::relay::Polled;
    use crate::sample::Sample;
    use GroupState::{Changing, Fixed, Steady};

    fn show(selector: &mut Selector, ms: u64, settings_group: Option<u8>, local: bool) -> GroupState {
        let polled =
            Polled { sample: Sample { local, ..Sample::default() }, settings_group, ..Polled::default() };
        selector.observe(&Look { polled, began: Time(ms * 1000), ended: Time(ms * 1000) });
        selector.reading().state
    }

    fn started(read_only: bool) -> Selector {
        let groups = Groups {
            towards_load: 1,
            towards_source: 2,
            fast_towards_load: Some(5),
            fast_towards_source: None,
        };
        let mut selector = Selector::new(groups, read_only);
        assert_eq!([0, 1999].map(|ms| show(&mut selector, ms, Some(1), false)), [Changing; 2]);
        selector
    }

    #[test]
    fn nothing_is_sent_when_read_only_in_local_mode_or_over_a_third_group() {
        for (read_only, number, local) in
            [(true, Some(1), false), (false, Some(1), true), (false, Some(3), false), (false, None, false)]
        {
            let mut selector = started(read_only);
            assert_eq!(show(&mut selector, 2000, number, local), Fixed);
            selector.obey(Command::SelectGroup(Side::A));
            assert_eq!(selector.unsent(), None);
        }
    }

    #[test]
    fn a_fast_group_suits_its_direction_and_is_never_left() {
        let mut selector = started(false);
        assert_eq!(
            (show(&mut selector, 2000, Some(5), false), selector.reading().suits),
            (Fixed, Some(Side::B))
        );
        selector.obey(Command::SelectGroup(Side::A));
        assert_eq!(selector.unsent(), None);
    }

    #[test]
    fn a_change_that_is_taken_and_never_shows_fails_and_may_be_tried_a_minute_later() {
        let mut selector = started(false);
        assert_eq!(show(&mut selector, 2000, Some(1), false), Steady);
        selector.obey(Command::SelectGroup(Side::A));
        assert_eq!((selector.unsent(), selector.reading().state), (Some(Side::A), Changing));
        selector.note_sent(Side::A, Answer::Taken, Time(2_000_000));
        let states = [3999, 4000, 63_999, 64_000].map(|ms| show(&mut selector, ms, Some(1), false));
        assert_eq!(states, [Changing, Fixed, Fixed, Steady]);
    }
}
