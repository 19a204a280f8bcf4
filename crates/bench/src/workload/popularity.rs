//! Which process a request goes to.

use rand::distr::Distribution;
use rand::distr::weighted::WeightedIndex;
use veract_protocol::SECOND;

use super::Random;

const ZIPF_EXPONENT: f64 = 0.9;
/// Successive multiples of this fraction stay far apart modulo 1.
const GOLDEN_RATIO_FRACTION: f64 = 0.618_033_988_749_895;

/// A capped Zipf distribution over ranks, optionally with a hot process at rank 0.
pub struct Popularity(WeightedIndex<f64>);

impl Popularity {
    /// Rank 0 gets `hot_share` of the samples, unless that is 0. No other rank gets more than
    /// `max_share`; if there are too few ranks for that, they get equal shares.
    pub fn new(rank_count: usize, hot_share: f64, max_share: f64) -> Self {
        let mut shares = Vec::from_iter((hot_share > 0.0).then_some(hot_share));
        shares.extend(compute_shares(
            rank_count - shares.len(),
            (1.0 - hot_share).max(0.0),
            max_share,
        ));
        Self(WeightedIndex::new(shares).expect("shares are finite and have a positive sum"))
    }

    pub fn sample_rank(&self, random: &mut Random) -> usize {
        self.0.sample(random)
    }
}

/// Divides `total_share` by Zipf's law. What a capped rank loses goes to the later ranks.
fn compute_shares(
    rank_count: usize,
    total_share: f64,
    max_share: f64,
) -> impl Iterator<Item = f64> {
    let max_share = max_share.max(total_share / rank_count as f64);
    let weights = (1..=rank_count).map(|rank| (rank as f64).powf(-ZIPF_EXPONENT));
    let (mut remaining_share, mut remaining_weight) = (total_share, weights.clone().sum::<f64>());
    weights.map(move |weight| {
        let share = (remaining_share * weight / remaining_weight).clamp(0.0, max_share);
        remaining_share -= share;
        remaining_weight -= weight;
        share
    })
}

/// Maps ranks to process indexes, and rotates that mapping for `--hot-set-interval`.
#[derive(Clone, Copy)]
pub struct Rotation {
    pub process_count: usize,
    pub interval_s: Option<u32>,
}

impl Rotation {
    pub fn get_index(self, rank: usize, offset_us: u64) -> usize {
        let step =
            self.interval_s.map_or(0, |interval_s| offset_us / SECOND / u64::from(interval_s));
        let shift = step as f64 * GOLDEN_RATIO_FRACTION * self.process_count as f64;
        (rank + shift as usize) % self.process_count
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shares_are_capped_and_keep_their_total_and_tail_slope() {
        let shares: Vec<_> = compute_shares(1_000, 0.8, 0.01).collect();
        assert_eq!(shares[..3], [0.01; 3]);
        assert!(shares.is_sorted_by(|left, right| left >= right));
        assert!((shares.iter().sum::<f64>() - 0.8).abs() < 1e-9);
        assert!((shares[99] / shares[999] - 10_f64.powf(ZIPF_EXPONENT)).abs() < 1e-6);
    }

    #[test]
    fn infeasible_cap_gives_equal_shares() {
        assert!(compute_shares(4, 1.0, 0.1).all(|share| (share - 0.25).abs() < 1e-9));
    }
}
