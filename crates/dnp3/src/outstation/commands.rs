//! Select before operate. An operate must be the very next request after its select, with the same objects, in time.

use super::request::{Controls, Request};
use super::{Command, Output, Outstation, Refusal, Rights, Stage, Ticket};
use crate::wire::Sequence;
use crate::{Action, Class, Iin, Kind, PointId, Status, Time};

/// A select that was accepted.
pub(super) struct Selected {
    operate_sequence: Sequence,
    objects: Vec<u8>,
    until: Time,
}

/// A command that the user is judging.
pub(super) struct Judging {
    ticket: u64,
    pub request: Request,
    controls: Controls,
    heard_at: Time,
}

impl Outstation {
    /// Answers a command. If the master has moved on meanwhile, nothing is sent and nothing is selected.
    pub fn answer(&mut self, ticket: Ticket, status: Status) {
        let Some(session) = &mut self.session else { return };
        let Some(judging) = session.judging.take_if(|judging| judging.ticket == ticket.number) else {
            return;
        };
        let Judging { request, controls, heard_at, .. } = judging;
        if request.stage() == Some(Stage::Select) && status == Status::SUCCESS {
            session.selected = Some(Selected {
                operate_sequence: request.head.sequence.next(),
                objects: request.objects.clone(),
                until: heard_at + self.config.select_timeout,
            });
        }
        let echo = request.echo(&controls, status);
        self.reply(request, Iin::NONE, &echo);
    }

    pub(super) fn handle_control(
        &mut self,
        now: Time,
        stage: Stage,
        request: Request,
        selected: Option<Selected>,
    ) {
        let controls = match request.controls() {
            Ok(controls) => controls,
            Err(refusal) => return self.refuse(request, refusal),
        };
        let control = controls.first;
        match self.screen(now, stage, &request, &controls, selected) {
            Ok(action) => {
                let ticket = self.next_ticket;
                self.next_ticket += 1;
                let first_unconfirmed = Class::ALL.map(|class| self.first_unconfirmed(class));
                self.session().judging = Some(Judging { ticket, request, controls, heard_at: now });
                self.outputs.push_back(Output::Command(
                    Command { stage, index: control.index, action },
                    Ticket { number: ticket, first_unconfirmed },
                ));
            }
            Err(status) => {
                self.outputs.push_back(Output::Refused(Refusal::Control { control, status }));
                let echo = request.echo(&controls, status);
                self.reply(request, Iin::NONE, &echo);
            }
        }
    }

    fn screen(
        &mut self,
        now: Time,
        stage: Stage,
        request: &Request,
        controls: &Controls,
        selected: Option<Selected>,
    ) -> Result<Action, Status> {
        if self.session().rights != Rights::Command {
            return Err(Status::NOT_AUTHORIZED);
        }
        // Several could be half done.
        if controls.count > 1 || request.objects.len() > self.room() {
            return Err(Status::TOO_MANY_OBJECTS);
        }
        let is_output = self.database.has(PointId { kind: Kind::BinaryOutput, index: controls.first.index });
        let action = controls.first.action().filter(|_| is_output).ok_or(Status::NOT_SUPPORTED)?;
        let matching = selected.filter(|selected| {
            selected.operate_sequence == request.head.sequence && selected.objects == request.objects
        });
        match (stage, matching) {
            (Stage::Select, _) => Ok(action),
            (Stage::DirectOperate, _) if self.config.direct_operate => Ok(action),
            (Stage::DirectOperate, _) => Err(Status::NOT_SUPPORTED),
            (Stage::Operate, Some(selected)) if now < selected.until => Ok(action),
            (Stage::Operate, Some(_)) => Err(Status::TIMEOUT),
            (Stage::Operate, None) => Err(Status::NO_SELECT),
        }
    }
}
