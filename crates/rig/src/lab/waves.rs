//! Controllers that are powered on together get their pages together, however long it takes to start them all.
//! If some ran while others were still being started, the views would be flooded over and over.

use larkspur_mesh::Time;
use larkspur_node::port::Progress;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// How long controllers that were quick to start wait for the rest.
const LONGEST_START_SPREAD: Duration = Duration::from_secs(30);
const LONGEST_RESTART_SPREAD: Duration = Duration::from_secs(1);
const WAVE_CONTROLLERS_PER_CORE: usize = 100;
const WAVE_GAP: Duration = Duration::from_secs(3);

pub struct Waves {
    wave_of: Vec<usize>,
    /// Their processes have been started and have yet to claim their pages.
    awaited: BTreeSet<usize>,
    /// By wave and switch.
    claims: BTreeMap<(usize, usize), Progress>,
    first_wave: Option<Time>,
    grant_by: Time,
}

impl Waves {
    pub fn new(controllers: usize) -> Waves {
        Waves {
            wave_of: vec![0; controllers],
            awaited: BTreeSet::new(),
            claims: BTreeMap::new(),
            first_wave: None,
            grant_by: Time(0),
        }
    }

    /// Takes each host's switches and cores. One region follows another if the hosts are too small for all at once.
    /// A machine that can't keep up makes neighbours seem silent, and their probes then keep it from ever catching up.
    pub fn start(&mut self, hosts: &[(&[usize], usize)], now: Time) {
        let needed = hosts
            .iter()
            .map(|&(switches, cores)| switches.len().div_ceil(cores.max(1) * WAVE_CONTROLLERS_PER_CORE));
        let waves = needed.max().unwrap_or(1);
        for (switches, _) in hosts {
            for (place, &switch) in switches.iter().enumerate() {
                self.wave_of[switch] = place * waves / switches.len();
            }
        }
        (self.grant_by, self.first_wave) = (now + LONGEST_START_SPREAD, None);
    }

    pub fn restart(&mut self, now: Time) {
        self.grant_by = now + LONGEST_RESTART_SPREAD;
    }

    pub fn wait_for(&mut self, switch: usize) {
        self.awaited.insert(switch);
    }

    pub fn stop_waiting_for(&mut self, switch: usize) {
        self.awaited.remove(&switch);
    }

    /// Whether the claim has to wait for its wave.
    pub fn hold(&mut self, switch: usize, progress: Progress) -> bool {
        let is_awaited = self.awaited.remove(&switch);
        if is_awaited {
            self.claims.insert((self.wave_of[switch], switch), progress);
        }
        is_awaited
    }

    pub fn drop_claim(&mut self, switch: usize) {
        self.claims.remove(&(self.wave_of[switch], switch));
    }

    /// Takes a claim whose time has come.
    pub fn next_due(&mut self, now: Time) -> Option<(usize, Progress)> {
        if !self.awaited.is_empty() && now < self.grant_by {
            return None;
        }
        let waited = now - *self.first_wave.get_or_insert(now);
        let first = self.claims.first_entry()?;
        let (wave, switch) = *first.key();
        (waited >= WAVE_GAP * wave as u32).then(|| (switch, first.remove()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// One host with one core, on which all but the last controller have claimed their pages.
    fn all_but_one_of(controllers: usize) -> Waves {
        let (mut waves, switches) = (Waves::new(controllers), Vec::from_iter(0..controllers));
        waves.start(&[(&switches, 1)], Time(0));
        switches.iter().for_each(|&switch| waves.wait_for(switch));
        assert!((0..controllers - 1).all(|switch| waves.hold(switch, Progress::default())));
        waves
    }

    fn due(waves: &mut Waves, seconds: u64) -> Vec<usize> {
        let now = Time(0) + Duration::from_secs(seconds);
        std::iter::from_fn(|| waves.next_due(now)).map(|(switch, _)| switch).collect()
    }

    #[test]
    fn a_small_host_starts_in_waves_once_all_have_claimed() {
        let mut waves = all_but_one_of(150);
        assert_eq!(due(&mut waves, 9), [0; 0]);
        assert!(waves.hold(149, Progress::default()));
        assert_eq!(due(&mut waves, 10), Vec::from_iter(0..75));
        assert_eq!(due(&mut waves, 12), [0; 0]);
        assert_eq!(due(&mut waves, 13), Vec::from_iter(75..150));
        assert!(!waves.hold(149, Progress::default()));
    }

    #[test]
    fn one_that_never_claims_holds_up_the_rest_until_it_is_given_up() {
        let mut waves = all_but_one_of(3);
        assert_eq!((due(&mut waves, 29), due(&mut waves, 30)), (vec![], vec![0, 1]));
        let mut waves = all_but_one_of(3);
        waves.stop_waiting_for(2);
        assert_eq!(due(&mut waves, 0), [0, 1]);
    }
}
