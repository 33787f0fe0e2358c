//! Seeded randomness.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub(crate) type Dice = ChaCha8Rng;

/// Each purpose has its own stream, so that a storm keeps its faults when its reboots are turned off.
#[derive(Clone, Copy)]
pub(crate) enum Purpose {
    Utility,
    Lines,
    SmallGrid,
    Faults,
    Reboots,
    Dead,
    SlowLinks,
    Switching,
    Temporary,
    Blind,
    Mixed,
    Days,
}

pub(crate) fn dice(seed: u64, purpose: Purpose) -> Dice {
    let mut dice = Dice::seed_from_u64(seed);
    dice.set_stream(purpose as u64);
    dice
}

/// A Pareto draw from 1 to 40: most are small, and a few are a large part of any sum.
pub(crate) fn heavy_tailed(dice: &mut Dice) -> f64 {
    dice.random::<f64>().powf(-1.0 / 1.4).min(40.0)
}

/// Splits `total` in proportion to `weights`, exactly, giving each at least `least`.
pub(crate) fn apportion(total: usize, weights: &[f64], least: usize) -> Vec<usize> {
    let spare = total.saturating_sub(least * weights.len()) as f64;
    let sum: f64 = weights.iter().sum();
    let (mut weight_so_far, mut given) = (0.0, 0);
    let share = |weight: &f64| {
        weight_so_far += weight;
        let due = (spare * weight_so_far / sum).round() as usize;
        least + due - std::mem::replace(&mut given, due)
    };
    weights.iter().map(share).collect()
}
