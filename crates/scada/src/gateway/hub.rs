//! Joins the masters' connections, the station and the controllers.

use crate::commands::Control;
use crate::conditions::Conditions;
use crate::kind::{Kind, Point, Progress, Verb};
use crate::orders::Orders;
use crate::outbox::{Outbox, Outgoing};
use crate::station::{Master, Notice, Station};
use larkspur_files::notice;
use larkspur_operator::watch::{Field, Moment, News};
use larkspur_port::clock::monotonic;

pub struct Hub<S: Station> {
    pub station: S,
    pub field: Field,
    pub conditions: Conditions,
    pub orders: Orders,
    pub outbox: Outbox<S::Unit>,
}

impl<S: Station> Hub<S> {
    pub fn handle(&mut self, master: Master, notice: Notice<S>) {
        let now = monotonic();
        match notice {
            Notice::Started(queue) => {
                if let Some(unit) = self.station.opening() {
                    drop(queue.try_send(Outgoing { unit, event: None }));
                }
                let lost = self.outbox.start(now, master, queue, self.station.loss_of_events());
                if lost > 0 {
                    notice!(
                        "The master at {} has missed {lost} events that are no longer kept.",
                        master.address
                    );
                }
                self.station.database().commands.start(master);
            }
            Notice::Acknowledged(event) => self.outbox.acknowledged(master, event),
            Notice::Request(request) => {
                // It may be the first thing that the gateway does after a freeze.
                self.spread_news();
                let response = self.station.handle(now, master, request);
                response.replies.into_iter().for_each(|reply| self.outbox.reply(master, reply));
                if let Some(instruction) = response.order {
                    self.tell_progress(instruction.control, Progress::UnderWay);
                    let id = self.station.database().points.id(instruction.control.0);
                    self.orders.give(now, &mut self.field, id, instruction);
                }
            }
            Notice::Ended => {
                self.outbox.end(now, master);
                self.station.database().commands.forget(master);
            }
        }
    }

    pub fn spread_news(&mut self) {
        self.station.database().commands.note_running();
        self.field.drop_old_statuses(monotonic());
        for news in std::mem::take(&mut self.field.news) {
            match news {
                News::Value(point, code, moment) => {
                    self.tell(Point { of: point.of, kind: point.kind.into() }, code, moment)
                }
                News::Status(_) => self.conditions.outdate(),
                News::OrderOver { switch, done } => self.finish((switch, Verb::Command), done),
            }
        }
        for (point, value) in self.conditions.look(monotonic(), &mut self.field) {
            let moment = self.conditions.date(point, value);
            self.tell(point, value.map(u32::from), moment);
        }
    }

    pub fn finish(&mut self, control: Control, done: bool) {
        self.station.database().finish(control, done);
        self.tell_progress(control, if done { Progress::Done } else { Progress::NotConfirmed });
        // As an event, since another connection may have taken over from the one that gave the command.
        if let Some(termination) = self.station.termination(control, done) {
            self.outbox.event(termination);
        }
    }

    fn tell_progress(&mut self, (of, verb): Control, progress: Progress) {
        self.tell(Point { of, kind: Kind::Outcome(verb) }, Some(progress as u32), Moment::now());
    }

    fn tell(&mut self, point: Point, code: Option<u32>, moment: Moment) {
        match self.station.set(point, code, moment) {
            Some(unit) if point.kind == Kind::CURRENT => self.outbox.measurement(unit),
            Some(unit) => self.outbox.event(unit),
            None => {}
        }
    }
}
