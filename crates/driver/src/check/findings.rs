//! Each test of a check, on what the relay has shown. A test that nothing shown can settle says so, and what would.

use super::Seen;
use super::report::Verdict::{self, Failed, Passed, Untested};
use super::report::{Decoded, Finding, Report};
use crate::fitness::Lack;
use crate::group::Groups;
use crate::log::{Change, Status};
use crate::pace::FAULT_IS_READ_IN;
use crate::relay::{Model, Power};
use crate::setup::Setup;
use crate::site::Site;
use larkspur_grid::{Kind, Position, Side};

/// A dead time may differ from the grid's by this, which is the step of a relay's setting.
const DEAD_TIME_STEP_MS: f64 = 10.0;
/// How far the voltage and the sensors' errors together may take the power above what the current can carry.
const POWER_MARGIN: f64 = 1.25;
const DEAD_TIMES: [&str; 4] = ["dead_time_1", "dead_time_2", "dead_time_3", "dead_time_4"];

const UNCOUNTED: &str = "They are counted from the log. So if the switch stands open after a gap, such as a restart of \
                         the relay, it is held until an operator releases it.";

type Outcome = (Verdict, String);

pub(super) struct Subject<'c> {
    pub site: &'c Site,
    pub model: &'c Model,
    pub setup: Setup,
    pub seen: &'c Seen,
}

impl Subject<'_> {
    pub fn report(&self) -> Report {
        let tests = [
            ("serial", self.serial()),
            ("heartbeat", self.heartbeat()),
            ("contacts", self.contacts()),
            ("source side", self.source_side()),
            ("sign of kW", self.sign()),
            ("scale of kW", self.scale()),
            ("dead times", self.dead_times()),
            ("stamps", self.stamps()),
            ("events", self.events()),
            ("store", self.store()),
            ("fitness", self.fitness()),
            ("controls", (Untested, "No control was sent. Prove each on a bench.".into())),
        ];
        Report {
            switch: self.site.switch.id.clone(),
            model: self.model.name.clone(),
            points: self
                .model
                .inputs
                .iter()
                .map(|&point| Decoded { point, value: self.decode(point) })
                .collect(),
            tests: tests
                .into_iter()
                .chain(self.model.groups.map(|groups| ("settings group", self.group(groups))))
                .chain(self.model.omitted.sensor.map(|terminal| ("one side", self.one_side(terminal))))
                .chain(self.model.omitted.panel_count.then(|| ("panel opens", (Untested, UNCOUNTED.into()))))
                .map(|(test, (verdict, detail))| Finding { test, verdict, detail })
                .collect(),
        }
    }

    /// The section or source at one of the relay's terminals.
    fn end(&self, terminal: Side) -> &str {
        &self.site.ends[self.setup.cross(terminal)]
    }

    fn decode(&self, point: &str) -> String {
        let (polled, sample) = (self.seen.last, self.seen.last.sample);
        let status = |is_on: bool| if is_on { "on" } else { "off" }.to_owned();
        let value = match point {
            "closed" | "open" if sample.position.is_none() => Some("the same as the other contact".into()),
            "fault_at_loss" => sample.fault_at_loss.map(status),
            "reclosing_blocked" => polled.reclosing_blocked.map(status),
            "battery_low" => polled.battery_low.map(status),
            "settings_group" => polled.settings_group.map(|number| number.to_string()),
            "heartbeat" => Some(polled.heartbeat.to_string()),
            "source_changes" => Some(sample.counters.changes[Side::A].to_string()),
            "load_changes" => Some(sample.counters.changes[Side::B].to_string()),
            "openings" => Some(sample.counters.openings.to_string()),
            "trips" => Some(sample.counters.trips.to_string()),
            "panel_opens" => sample.panel_opens.map(|count| count.to_string()),
            "store_count" => polled.store_count.map(|count| count.to_string()),
            "serial" => Some("as given".into()),
            "amps" => polled.amps.map(|amps| format!("{amps} A")),
            "kw" => polled.power.map(|power| match polled.flows_into() {
                Some(terminal) => format!("{} kW into {:?}", power.size_kw(), self.end(terminal)),
                None => format!("{} kW", power.size_kw()),
            }),
            _ => match DEAD_TIMES.iter().position(|&name| name == point) {
                Some(shot) => polled.dead_times_ms[shot].map(|ms| format!("{ms} ms")),
                None => Status::ALL
                    .iter()
                    .find(|(name, _)| *name == point)
                    .map(|&(_, it)| status(sample.shows(it))),
            },
        };
        value.unwrap_or_else(|| "not available".into())
    }

    /// No poll of a relay with another number succeeds.
    fn serial(&self) -> Outcome {
        match self.model.has_serial {
            true => (Passed, "The relay has the number that --serial gives.".into()),
            false => (Untested, "The map has no `serial`, so this may be another switch's relay.".into()),
        }
    }

    fn store(&self) -> Outcome {
        let (verdict, detail) = match self.seen.last.store_count {
            Some(0) => (Passed, "`store_count` is 0, so no store has used this relay yet."),
            Some(_) => (
                Passed,
                "`store_count` shows that a store has used this relay. If none has, reset it, or the first counts as a replacement.",
            ),
            None => (
                Untested,
                "The map has no `store_count`, so a restart can't be told from a restored image. Whenever this driver starts \
                 and no neighbour has kept running, as in an upgrade or a loss of power, its sections get tags for an operator to lift.",
            ),
        };
        (verdict, detail.into())
    }

    fn one_side(&self, terminal: Side) -> Outcome {
        let cost = format!(
            "It senses no voltage on {:?}, which the controllers take as a failed sensor. More load will wait for an \
             operator, and `study --one-sided` shows how much. See at the pole that its sensor is on {:?}. If it is \
             open at its first start, it is held until an operator releases it.",
            self.end(terminal),
            self.end(terminal.other())
        );
        (Untested, cost)
    }

    fn heartbeat(&self) -> Outcome {
        match self.seen.is_stale {
            true => (Failed, "It stands still, so the driver would take the points as stale.".into()),
            false => (Passed, "It keeps changing.".into()),
        }
    }

    fn contacts(&self) -> Outcome {
        let sample = self.seen.last.sample;
        let sides_differ =
            sample.live[Side::A] != sample.live[Side::B] && sample.voltage_failed == [false; 2];
        let is_dead = sample.live == [false; 2] && sample.voltage_failed != [true; 2];
        let is_loaded = self.seen.last.is_loaded();
        match sample.position {
            None => (Failed, "`closed` and `open` are both on or both off.".into()),
            Some(Position::Open) if is_loaded => (Failed, "It shows open, and carries load.".into()),
            Some(Position::Closed) if sides_differ => {
                (Failed, "It shows closed, with only one side live.".into())
            }
            Some(_) if is_loaded && is_dead => (Failed, "It carries load, and shows no voltage.".into()),
            Some(_) => (Passed, "Its position agrees with its voltages and its load.".into()),
        }
    }

    fn group(&self, groups: Groups) -> Outcome {
        let polled = self.seen.last;
        let Some(number) = polled.settings_group else {
            return (Failed, "The relay doesn't show which group it is in.".into());
        };
        let Some(suits) = groups.suited_by(number) else {
            return (Failed, format!("It is in group {number}, which is none of the map's `groups`."));
        };
        let shown = format!("It is in group {number}, for feeding {:?}", self.end(suits));
        match polled.flows_into() {
            None => (Untested, format!("{shown}. No `kw` shows which way it feeds.")),
            Some(fed) if fed == suits => (Passed, format!("{shown}, and power flows that way.")),
            Some(_) => (
                Failed,
                format!(
                    "{shown}, and power flows the other way. Unless the line is exporting, the group or the map's `groups` is wrong."
                ),
            ),
        }
    }

    fn source_side(&self) -> Outcome {
        let sample = self.seen.last.sample;
        let is_telling = sample.position == Some(Position::Open) && sample.voltage_failed == [false; 2];
        let only_live = Side::BOTH
            .into_iter()
            .find(|&side| is_telling && sample.live[side] && !sample.live[side.other()]);
        let Some(live) = only_live else {
            return match self.sign() {
                (Untested, _) => (Untested, "That needs a signed `kw` under load, or an open switch with one side dark. Check it at the pole.".into()),
                by_power => by_power,
            };
        };
        let shown =
            format!("It is open, and shows {:?} live and {:?} dark", self.end(live), self.end(live.other()));
        match self.setup.feeds {
            None => (Untested, format!("{shown}. If that is not so, --source-side is wrong.")),
            Some(fed) if fed != live => (Passed, format!("{shown}, as in the normal layout.")),
            Some(_) => (Failed, format!("{shown}. Unless a tie is feeding it, --source-side is wrong.")),
        }
    }

    fn sign(&self) -> Outcome {
        let (into, fed) = match (self.seen.last.power, self.seen.last.flows_into(), self.setup.feeds) {
            (None, ..) => return (Untested, "The relay gives no `kw`.".into()),
            (Some(Power::EitherWay(_)), ..) => return (Untested, "The map's `kw` has no `positive`.".into()),
            (_, None, _) => return (Untested, "No power is flowing.".into()),
            (.., None) => return (Untested, "A tie has no normal direction.".into()),
            (_, Some(into), Some(fed)) => (into, fed),
        };
        let shown = format!("Power flows into {:?}", self.end(into));
        match into == fed {
            true => (
                Passed,
                format!(
                    "{shown}, as in the normal layout. It would too if --source-side and `positive` were both wrong."
                ),
            ),
            false => (
                Failed,
                format!(
                    "{shown}, its normal supply. Unless the line is exporting or fed from a tie, --source-side or `positive` is wrong."
                ),
            ),
        }
    }

    fn scale(&self) -> Outcome {
        let Some((amps, power)) =
            self.seen.last.amps.zip(self.seen.last.power).filter(|_| self.seen.last.is_loaded())
        else {
            return (Untested, "That needs both `amps` and `kw`, under load.".into());
        };
        let (kw, kv) = (power.size_kw(), self.site.switch.kv);
        match f64::from(kw) <= POWER_MARGIN * 3_f64.sqrt() * kv * (f64::from(amps) + 1.0) {
            true => (
                Passed,
                format!("{amps} A at {kv} kV can carry {kw} kW. A figure that is too low would not show."),
            ),
            false => (Failed, format!("{amps} A at {kv} kV can't carry {kw} kW. Check each `scale`.")),
        }
    }

    /// A setting of 0 is a shot that the relay doesn't make.
    fn dead_times(&self) -> Outcome {
        let (planned, set) = (&self.site.switch.reclose_ms, self.seen.last.dead_times_ms);
        let blocks =
            "The grid gives it no reclose_ms, so a driver that is not read-only blocks its reclosing.";
        let differs = |shot: &usize| {
            set[*shot].is_some_and(|ms| {
                (f64::from(ms) - planned.get(*shot).unwrap_or(&0.0)).abs() > DEAD_TIME_STEP_MS
            })
        };
        let unread = (0..=planned.len()).take(set.len()).find(|&shot| set[shot].is_none());
        let found = Vec::from_iter(set.into_iter().flatten().filter(|&ms| ms > 0));
        match ((0..set.len()).find(differs), unread) {
            (Some(_), _) if planned.is_empty() => (Failed, format!("The relay has {found:?} ms. {blocks}")),
            (Some(_), _) => {
                (Failed, format!("The relay has {found:?} ms, and the grid's reclose_ms is {planned:?}."))
            }
            (None, None) => (Passed, "The relay's settings are the grid's reclose_ms.".into()),
            _ if !self.model.can_block_reclosing => (
                Untested,
                "Neither the grid nor the map says that it recloses. Make sure that it doesn't.".into(),
            ),
            _ if planned.is_empty() => (Untested, blocks.into()),
            (None, Some(shot)) => (
                Untested,
                format!(
                    "The map has no `{}`. Compare the relay's settings with {planned:?} ms.",
                    DEAD_TIMES[shot]
                ),
            ),
        }
    }

    /// Why no test of the log can pass.
    fn unfollowed_log(&self) -> Option<Outcome> {
        match (&self.seen.gap, self.model.unread_log) {
            (Some(cause), _) => Some((Failed, format!("The log can't be followed: {cause}."))),
            (_, Some(why)) => Some((Untested, why.into())),
            _ if self.model.stamp_error.is_none() => Some((Untested, "The map has no `log`.".into())),
            _ => self.seen.is_stale.then(|| (Untested, "Stale points can't bear the log out.".into())),
        }
    }

    fn stamps(&self) -> Outcome {
        self.unfollowed_log().unwrap_or_else(|| match self.seen.logged.is_empty() {
            true => (Untested, "Its clock runs true, and no event came. Cause one during --watch-s.".into()),
            false => (
                Passed,
                "Its clock runs true, and each entry came in time. Only a bench can prove `stamp_ms`.".into(),
            ),
        })
    }

    fn events(&self) -> Outcome {
        let has_come = |change: Change| self.seen.logged.contains(&change);
        let statuses = Status::ALL.into_iter().filter(|(name, _)| self.model.inputs.contains(name));
        let statuses = statuses.map(|(name, it)| {
            (name, has_come(Change::Status(it, true)) || has_come(Change::Status(it, false)))
        });
        let pulses = [
            ("trip", has_come(Change::Trip) || self.site.switch.kind == Kind::Switch),
            ("panel_open", has_come(Change::PanelOpen) || !self.model.has_panel_opens),
        ];
        let unproved =
            Vec::from_iter(statuses.chain(pulses).filter(|(_, is_proved)| !is_proved).map(|(name, _)| name));
        self.unfollowed_log().unwrap_or_else(|| match unproved.is_empty() {
            true => (Passed, "Each has come, and the points bore it out.".into()),
            false => (Untested, format!("These did not come during --watch-s: {}.", unproved.join(", "))),
        })
    }

    fn fitness(&self) -> Outcome {
        if let Some(takes) = self.seen.fault_takes.filter(|&takes| takes > FAULT_IS_READ_IN) {
            let [takes, most] = [takes, FAULT_IS_READ_IN].map(|time| time.as_millis());
            let why = format!(
                "It answers too slowly, so it closes only on an order or an approval. A fault would take {takes} ms \
                 to read, and may take {most} ms."
            );
            return (Failed, why);
        }
        let lacks = Vec::from_iter(self.model.unaccepted().map(Lack::terms));
        match lacks.is_empty() {
            true => match self.unfollowed_log().filter(|_| self.seen.fault_takes.is_none()) {
                Some((_, why)) => (Untested, format!("Its speed is timed by reading its log. {why}")),
                None => (Passed, "The map has all that closing needs, or accepts its lack.".into()),
            },
            false => {
                (Failed, format!("It closes only on an order or an approval, {}.", lacks.join("; and ")))
            }
        }
    }
}
