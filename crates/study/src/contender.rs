//! The protocols that the simulator can run.

use clap::ValueEnum;
use larkspur_core::Healer;
use larkspur_lab::{Engine, engine};
use larkspur_textbook::{OnePass, Textbook};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, ValueEnum)]
pub enum Contender {
    /// Keys and allowances, as in the field program
    #[default]
    Keys,
    /// Poll, lock and close: the rival that it is measured against
    Textbook,
    /// A stronger rival, which trusts its view and only locks
    OnePass,
}

impl Contender {
    /// As `--protocol` spells it.
    pub fn name(self) -> String {
        self.to_possible_value().expect("no protocol is hidden").get_name().into()
    }

    pub fn engine(self) -> Engine {
        match self {
            Contender::Keys => engine::<Healer>(),
            Contender::Textbook => engine::<Textbook>(),
            Contender::OnePass => engine::<OnePass>(),
        }
    }
}

#[test]
fn the_names_are_those_that_replay_commands_and_tables_have() {
    let names = Contender::value_variants().iter().map(|contender| contender.name());
    assert_eq!(names.collect::<Vec<_>>(), ["keys", "textbook", "one-pass"]);
}
