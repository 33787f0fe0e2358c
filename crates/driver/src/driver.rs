//! The driver's life: one connection after another, each with the page made anew.

use crate::block::Respite;
use crate::error::{Error, Failure};
use crate::latches::Latches;
use crate::lease::LEASE;
use crate::relay::{Connect, Model};
use crate::saver::Saver;
use crate::session::Session;
use crate::setup::{Settings, Setup, Site, find_terminals};
use crate::store::Store;
use larkspur_grid::InputError;
use larkspur_mesh::Time;
use larkspur_node::notice;
use larkspur_port::clock::boottime;
use larkspur_port::{Gear, Progress};
use std::convert::Infallible;
use std::time::Duration;

const RECONNECT_AFTER: Duration = Duration::from_millis(100);

pub struct Driver<C> {
    link: C,
    settings: Settings,
    setup: Setup,
    latches: Latches,
    saver: Saver,
    /// It ends with the first connection.
    respite: Option<Respite>,
    /// When the relay was last seen to be working, if that is known.
    watched_until: Option<Time>,
    /// Why the relay was last lost, until it is back.
    trouble: Option<String>,
}

impl<C: Connect> Driver<C> {
    pub fn new(settings: Settings, mut link: C) -> Result<Self, Error> {
        let site = Site::read(&settings.folder)?;
        let model = link.read_model(&site.switch)?;
        let store = Store::open(&settings.state, &site.switch.id)?;
        let mut latches = store.latches();
        let (setup, respite) = set_up(&settings, site, model, &mut latches)?;
        let watched_until = Gear::last_lease(&settings.page).map(|lease| lease.before(LEASE));
        Ok(Driver {
            link,
            settings,
            setup,
            latches,
            saver: Saver::start(store),
            respite,
            watched_until,
            trouble: None,
        })
    }

    pub fn run(mut self) -> Result<Infallible, Error> {
        loop {
            let Err(failure) = self.connect_and_serve();
            self.saver.save(&self.latches, Progress::default(), Duration::MAX)?;
            match failure {
                Failure::Fatal(error) => return Err(error),
                Failure::Reprovisioned => {
                    notice!("The switch has been provisioned anew");
                    let site = Site::read(&self.settings.folder)?;
                    let model = self.link.read_model(&site.switch)?;
                    (self.setup, self.respite) = set_up(&self.settings, site, model, &mut self.latches)?;
                    continue;
                }
                Failure::Lost(cause) if self.trouble.as_ref() == Some(&cause) => {}
                Failure::Lost(cause) => {
                    notice!("The relay at {} is lost: {}", self.link, self.trouble.insert(cause));
                }
            }
            std::thread::sleep(RECONNECT_AFTER);
        }
    }

    fn connect_and_serve(&mut self) -> Result<Infallible, Failure> {
        let Driver { settings, setup, latches, saver, .. } = self;
        let respite = self.respite.take();
        let relay = self.link.connect()?;
        let watched_until = self.watched_until.filter(|_| setup.model.counters_outlast_restart);
        let mut session = Session::begin(relay, settings, setup, latches, saver, watched_until, respite)?;
        let Err(failure) = session.take_stock().and_then(|()| {
            notice!("Connected to the {:?} at {}", setup.model.name, self.link);
            self.trouble = None;
            session.serve()
        });
        self.watched_until = session.end(self.watched_until);
        Err(failure)
    }
}

fn set_up(
    settings: &Settings,
    site: Site,
    model: Model,
    latches: &mut Latches,
) -> Result<(Setup, Option<Respite>), Error> {
    let (given, [a, b]) = (&settings.source_side, &site.ends);
    let Some(terminals) = find_terminals(site.places, given, latches.terminals) else {
        let id = &site.switch.id;
        let cause = match site.ends.contains(given) {
            false => format!("{id:?} joins {a:?} and {b:?}, not {given:?}"),
            true => format!(
                "both sections of {id:?} have changed, and {given:?} is now at its other end. Correct \
                 --source-side, or if it is right, swap the switch's `ends` in the grid"
            ),
        };
        return Err(InputError::new("the source side", cause).into());
    };
    let source = if terminals.crossed { b } else { a };
    if source != given {
        notice!("The section at the source terminal is now called {source:?}. Correct --source-side");
    }
    if latches.connect(terminals) {
        notice!("The source side has changed. Each tag stays on its section");
    }
    let setup = Setup { site, model, terminals };
    let is_precaution = latches.follow_dead_times(setup.may_reclose());
    let dead_time = setup.shortest_dead_time().filter(|_| is_precaution);
    if !setup.may_reclose() && setup.model.can_block_reclosing {
        notice!("The grid gives this switch no reclose_ms, so its relay is kept from reclosing");
    }
    Ok((setup, dead_time.map(|dead_time| Respite::new(boottime(), dead_time))))
}
