//! Select before operate. A control has one selection or one command at a time, whichever master's it is.

use crate::kind::Verb;
use crate::masters::Master;
use larkspur_grid::Key;
use larkspur_mesh::Time;
use larkspur_operator::FirstAsked;
use std::collections::BTreeMap;
use std::time::Duration;

pub const SELECTION_LASTS: Duration = Duration::from_secs(20);

/// A point that takes commands.
pub type Control = (Key, Verb);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Step {
    Select,
    Operate,
}

#[derive(Clone, Copy)]
pub struct Command {
    pub from: Master,
    pub control: Control,
    pub step: Step,
    /// On or off, unless something is wrong with it already.
    pub state: Result<bool, Rejection>,
    /// The last moment at which the master is proved to have been up to date when it sent this. A select may have
    /// waited in the network for any time, so its arrival doesn't date the dispatcher's decision.
    pub up_to_date: FirstAsked,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Rejection {
    #[error("that master may not command")]
    NotPermitted,
    #[error("another master has the same holder; name each with --master")]
    SharedHolder,
    #[error("the point doesn't take that state or code")]
    Unsupported,
    #[error("no controller for it answers")]
    Unreachable,
    #[error("it is selected by another master, or its last command is under way")]
    Busy,
    #[error("it doesn't match a selection")]
    NotSelected,
    #[error("its time tag is not the present")]
    Untimely,
}

/// A command that is to be carried out.
#[derive(Clone, Copy)]
pub struct Instruction {
    pub from: Master,
    pub control: Control,
    pub on: bool,
    pub asked: FirstAsked,
}

#[derive(Default)]
pub struct Commands {
    stages: BTreeMap<Control, Stage>,
}

enum Stage {
    /// `heirs` have started since. The selector's connection may have died unnoticed, so any of them may take over.
    Selected {
        by: Master,
        on: bool,
        at: FirstAsked,
        until: Time,
        heirs: Vec<Master>,
    },
    Executing {
        on: bool,
    },
}

impl Commands {
    pub fn handle(&mut self, now: Time, command: Command) -> Result<Option<Instruction>, Rejection> {
        let Command { from, control, step, state, up_to_date } = command;
        // Whatever a master sends next uses up its selection.
        let selected = self.deselect(now, from, control);
        let on = state?;
        match self.stages.get(&control) {
            Some(Stage::Selected { heirs, .. }) if heirs.contains(&from) => {}
            Some(_) => return Err(Rejection::Busy),
            None => {}
        }
        if step == Step::Select {
            let (at, until) = (up_to_date, now + SELECTION_LASTS);
            self.stages.insert(control, Stage::Selected { by: from, on, at, until, heirs: vec![] });
            return Ok(None);
        }
        let (_, selected_at) = selected.filter(|&(state, _)| state == on).ok_or(Rejection::NotSelected)?;
        self.stages.insert(control, Stage::Executing { on });
        // A command may end only what stood at its date. One that protects outranks all until now.
        let asked = match (control.1, on) {
            (Verb::Command, false) | (Verb::Tag | Verb::Stop | Verb::StopReclosing, true) => {
                FirstAsked::now()
            }
            // Each of these protects, and ends the other.
            (Verb::Automation, false) | (Verb::Advise, _) => selected_at.selected(),
            _ => selected_at,
        };
        Ok(Some(Instruction { from, control, on, asked }))
    }

    /// Ends this master's selection. Returns its state, and when it was made.
    pub fn deselect(&mut self, now: Time, from: Master, control: Control) -> Option<(bool, FirstAsked)> {
        self.stages.retain(|_, stage| !matches!(stage, Stage::Selected { until, .. } if *until <= now));
        match self.stages.get(&control) {
            Some(&Stage::Selected { by, on, at, .. }) if by == from => {
                self.stages.remove(&control).and(Some((on, at)))
            }
            _ => None,
        }
    }

    /// The state that a command under way has asked for.
    pub fn under_way(&self, control: Control) -> Option<bool> {
        if let Stage::Executing { on } = self.stages.get(&control)? { Some(*on) } else { None }
    }

    pub fn finish(&mut self, control: Control) {
        self.stages.remove(&control);
    }

    pub fn start(&mut self, master: Master) {
        for stage in self.stages.values_mut() {
            if let Stage::Selected { heirs, .. } = stage {
                heirs.push(master);
            }
        }
    }

    pub fn forget(&mut self, master: Master) {
        self.stages.retain(|_, stage| match stage {
            Stage::Selected { by, heirs, .. } => {
                heirs.retain(|&heir| heir != master);
                *by != master
            }
            Stage::Executing { .. } => true,
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_command_is_dated_by_what_its_master_had_at_the_select_and_a_protection_stands_from_its_arrival() {
        let [at_select, at_operate] = [60, 30].map(|seconds| FirstAsked::ago(Duration::from_secs(seconds)));
        let date = |verb, on| {
            let (mut commands, from) = (Commands::default(), crate::tests::master(1));
            let [_, operated] =
                [(Step::Select, at_select), (Step::Operate, at_operate)].map(|(step, up_to_date)| {
                    let command =
                        Command { from, control: (Key::of("BN"), verb), step, state: Ok(on), up_to_date };
                    commands.handle(Time(0), command).unwrap()
                });
            operated.unwrap().asked
        };
        for verb in
            [Verb::Command, Verb::Release, Verb::Automation, Verb::Approve, Verb::Normalize, Verb::Repaired]
        {
            assert_eq!(date(verb, true), at_select);
        }
        assert_eq!(date(Verb::Tag, false), at_select);
        assert_eq!([date(Verb::Automation, false), date(Verb::Advise, true)], [at_select.selected(); 2]);
        assert!(date(Verb::Command, false) > at_operate && date(Verb::Tag, true) > at_operate);
    }
}
