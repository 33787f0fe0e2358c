//! One master's connection: the standard's start and stop, numbering, window and timers.

use super::asdu::Unit;
use super::station::Station;
use crate::events::EventNumber;
use crate::masters::Master;
use crate::outbox::Outgoing;
use crate::station::{Notice, TEST_LINK_EVERY, Terms};
use iec104::apdu::{Apdu, Frame, SFrame, UFrame};
use larkspur_dnp3::line::Stream;
use larkspur_files::notice;
use larkspur_operator::FirstAsked;
use std::collections::VecDeque;
use std::io::{Error, ErrorKind, Result};
use std::time::Duration;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::mpsc::{self, Receiver};
use tokio::time::{Instant, sleep_until, timeout};

/// The c104 master misses a confirmation that comes at once. The pause also limits a master's rate of requests.
const PAUSE_BEFORE_ANSWER: Duration = Duration::from_millis(10);
/// Ten seconds' worth. A master that keeps to its window has a dozen at most.
const MAX_WAITING: usize = 1000;
const SEQUENCE_MASK: u16 = 0x7FFF;
const START_BYTE: u8 = 0x68;
const CONTROL_BYTES: usize = 4;
const MAX_LENGTH: u8 = 253;

/// The standard's parameters. Each request is acknowledged as it is served, so t2 and w are not needed.
#[derive(Clone, Copy)]
pub struct Timers {
    /// The most frames that may await the master's acknowledgement.
    pub k: u16,
    /// How long an acknowledgement or a test may take.
    pub t1: Duration,
    /// How long the line may be idle before it is tested.
    pub t3: Duration,
}

pub struct Link {
    stream: Box<dyn Stream>,
    master: Master,
    terms: Terms<Station>,
    timers: Timers,
    transfer: Transfer,
    sent: u16,
    /// How many requests have been served, and so acknowledged.
    received: u16,
    /// The requests that follow those.
    waiting: VecDeque<Waiting>,
    in_flight: VecDeque<InFlight>,
    /// When the test frame that has yet to be answered was sent. There is only one, so that its answer is no other's.
    tested: Option<FirstAsked>,
    /// Nothing has come for t3.
    is_idle: bool,
}

/// A frame that the master has yet to acknowledge.
struct InFlight {
    due: Instant,
    sent: FirstAsked,
    event: Option<EventNumber>,
}

struct Waiting {
    due: Instant,
    request: Unit,
    /// What the master has answered since it sent this. It may not have known of that then.
    answered_since: Vec<Notice<Station>>,
}

enum Transfer {
    Stopped,
    /// The queue ends with the transfer, so that nothing stale is sent after the next start.
    Started(Receiver<Outgoing<Unit>>),
    /// The stop is confirmed once every request has been served, and every frame acknowledged.
    Stopping,
}

enum Inbound {
    Information { sent: u16, received: u16, unit: Unit },
    Control(Frame),
}

impl Link {
    pub async fn serve(stream: Box<dyn Stream>, master: Master, terms: Terms<Station>, timers: Timers) {
        let mut link = Self {
            stream,
            master,
            terms,
            timers,
            transfer: Transfer::Stopped,
            sent: 0,
            received: 0,
            waiting: VecDeque::new(),
            in_flight: VecDeque::new(),
            tested: None,
            is_idle: false,
        };
        match link.exchange().await {
            // Few peers end TLS properly.
            Err(cause) if cause.kind() != ErrorKind::UnexpectedEof => {
                notice!("Dropped the master {master}: {cause}")
            }
            _ => {}
        }
    }

    async fn exchange(&mut self) -> Result<()> {
        let Timers { k, t1, t3 } = self.timers;
        let (mut inbound, mut idle) = (Vec::with_capacity(512), Instant::now() + t3);
        let mut test_due = Instant::now();
        loop {
            let needs_dates = self.master.may_command && matches!(self.transfer, Transfer::Started(_));
            let unacknowledged = self.in_flight.front().map(|frame| frame.due);
            let request_due = self.waiting.front().map(|waiting| waiting.due);
            tokio::select! {
                read = self.stream.read_buf(&mut inbound) => {
                    if read? == 0 {
                        return Ok(());
                    }
                    while let Some(frame) = take_frame(&mut inbound)? {
                        idle = Instant::now() + t3;
                        self.handle(frame).await?;
                    }
                }
                () = sleep_until(request_due.unwrap_or(idle)), if request_due.is_some() => self.serve_request().await?,
                outgoing = self.transfer.next(), if self.in_flight.len() < k.into() => match outgoing {
                    Some(outgoing) => self.send_information(outgoing).await?,
                    None => return Err(Error::other("it fell too far behind")),
                },
                () = sleep_until(unacknowledged.unwrap_or(idle)), if unacknowledged.is_some() => {
                    return Err(Error::other(format!("it acknowledged nothing for {t1:?}; --t1 must exceed its t2")));
                }
                () = sleep_until(test_due), if needs_dates && self.tested.is_none() => {
                    test_due = Instant::now() + TEST_LINK_EVERY;
                    self.test().await?;
                }
                () = sleep_until(idle) => {
                    if std::mem::replace(&mut self.is_idle, true) {
                        return Err(Error::other("it didn't answer a test frame"));
                    }
                    idle = Instant::now() + t1;
                    self.test().await?;
                }
            }
        }
    }

    async fn test(&mut self) -> Result<()> {
        if self.tested.is_some() {
            return Ok(());
        }
        self.tested = Some(FirstAsked::now());
        self.send(Frame::U(UFrame { test_fr_activation: true, ..UFrame::default() })).await
    }

    /// Acknowledging only now lets the master's window slow it to the rate at which it is served.
    async fn serve_request(&mut self) -> Result<()> {
        let Some(Waiting { request, answered_since, .. }) = self.waiting.pop_front() else {
            return Ok(());
        };
        self.received = (self.received + 1) & SEQUENCE_MASK;
        self.send(Frame::S(SFrame { receive_sequence_number: self.received })).await?;
        self.notify(Notice::Request(request)).await;
        for answer in answered_since {
            self.notify(answer).await;
        }
        self.confirm_stop().await
    }

    async fn handle(&mut self, frame: Inbound) -> Result<()> {
        self.is_idle = false;
        let expected = (self.received + self.waiting.len() as u16) & SEQUENCE_MASK;
        let started = matches!(self.transfer, Transfer::Started(_));
        match frame {
            Inbound::Information { .. } if self.waiting.len() == MAX_WAITING => {
                return Err(Error::other(format!(
                    "it sent over {MAX_WAITING} requests ahead of the answers"
                )));
            }
            Inbound::Information { sent, received, unit } if started && sent == expected => {
                self.acknowledged(received).await?;
                let turn = self.waiting.back().map_or(Instant::now(), |last| last.due.max(Instant::now()));
                self.waiting.push_back(Waiting {
                    due: turn + PAUSE_BEFORE_ANSWER,
                    request: unit,
                    answered_since: Vec::new(),
                });
            }
            Inbound::Information { .. } => {
                return Err(Error::other("it sent a frame out of sequence, or before STARTDT"));
            }
            Inbound::Control(Frame::S(frame)) => self.acknowledged(frame.receive_sequence_number).await?,
            Inbound::Control(Frame::U(frame)) if frame.start_dt_activation => {
                if !started {
                    let (sender, queue) = mpsc::channel(self.terms.queue_length);
                    self.transfer = Transfer::Started(queue);
                    self.notify(Notice::Started(sender)).await;
                }
                self.send(Frame::U(UFrame { start_dt_confirmation: true, ..UFrame::default() })).await?;
            }
            Inbound::Control(Frame::U(frame)) if frame.stop_dt_activation => {
                self.transfer = Transfer::Stopping;
            }
            Inbound::Control(Frame::U(frame)) if frame.test_fr_activation => {
                self.send(Frame::U(UFrame { test_fr_confirmation: true, ..UFrame::default() })).await?;
            }
            Inbound::Control(Frame::U(frame)) if frame.test_fr_confirmation => {
                if let Some(sent) = self.tested.take() {
                    self.pass_on(Notice::Reached(sent)).await;
                }
            }
            Inbound::Control(_) => {}
        }
        self.confirm_stop().await
    }

    async fn confirm_stop(&mut self) -> Result<()> {
        if matches!(self.transfer, Transfer::Stopping) && self.waiting.is_empty() && self.in_flight.is_empty()
        {
            self.transfer = Transfer::Stopped;
            self.notify(Notice::Ended).await;
            self.send(Frame::U(UFrame { stop_dt_confirmation: true, ..UFrame::default() })).await?;
        }
        Ok(())
    }

    async fn acknowledged(&mut self, up_to: u16) -> Result<()> {
        let outstanding = usize::from(self.sent.wrapping_sub(up_to) & SEQUENCE_MASK);
        let done = self.in_flight.len().checked_sub(outstanding);
        let done = done.ok_or_else(|| Error::other("it acknowledged a frame that was never sent"))?;
        let frames = Vec::from_iter(self.in_flight.drain(..done));
        if let Some(event) = frames.iter().filter_map(|frame| frame.event).max() {
            self.pass_on(Notice::Acknowledged(event)).await;
        }
        if let Some(newest) = frames.last() {
            self.pass_on(Notice::Reached(newest.sent)).await;
        }
        Ok(())
    }

    /// Tells the gateway of an answer, after the requests that came before it.
    async fn pass_on(&mut self, answer: Notice<Station>) {
        match self.waiting.back_mut() {
            Some(last) => last.answered_since.push(answer),
            None => self.notify(answer).await,
        }
    }

    async fn send_information(&mut self, Outgoing { unit, event }: Outgoing<Unit>) -> Result<()> {
        let [sent, received] = [self.sent, self.received].map(|number| (number << 1).to_le_bytes());
        let length = (CONTROL_BYTES + unit.bytes().len()) as u8;
        self.sent = (self.sent + 1) & SEQUENCE_MASK;
        self.in_flight.push_back(InFlight {
            due: Instant::now() + self.timers.t1,
            sent: FirstAsked::now(),
            event,
        });
        self.write(&[&[START_BYTE, length], &sent, &received, unit.bytes()].concat()).await
    }

    async fn send(&mut self, frame: Frame) -> Result<()> {
        let bytes = frame.to_apdu_bytes().map_err(|cause| Error::other(cause.to_string()))?;
        self.write(&bytes).await
    }

    async fn write(&mut self, bytes: &[u8]) -> Result<()> {
        let writing = async {
            self.stream.write_all(bytes).await?;
            self.stream.flush().await
        };
        timeout(self.timers.t1, writing).await?
    }

    async fn notify(&mut self, notice: Notice<Station>) {
        self.terms.tell(self.master, notice).await;
    }
}

impl Transfer {
    async fn next(&mut self) -> Option<Outgoing<Unit>> {
        match self {
            Transfer::Started(queue) if queue.is_closed() => None,
            Transfer::Started(queue) => queue.recv().await,
            _ => std::future::pending().await,
        }
    }
}

fn take_frame(inbound: &mut Vec<u8>) -> Result<Option<Inbound>> {
    let end = match inbound[..] {
        [] | [START_BYTE] => return Ok(None),
        [START_BYTE, length @ ..=MAX_LENGTH, ..] => 2 + usize::from(length),
        _ => return Err(Error::other("it doesn't speak IEC 60870-5-104")),
    };
    let Some(bytes) = inbound.get(..end) else { return Ok(None) };
    let frame = match *bytes {
        [_, _, s0, s1, r0, r1, ref unit @ ..] if (s0 | r0) & 1 == 0 => {
            let [sent, received] = [[s0, s1], [r0, r1]].map(|bytes| u16::from_le_bytes(bytes) >> 1);
            Unit::new(unit).map(|unit| Inbound::Information { sent, received, unit })
        }
        [_, _, _, _, _, _] => Apdu::from_bytes(bytes).ok().map(|apdu| Inbound::Control(apdu.frame)),
        _ => None,
    };
    inbound.drain(..end);
    frame.map(Some).ok_or_else(|| Error::other("it sent a bad frame"))
}
