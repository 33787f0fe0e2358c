//! One master's connection, and its outstation.

use super::station::{Station, Unit, stamp_of};
use crate::commands::SELECTION_LASTS;
use crate::events::EventNumber;
use crate::masters::Master;
use crate::outbox::Outgoing;
use crate::station::{Notice, TEST_LINK_EVERY, Terms};
use larkspur_dnp3::line::{self, Line};
use larkspur_dnp3::outstation::{Config, Output, Point, Refusal, Rights, Ticket};
use larkspur_dnp3::{Class, Iin, Measurement, Outstation};
use larkspur_files::notice;
use larkspur_operator::FirstAsked;
use larkspur_operator::watch::Moment;
use larkspur_port::clock::monotonic;
use std::collections::{BTreeSet, VecDeque};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};

/// A master that is set up wrongly makes the same mistake at every poll. So each is logged once, and only so many.
const MISTAKES_LOGGED: usize = 16;

/// Runs until the master leaves or falls too far behind.
pub async fn serve(mut line: Line, master: Master, terms: Terms<Station>, config: Config) {
    let tell = |notice| terms.tell(master, notice);
    let (sender, mut queue) = mpsc::channel(terms.queue_length);
    tell(Notice::Started(sender)).await;
    let Some(Outgoing { unit: Unit::Points(points), .. }) = queue.recv().await else {
        unreachable!("a transfer opens with the points");
    };
    // It is the outbox that lets a state's event go, and never the outstation.
    let mut session =
        Session::new(Config { events_per_class: 2 * terms.queue_length, ..config }, points, master);
    let mut test_due = Instant::now();
    let failure = loop {
        // Old events set their points, so no read may be served until the last of them is in.
        while let Ok(outgoing) = queue.try_recv() {
            session.take(outgoing);
        }
        let turn = tokio::select! {
            outgoing = queue.recv() => match outgoing {
                Some(outgoing) => {
                    session.take(outgoing);
                    Ok(())
                }
                None => break Some("it has left too many events unconfirmed".into()),
            },
            () = sleep_until(test_due), if master.may_command && session.can_test() => {
                test_due = Instant::now() + TEST_LINK_EVERY;
                session.test();
                Ok(())
            }
            turn = line.turn(&mut session.outstation, monotonic) => turn,
        };
        for notice in session.take_notices() {
            tell(notice).await;
        }
        match turn {
            Ok(()) => {}
            Err(line::Error::Closed) => break None,
            Err(error) => break Some(error.to_string()),
        }
    };
    if let Some(failure) = failure {
        notice!("Dropped the master {master}: {failure}.");
    }
}

struct Session {
    outstation: Outstation,
    master: Master,
    /// The outbox's events that the master has yet to acknowledge, oldest first.
    unacknowledged: VecDeque<(EventNumber, Receipt)>,
    /// Of the commands that await the gateway's answer.
    tickets: VecDeque<Ticket>,
    mistakes: BTreeSet<String>,
    /// When the test of the link that has yet to be answered was sent. There is only one, so that its answer is no other's.
    tested: Option<FirstAsked>,
}

/// What shows that the master has had an event.
enum Receipt {
    /// It has confirmed the outstation's event with this number.
    Confirmed(u64),
    /// It has cleared this indication.
    Cleared(Iin),
}

impl Session {
    fn new(config: Config, points: Vec<Point>, master: Master) -> Self {
        // A new connection is no restart, and a master that has yet to hear of the gateway's is sent that event. But
        // only the restart bit has a master turn on unsolicited responses again.
        let has_restarted = config.unsolicited;
        let config = Config { select_timeout: SELECTION_LASTS, ..config };
        let mut outstation =
            Outstation::new(config, points.iter().copied()).expect("the list has no index twice");
        outstation.set_restarted(has_restarted);
        // Measurements don't wait for a master, and it may make no integrity poll when it returns.
        for Point { index, value, flags, .. } in points.into_iter().filter(|it| it.class == Some(Class::Two))
        {
            outstation
                .record(Measurement { index, value, flags, stamp: Some(stamp_of(Moment::now())) }, false)
                .expect("it was just given the point");
        }
        outstation.handle_connected(if master.may_command { Rights::Command } else { Rights::Read });
        let (unacknowledged, tickets, mistakes) = Default::default();
        Self { outstation, master, unacknowledged, tickets, mistakes, tested: None }
    }

    fn can_test(&self) -> bool {
        self.tested.is_none() && self.outstation.knows_master()
    }

    fn test(&mut self) {
        self.tested = Some(FirstAsked::now());
        self.outstation.request_link_status();
    }

    fn take(&mut self, Outgoing { unit, event }: Outgoing<Unit>) {
        let outstation = &mut self.outstation;
        let receipt = match unit {
            Unit::Points(points) => {
                for Point { index, value, flags, .. } in points {
                    outstation.set(index, value, flags).expect("it has every point of the list");
                }
                return;
            }
            Unit::Answer(status) => {
                return outstation.answer(self.tickets.pop_front().expect("it was asked"), status);
            }
            Unit::Restart => {
                outstation.set_restarted(true);
                Receipt::Cleared(Iin::RESTART)
            }
            Unit::Loss => {
                outstation.report_loss();
                Receipt::Cleared(Iin::OVERFLOW)
            }
            Unit::Event(event, is_timed) => Receipt::Confirmed(
                outstation.record(event, is_timed).expect("it has every point of the list"),
            ),
        };
        self.unacknowledged.extend(event.map(|event| (event, receipt)));
    }

    /// The newest event that the master has had, if that is news. It has confirmed the outstation's before that number.
    fn acknowledged(&mut self, confirmed_before: u64) -> Option<EventNumber> {
        let mut count = 0;
        for (place, (_, receipt)) in self.unacknowledged.iter().enumerate() {
            match *receipt {
                Receipt::Confirmed(number) if number >= confirmed_before => break,
                // A later event's response has it too, so a confirm of that will do.
                Receipt::Cleared(bit) if self.outstation.standing_indications().has(bit) => {}
                _ => count = place + 1,
            }
        }
        self.unacknowledged.drain(..count).next_back().map(|(event, _)| event)
    }

    /// What the master has sent, in its order. Logs whatever the outstation has turned down by itself.
    fn take_notices(&mut self) -> Vec<Notice<Station>> {
        let mut notices = Vec::new();
        while let Some(output) = self.outstation.poll_output() {
            let mistake = match output {
                Output::Command(command, ticket) => {
                    notices.extend(
                        self.acknowledged(ticket.first_unconfirmed(Class::One)).map(Notice::Acknowledged),
                    );
                    notices.push(Notice::Request(command));
                    self.tickets.push_back(ticket);
                    continue;
                }
                Output::LinkStatus => {
                    notices.extend(self.tested.take().map(Notice::Reached));
                    continue;
                }
                Output::Refused(refusal @ Refusal::Control { .. }) => {
                    notice!("Rejected a command from {}: {refusal}.", self.master.address);
                    continue;
                }
                Output::Refused(refusal) => refusal.to_string(),
                Output::Noise(noise) => noise.to_string(),
            };
            if self.mistakes.len() < MISTAKES_LOGGED && self.mistakes.insert(mistake.clone()) {
                notice!("From the master at {}: {mistake}.", self.master.address);
            }
        }
        let confirmed_before = self.outstation.first_unconfirmed(Class::One);
        notices.extend(self.acknowledged(confirmed_before).map(Notice::Acknowledged));
        notices
    }
}
