//! Joins the masters' connections, the station and the controllers.

use crate::commands::Control;
use crate::conditions::Conditions;
use crate::event_file::Contents;
use crate::events::Event;
use crate::kind::{Kind, Point, Progress, Verb};
use crate::masters::Master;
use crate::orders::Orders;
use crate::outbox::{Message, Outbox, Outgoing};
use crate::station::{Notice, Station};
use jiff::Timestamp;
use larkspur_files::notice;
use larkspur_operator::FirstAsked;
use larkspur_operator::watch::{Field, Moment, News, Termination};
use larkspur_port::clock::monotonic;

pub struct Hub<S: Station> {
    station: S,
    pub field: Field,
    pub conditions: Conditions,
    orders: Orders,
    pub outbox: Outbox<S::Unit>,
    /// When the news that is being told came. What came together has one date.
    heard: FirstAsked,
}

impl<S: Station> Hub<S> {
    /// `past` is what earlier gateways wrote down.
    pub fn new(
        mut station: S,
        field: Field,
        conditions: Conditions,
        orders: Orders,
        past: &Contents,
    ) -> Self {
        let changes = past.events.iter().filter_map(|(_, event)| event.change());
        let outcomes = station.database().recall(changes);
        let kept = past.events.iter().map(|(number, event)| (*number, message(&station, event))).collect();
        let outbox = Outbox::new(kept, past.places.clone(), past.next);
        let mut hub = Self { station, field, conditions, orders, outbox, heard: FirstAsked::now() };
        hub.record(Event::Restart { at: Timestamp::now() }, None);
        for (control, was_under_way) in outcomes {
            if was_under_way {
                hub.finish(control, Termination::Unknown);
            } else {
                // A later command may have been given, and never written down.
                hub.tell_progress(control, Progress::NoneGiven, None);
            }
        }
        hub
    }

    pub fn handle(&mut self, master: Master, notice: Notice<S>) {
        match notice {
            Notice::Started(queue) => {
                let opening = self.station.opening(master);
                if let Some(unit) = opening.clone() {
                    drop(queue.try_send(Outgoing { unit, event: None }));
                }
                let lost = self.outbox.start(master, queue, self.station.loss_of_events());
                if lost > 0 && master.name.is_some() {
                    notice!("The master {master} has missed {lost} events that are no longer kept.");
                }
                // Again, since the events of an earlier gateway need not lead to the present.
                self.outbox.reply(master, Vec::from_iter(opening));
                self.station.database().commands.start(master);
            }
            Notice::Acknowledged(event) => self.outbox.acknowledged(master, event),
            Notice::Reached(sent) => self.outbox.reached(master, sent),
            Notice::Request(request) => self.serve(master, request),
            Notice::Ended => {
                self.outbox.end(master);
                self.station.database().commands.forget(master);
            }
        }
    }

    fn serve(&mut self, master: Master, request: S::Request) {
        // It may be the first thing that the gateway does after a freeze.
        self.spread_news();
        let now = monotonic();
        let response = self.station.handle(now, master, self.outbox.up_to_date(master), request);
        self.outbox.reply(master, response.replies);
        let Some(instruction) = response.order else { return };
        self.tell_progress(instruction.control, Progress::UnderWay, None);
        let id = self.station.database().points.id(instruction.control.0);
        self.orders.give(now, &mut self.field, id, instruction);
    }

    pub fn spread_news(&mut self) {
        self.heard = FirstAsked::now();
        self.field.drop_old_statuses(monotonic());
        for news in std::mem::take(&mut self.field.news) {
            match news {
                News::Value(point, code, moment) => {
                    self.tell(Point { of: point.of, kind: point.kind.into() }, code, moment, None)
                }
                News::Status(_) => self.conditions.outdate(),
                News::OrderOver { switch, termination } => self.finish((switch, Verb::Command), termination),
            }
        }
        for (point, value) in self.conditions.look(monotonic(), &mut self.field) {
            let moment = self.conditions.date(point, value);
            self.tell(point, value.map(u32::from), moment, None);
        }
    }

    pub fn finish(&mut self, control: Control, termination: Termination) {
        self.heard = FirstAsked::now();
        self.station.database().finish(control, termination);
        // With the event, since another connection may have taken over from the one that gave the command.
        let unit = self.station.termination(control, termination == Termination::Done);
        self.tell_progress(control, termination.into(), unit);
    }

    fn tell_progress(&mut self, (of, verb): Control, progress: Progress, sequel: Option<S::Unit>) {
        self.tell(Point { of, kind: Kind::Outcome(verb) }, Some(progress as u32), Moment::now(), sequel);
    }

    /// `sequel` is sent after the event, and is not written down.
    fn tell(&mut self, point: Point, code: Option<u32>, moment: Moment, mut sequel: Option<S::Unit>) {
        for change in self.station.set(point, code, moment) {
            match change.moment.filter(|_| point.kind != Kind::CURRENT) {
                Some(moment) => {
                    let event = Event::of_change(self.station.database().points.id(point.of), change, moment);
                    self.record(event, sequel.take());
                }
                None => {
                    let units = Vec::from_iter(self.station.unit(change));
                    self.outbox.broadcast(&Message { units, holder: point.kind.holder() });
                }
            }
        }
    }

    fn record(&mut self, event: Event, sequel: Option<S::Unit>) {
        let mut message = message(&self.station, &event);
        message.units.extend(sequel);
        self.outbox.event(monotonic(), self.heard, event, message);
    }
}

fn message<S: Station>(station: &S, event: &Event) -> Message<S::Unit> {
    let change = event.change();
    let units = match event {
        Event::Restart { .. } => vec![station.restart()],
        Event::Loss { .. } => station.loss_of_events(),
        Event::Change(_) => Vec::from_iter(change.and_then(|change| station.unit(change))),
    };
    Message { units, holder: change.and_then(|change| change.point.kind.holder()) }
}
