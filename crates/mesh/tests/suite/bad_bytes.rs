use crate::rig::{Rig, SECRET, grids, toy::*};
use larkspur_mesh::{Action, Boot, Controller, Dropped, Incarnation, MAX_DATAGRAM, Time};
use rand::Rng;

/// A pair, and a datagram from 0 that 1 has not had.
fn intercepted() -> (Rig, Vec<u8>) {
    let mut rig = Rig::settled(&grids::line(3), 1);
    rig.cuts.insert([0, 1]);
    rig.order(0, SPEAK);
    rig.run(1);
    let bytes = rig.sent.iter().rfind(|sent| sent.from == 0).unwrap().bytes.clone();
    (rig, bytes)
}

#[test]
fn a_datagram_with_any_bit_changed_or_any_length_is_dropped() {
    let (mut rig, bytes) = intercepted();
    for bit in 0..8 * bytes.len() {
        let mut changed = bytes.clone();
        changed[bit / 8] ^= 1 << (bit % 8);
        assert!(rig.deliver(1, &changed).is_err());
    }
    for length in (0..MAX_DATAGRAM + 9).filter(|&length| length != bytes.len()) {
        let mut resized = bytes.clone();
        resized.resize(length, 0);
        assert!(rig.deliver(1, &resized).is_err());
    }
    assert_eq!(rig.heard(1, 0), Some(0));
}

#[test]
fn a_datagram_counts_once_and_only_where_it_was_sent() {
    let (mut rig, bytes) = intercepted();
    let fates = [0, 2, 1, 1].map(|pole| rig.deliver(pole, &bytes));
    assert_eq!(fates, [Err(Dropped::Stranger), Err(Dropped::Stranger), Ok(()), Err(Dropped::Replayed)]);
    assert_eq!(rig.heard(1, 0), Some(1));
}

#[test]
fn a_flood_of_replayed_hellos_is_answered_sparingly_and_leaves_the_link_working() {
    let mut rig = Rig::settled(&grids::line(2), 1);
    let hello = rig.sent.iter().find(|sent| sent.from == 0).unwrap().bytes.clone();
    rig.start(0);
    let before = rig.sent.len();
    for _ in 0..1_000 {
        (0..20).for_each(|_| _ = rig.deliver(1, &hello));
        rig.run(1);
    }
    assert!(rig.sent.len() - before < 100);
    assert!(rig.agrees());
}

#[test]
fn hellos_that_are_replayed_at_both_ends_do_not_keep_a_restarted_neighbour_out() {
    let mut rig = Rig::settled(&grids::line(2), 1);
    let first_hello = |to| (to, rig.sent.iter().find(|sent| sent.to == to).unwrap().bytes.clone());
    rig.flood = [0, 1].map(first_hello).into();
    for _life in 0..5 {
        rig.start_all();
        rig.within(5_000, Rig::agrees);
    }
}

/// A neighbour that has the secret is believed, but even it can't make a controller panic or loop.
#[test]
fn well_sealed_nonsense_never_panics() {
    let slices = grids::line(3).slices();
    let mut rng = Rig::new(Vec::new(), 1).rng;
    let mut accepted = 0;
    for round in 0..4_000 {
        let mut pair = [0, 1].map(|pole| {
            let slice = std::sync::Arc::new(slices[pole].clone());
            let (secrets, incarnation) =
                (vec![SECRET; slice.neighbours.len()], Incarnation(2 * round + pole as u64));
            Controller::<Toy<false>>::start(
                slice,
                &secrets,
                Boot { era: 0, incarnation, watermark: 0, logged: None },
                Time(0),
            )
        });
        let mut incarnations = [0; 17];
        incarnations[1..9].copy_from_slice(&(2 * round).to_le_bytes());
        incarnations[9..].copy_from_slice(&(2 * round + 1).to_le_bytes());
        let keys = [SECRET.0, *blake3::keyed_hash(&SECRET.0, &incarnations).as_bytes()];
        for step in 0..60 {
            let (now, mut actions) = (Time(step * step * 1_000), Vec::new());
            pair[step as usize % 2].poll(
                now,
                crate::rig::reading(larkspur_grid::Position::Open),
                &mut actions,
            );
            for action in actions {
                match action {
                    Action::Append(token) => pair[step as usize % 2].handle_synced(token),
                    Action::Send { mut bytes, .. } => {
                        bytes.truncate(bytes.len() - 8);
                        if step > 4 && rng.random_bool(0.3) {
                            let at = rng.random_range(14..bytes.len());
                            let huge = [0xff; 9].into_iter().chain([1]).take(rng.random_range(0..11));
                            bytes.splice(at..=at, huge.chain(rng.random_bool(0.5).then(|| rng.random())));
                        }
                        let seal = blake3::keyed_hash(&keys[usize::from(bytes[13] == 1)], &bytes);
                        bytes.extend(&seal.as_bytes()[..8]);
                        accepted +=
                            u32::from(pair[1 - step as usize % 2].handle_datagram(now, &bytes).is_ok());
                    }
                    _ => {}
                }
            }
        }
    }
    assert!(accepted > 30_000, "{accepted}");
}
