//! A row of controllers that exchange their revocations in virtual time.

use super::{Gossip, Revoked};
use larkspur_files::folder::{Folder, Keyring};
use larkspur_files::revocation::{Authority, Revocation, serial_of_secret};
use larkspur_grid::{Grid, Key};
use larkspur_mesh::{Incarnation, MAX_DATAGRAM, Secret, Time};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::time::Duration;

const SIGNING_KEY: Secret = Secret([7; 32]);

struct Pole {
    folder: Folder,
    revoked: Revoked,
    gossip: Gossip,
}

impl Pole {
    fn start(folder: Folder, life: u64) -> Pole {
        let revoked = Revoked::read("/nonexistent".as_ref(), &folder.links);
        Pole { gossip: Gossip::new(folder.slice.edge().key, Incarnation(life)), revoked, folder }
    }

    fn step(&mut self, now: Time) {
        if self.revoked.take_news() {
            self.gossip.begin(now, &self.folder, &self.revoked);
        }
        self.gossip.poll(now, &self.revoked);
    }
}

/// BN, N1, T and BS, with each one's place as its port.
fn row() -> Vec<Pole> {
    let grid = Grid::from_json(include_str!("../../../../../examples/two-feeders.grid.json")).unwrap();
    let (keyring, address) =
        (Keyring::random(), |id: &str| ([127, 0, 0, 1], grid.switch_index(id).unwrap() as u16));
    let pole = |slice: larkspur_grid::Slice| {
        let listen = address(&slice.edge().id).into();
        let mut folder = Folder::new(slice.into(), listen, &keyring, |it| address(&it.id).into());
        folder.links.authority = Some(Authority::of(&SIGNING_KEY));
        Pole::start(folder, 1)
    };
    grid.slices().into_iter().map(pole).collect()
}

/// Returns each datagram that was sent, with the place of its receiver.
fn run(poles: &mut [Pole], seconds: std::ops::Range<u64>, loss: f64) -> Vec<(usize, Vec<u8>)> {
    let (mut rng, mut all) = (ChaCha8Rng::seed_from_u64(1), Vec::new());
    for tick in seconds.start * 20..seconds.end * 20 {
        let now = Time(0) + Duration::from_millis(50 * tick);
        poles.iter_mut().for_each(|pole| pole.step(now));
        for (to, datagram) in
            Vec::from_iter(poles.iter_mut().flat_map(|it| std::mem::take(&mut it.gossip.outbox)))
        {
            assert!(datagram.len() <= MAX_DATAGRAM);
            let is_its = |pole: &&mut Pole| pole.folder.links.listen == to;
            let Some(pole) = poles.iter_mut().find(is_its) else { continue };
            if !rng.random_bool(loss) && !pole.gossip.is_shut_out(&datagram) {
                assert!(pole.gossip.hear(now, &datagram, &mut pole.revoked));
            }
            all.push((to.port().into(), datagram));
        }
    }
    all
}

#[test]
fn long_lists_from_both_ends_are_merged_over_lossy_links_and_then_nothing_more_is_sent() {
    let mut poles = row();
    for serial in 0..200 {
        let revocation = Revocation::signed(u64::MAX - serial, &SIGNING_KEY);
        poles[if serial % 3 == 0 { 0 } else { 3 }].revoked.take_from_administrator(revocation);
    }
    run(&mut poles, 0..120, 0.1);
    assert!(
        poles.iter().all(|pole| pole.revoked.serials().len() == 200 && pole.gossip.objection().is_none())
    );
    assert_eq!(run(&mut poles, 120..180, 0.0), []);
}

#[test]
fn a_stolen_controller_revokes_nobody() {
    let mut poles = row();
    poles[1].revoked.add(Revocation::signed(5, &Secret([8; 32])), true);
    run(&mut poles, 0..10, 0.0);
    assert!([0, 2, 3].into_iter().all(|place| poles[place].revoked.serials().is_empty()));
}

#[test]
fn an_answer_from_before_a_start_tells_it_nothing() {
    let mut poles = row();
    let recording = run(&mut poles, 0..2, 0.0);
    let mut restarted = Pole::start(poles[1].folder.clone(), 2);
    let now = Time(0) + Duration::from_secs(3);
    restarted.step(now);
    for (_, datagram) in recording.iter().filter(|(to, _)| *to == 1) {
        assert!(restarted.gossip.hear(now, datagram, &mut restarted.revoked));
    }
    assert!(restarted.gossip.objection().is_some());
    poles[1] = restarted;
    run(&mut poles, 3..5, 0.0);
    assert!(poles[1].gossip.objection().is_none());
}

#[test]
fn a_revoked_secret_shuts_its_link_at_a_controller_that_only_heard_of_it() {
    let mut poles = row();
    let secret = poles[2].folder.links.to("N1").unwrap().secret;
    poles[3].revoked.take_from_administrator(Revocation::signed(serial_of_secret(secret), &SIGNING_KEY));
    run(&mut poles, 0..2, 0.0);
    let from = |id| [&[6][..], &Key::of(id).0, &Key::of("T").0, &[0; 20]].concat();
    assert!(poles[2].gossip.is_shut_out(&from("N1")) && !poles[2].gossip.is_shut_out(&from("BS")));
}

#[test]
fn a_folder_of_0_7_0_takes_no_key_once_a_neighbour_has_revocations_that_it_cannot_prove() {
    for has_revocation in [false, true] {
        let mut poles = row();
        let mut old = poles[1].folder.clone();
        (old.links.authority, old.links.stamp) = (None, Some(1));
        poles[1] = Pole::start(old, 2);
        if has_revocation {
            poles[2].revoked.take_from_administrator(Revocation::signed(5, &SIGNING_KEY));
        }
        run(&mut poles, 0..2, 0.0);
        assert_eq!(poles[1].gossip.objection().is_some(), has_revocation);
        poles[1].gossip.hear_administrator();
        assert_eq!(poles[1].gossip.objection(), None);
    }
}

fn restart(pole: &mut Pole) {
    pole.gossip = Gossip::new(pole.folder.slice.edge().key, Incarnation(2));
    pole.revoked.follow(&pole.folder.links);
}

#[test]
fn neighbours_that_were_down_together_take_no_key_until_they_hear_one_that_knows() {
    let mut poles = row();
    run(&mut poles, 0..2, 0.0);
    poles[2].revoked.take_from_administrator(Revocation::signed(5, &SIGNING_KEY));
    poles[..2].iter_mut().for_each(restart);
    run(&mut poles[..2], 2..60, 0.0);
    assert!(poles[..2].iter().all(|pole| pole.gossip.objection().is_some()));
    run(&mut poles, 60..62, 0.0);
    assert!(
        poles.iter().all(|pole| pole.revoked.serials().contains(&5) && pole.gossip.objection().is_none())
    );
}

#[test]
fn a_fleet_that_starts_together_takes_keys_once_one_feeder_is_whole_and_then_falls_quiet() {
    for loss in [0.0, 0.3] {
        let mut poles = row();
        run(&mut poles[..3], 0..30, loss);
        assert!(poles[..3].iter().all(|pole| pole.gossip.objection().is_some()));
        run(&mut poles, 30..if loss > 0.0 { 90 } else { 32 }, loss);
        assert!(poles.iter().all(|pole| pole.gossip.objection().is_none()));
        run(&mut poles, 90..100, 0.0);
        assert_eq!(run(&mut poles, 100..160, 0.0), []);
    }
}

#[test]
fn a_revocation_under_another_signing_key_stops_keys_wherever_it_was_missed() {
    for has_kept_running in [false, true] {
        let mut poles = row();
        run(&mut poles, 0..2, 0.0);
        let revocation = Revocation::signed(5, &Secret([8; 32]));
        [0, 2, 3].into_iter().for_each(|place| poles[place].revoked.take_from_administrator(revocation));
        if !has_kept_running {
            restart(&mut poles[1]);
        }
        run(&mut poles, 2..4, 0.0);
        let objects = |poles: &[Pole]| Vec::from_iter(poles.iter().map(|it| it.gossip.objection().is_some()));
        assert_eq!(objects(&poles), [false, true, false, false]);
        poles[1].revoked.take_from_administrator(revocation);
        run(&mut poles, 4..6, 0.0);
        assert_eq!(objects(&poles), [false; 4]);
    }
}
