//! The simulated plant behind real switchgear ports, on a thread of the test.

use larkspur_grid::{Grid, Key};
use larkspur_lab::{News, Plant, Strike};
use larkspur_mesh::{Command, Reading};
use larkspur_node::clock::monotonic;
use larkspur_node::port::{DiskFault, Gear, doorbell};
use larkspur_scenario::Ev;
use std::net::UdpSocket;
use std::path::PathBuf;
use std::sync::mpsc::{Receiver, Sender, TryRecvError, channel};
use std::thread;
use std::time::Duration;

pub enum Mishap {
    Strike(Strike),
    Disk(usize, DiskFault),
    /// A latch changes though no controller asked, as when a driver's store is replaced.
    Latch(usize, Command),
    /// A new unit is put in, whose counts of voltage changes are this much higher.
    ShiftCounts(usize, [u32; 2]),
    /// This switch's driver leaves its page as it is, until another or none is named.
    FreezeDriver(Option<usize>),
    /// This relay's reclosing is turned on at its panel, and its driver can't block it again.
    LoseBlock(usize),
}

pub struct Switchgear {
    mishaps: Sender<(Mishap, Sender<()>)>,
    pub records: Receiver<Ev>,
}

impl Switchgear {
    /// `pages` are in the order of the grid's switches.
    pub fn start(grid: Grid, pages: Vec<PathBuf>) -> Self {
        let ((mishaps, inbox), (recorder, records), (made, pages_exist)) = (channel(), channel(), channel());
        thread::spawn(move || drive(&grid, &pages, &inbox, &recorder, &made));
        pages_exist.recv().unwrap();
        Self { mishaps, records }
    }

    pub fn suffer(&self, mishap: Mishap) {
        let (done, has_happened) = channel();
        self.mishaps.send((mishap, done)).unwrap();
        has_happened.recv().unwrap();
    }
}

fn drive(
    grid: &Grid,
    pages: &[PathBuf],
    inbox: &Receiver<(Mishap, Sender<()>)>,
    recorder: &Sender<Ev>,
    made: &Sender<()>,
) {
    let bell = UdpSocket::bind("127.0.0.1:0").unwrap();
    bell.set_read_timeout(Some(Duration::from_millis(2))).unwrap();
    let mut plant = Plant::new(grid, 1);
    let key = |switch: usize| Key::of(&grid.switches()[switch].id);
    let gear = |(switch, page): (usize, &PathBuf)| {
        Gear::create(page, key(switch), bell.local_addr().unwrap(), plant.reading(switch))
    };
    let mut gears: Vec<Gear> = pages.iter().enumerate().map(gear).map(Result::unwrap).collect();
    made.send(()).unwrap();
    let (mut frozen, mut unblocked) = (None, None);
    loop {
        let (_, mut news) = (bell.recv(&mut [0; 8]), News::default());
        match inbox.try_recv() {
            Ok((mishap, done)) => {
                match mishap {
                    Mishap::Strike(strike) => plant.strike(monotonic(), strike, &mut news),
                    Mishap::Latch(switch, command) => {
                        plant.command(monotonic(), switch, command, &mut news);
                        news.readings.push(switch);
                    }
                    Mishap::Disk(switch, fault) => gears[switch].set_disk_fault(fault),
                    Mishap::ShiftCounts(switch, by) => plant.shift_counts(monotonic(), switch, by, &mut news),
                    Mishap::LoseBlock(switch) => {
                        unblocked = Some(switch);
                        news.readings.push(switch);
                    }
                    Mishap::FreezeDriver(switch) => {
                        news.readings.extend(std::mem::replace(&mut frozen, switch))
                    }
                }
                done.send(()).unwrap();
            }
            Err(TryRecvError::Empty) => {}
            Err(TryRecvError::Disconnected) => return,
        }
        plant.advance(monotonic(), &mut news);
        for (switch, gear) in gears.iter_mut().enumerate().filter(|&(switch, _)| frozen != Some(switch)) {
            let before = gear.progress();
            while let Some(command) = gear.take(larkspur_node::clock::boottime()) {
                plant.command(monotonic(), switch, command, &mut news);
            }
            news.readings.extend((gear.progress() != before).then_some(switch));
        }
        news.records.into_iter().for_each(|record| drop(recorder.send(record)));
        news.readings.retain(|&switch| frozen != Some(switch));
        for &switch in &news.readings {
            let reading = plant.reading(switch);
            let reclose_unblocked = reading.reclose_unblocked || unblocked == Some(switch);
            gears[switch].publish(Reading { reclose_unblocked, ..reading });
        }
        for switch in news.readings {
            gears[switch].controller().map(|address| bell.send_to(&doorbell(key(switch)), address));
        }
    }
}
