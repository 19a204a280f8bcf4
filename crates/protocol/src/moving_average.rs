//! The exponential moving average.

use std::ops::{Add, Div, Mul};

/// Returns the average that follows `previous`, which counts `previous_weight` times as much as `sample`.
/// The values are integers or durations, and the result is rounded down.
pub fn compute_moving_average<T, W>(previous: T, sample: T, previous_weight: W) -> T
where
    T: Add<Output = T> + Mul<W, Output = T> + Div<W, Output = T>,
    W: Copy + Add<Output = W> + From<u8>,
{
    (previous * previous_weight + sample) / (previous_weight + W::from(1))
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn average_moves_by_the_share_of_the_sample() {
        assert_eq!(compute_moving_average(80_u64, 7, 7), 70);
        let [previous, sample, expected] = [8, 0, 6].map(Duration::from_secs);
        assert_eq!(compute_moving_average(previous, sample, 3), expected);
    }
}
