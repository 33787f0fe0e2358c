//! The driver's life: one connection after another, each with the page made anew.

use crate::block::Respite;
use crate::cabinet::Cabinet;
use crate::error::{Error, Failure};
use crate::latches::Latches;
use crate::lease::LEASE;
use crate::relay::{Connect, Model};
use crate::saver::Saver;
use crate::session::{Memory, Session};
use crate::setup::Setup;
use crate::site::{Settings, Site};
use crate::store::Store;
use crate::tally::Proof;
use larkspur_files::notice;
use larkspur_port::clock::boottime;
use larkspur_port::{Gear, Progress};
use std::convert::Infallible;
use std::time::Duration;

const RECONNECT_AFTER: Duration = Duration::from_millis(100);

pub struct Driver<C> {
    link: C,
    settings: Settings,
    post: Post,
    memory: Memory,
    saver: Saver,
    /// Why the relay was last lost, until it is back.
    trouble: Option<String>,
}

/// What follows from the folder and the point map.
struct Post {
    site: Site,
    model: Model,
    setup: Setup,
    /// It ends with the first connection.
    respite: Option<Respite>,
}

impl<C: Connect> Driver<C> {
    pub fn new(settings: Settings, mut link: C) -> Result<Self, Error> {
        let site = Site::read(&settings.folder)?;
        let model = link.read_model(&site.switch)?;
        let store = Store::open(&settings.state, &site.switch.id)?;
        let watched_until = Gear::last_lease(&settings.page).map(|lease| lease.before(LEASE));
        let mut memory = Memory {
            latches: store.latches(),
            dossier: store.dossier(),
            bookmark: store.bookmark(),
            watched_until,
            ..Memory::default()
        };
        let post = set_up(&settings, site, model, &mut memory.latches)?;
        Ok(Driver { link, settings, post, memory, saver: Saver::start(store), trouble: None })
    }

    pub fn run(mut self) -> Result<Infallible, Error> {
        loop {
            let Err(failure) = self.connect_and_serve();
            let Memory { latches, dossier, bookmark, .. } = &mut self.memory;
            self.saver.save((latches, dossier), bookmark.as_ref(), Progress::default(), Duration::MAX)?;
            match failure {
                Failure::Fatal(error) => return Err(error),
                Failure::Reprovisioned => {
                    notice!("The switch has been provisioned anew");
                    let site = Site::read(&self.settings.folder)?;
                    let model = self.link.read_model(&site.switch)?;
                    self.post = set_up(&self.settings, site, model, latches)?;
                    // The map may name other controls now.
                    self.memory.block_reads_back = false;
                    continue;
                }
                Failure::Lost(cause) | Failure::Gap(cause) if self.trouble.as_ref() == Some(&cause) => {}
                Failure::Lost(cause) => {
                    notice!("The relay at {} is lost: {}", self.link, self.trouble.insert(cause));
                }
                Failure::Gap(cause) => {
                    notice!(
                        "The log of the relay at {} has a gap: {}",
                        self.link,
                        self.trouble.insert(cause)
                    );
                }
            }
            std::thread::sleep(RECONNECT_AFTER);
        }
    }

    fn connect_and_serve(&mut self) -> Result<Infallible, Failure> {
        let Driver { link, settings, post, memory, saver, trouble } = self;
        let respite = post.respite.take();
        let mut cabinet = Cabinet::new(link.connect()?, settings, &post.site, saver)?;
        let mut session = Session::new(post.setup, std::mem::take(memory), respite);
        let failure = loop {
            let (was_open, was_too_slow) = (cabinet.is_open(), session.is_too_slow());
            let was_judged = session.proof().is_some();
            if let Err(failure) = session.turn(&mut cabinet).and_then(|()| Ok(cabinet.wait(session.wait())?))
            {
                break failure;
            }
            match session.proof().filter(|_| !was_judged) {
                Some(Proof::Old) => {
                    notice!("The relay's `store_count` shows the store to be an old copy, so it is discarded")
                }
                Some(Proof::None) => notice!(
                    "The relay can't prove the store current, so a running neighbour must vouch for it"
                ),
                Some(Proof::Current) | None => {}
            }
            if cabinet.is_open() && !was_open {
                notice!("Connected to the {:?} at {link}", post.model.name);
                if let Some(why) = session.why_log_is_aside() {
                    notice!("The relay is only polled, and is not fit for closing, {why}");
                }
                *trouble = None;
            }
            match (was_too_slow, session.is_too_slow()) {
                (false, true) => {
                    notice!("The relay answers too slowly, and is not fit for closing while that lasts")
                }
                (true, false) => notice!("The relay answers quickly enough again"),
                _ => {}
            }
        };
        cabinet.close();
        *memory = session.end();
        Err(failure)
    }
}

fn set_up(settings: &Settings, site: Site, model: Model, latches: &mut Latches) -> Result<Post, Error> {
    let (given, [a, b]) = (&settings.source_side, &site.ends);
    let terminals = site.terminals(given, latches.terminals)?;
    let source = if terminals.crossed { b } else { a };
    if source != given {
        notice!("The section at the source terminal is now called {source:?}. Correct --source-side");
    }
    if latches.connect(terminals) {
        notice!("The source side has changed. Each tag stays on its section");
    }
    let mut setup = Setup::at(&site, &model, terminals);
    setup.feeds.take_if(|_| settings.power_flows_back);
    setup.read_only = settings.read_only;
    let is_precaution = latches.follow_dead_times(setup.may_reclose());
    let dead_time = site.shortest_dead_time().filter(|_| is_precaution);
    if let Some(why) = model.unread_log {
        notice!("The relay is only polled. {why}");
    }
    if settings.read_only {
        notice!("The driver is read-only: it moves nothing, blocks no reclosing and resets no indicator");
    } else if !setup.may_reclose() && model.can_block_reclosing {
        notice!("The grid gives this switch no reclose_ms, so its relay is kept from reclosing");
    }
    for lack in model.unaccepted() {
        notice!("This switch closes only on an order or an approval, {}", lack.terms());
    }
    Ok(Post { site, model, setup, respite: dead_time.map(|dead_time| Respite::new(boottime(), dead_time)) })
}
