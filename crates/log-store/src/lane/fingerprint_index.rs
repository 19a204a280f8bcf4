//! A sequence of 32-bit fingerprints that finds the positions of one value without a scan.
//!
//! Each item links to the previous one of its bucket. So an append writes one bucket, and removing a
//! prefix writes none.

/// A full tail has about ten entries for each.
const BUCKET_COUNT: usize = 8 << 10;

struct Item {
    fingerprint: u32,
    /// The number of positions back to the previous item of the bucket; 0 if there is none.
    distance: u32,
}

#[derive(Default)]
pub(super) struct FingerprintIndex {
    items: Vec<Item>,
    removed_count: usize,
    /// For each bucket, the number of items up to and including its last, counting removed ones.
    bucket_ends: Vec<usize>,
}

fn get_bucket(fingerprint: u32) -> usize {
    fingerprint as usize % BUCKET_COUNT
}

impl FingerprintIndex {
    pub fn extend(&mut self, fingerprints: impl Iterator<Item = u32>) {
        for fingerprint in fingerprints {
            self.bucket_ends.resize(BUCKET_COUNT, 0);
            let previous = self.find_bucket_end(fingerprint);
            let distance = previous.map_or(0, |index| self.items.len() - index);
            let distance = u32::try_from(distance).expect("a tail has fewer than 2^32 entries");
            self.items.push(Item { fingerprint, distance });
            self.bucket_ends[get_bucket(fingerprint)] = self.removed_count + self.items.len();
        }
    }

    /// Keeps the first `item_count` items.
    pub fn truncate(&mut self, item_count: usize) {
        for index in (item_count..self.items.len()).rev() {
            let end = self.find_previous(index).map_or(0, |index| self.removed_count + index + 1);
            self.bucket_ends[get_bucket(self.items[index].fingerprint)] = end;
        }
        self.items.truncate(item_count);
    }

    /// Removes the first `item_count` items, which lowers the index of the others.
    pub fn remove_prefix(&mut self, item_count: usize) {
        self.items.drain(..item_count);
        self.removed_count += item_count;
    }

    /// Returns the indexes of the items equal to `fingerprint`, in descending order.
    pub fn find_indexes(&self, fingerprint: u32) -> impl Iterator<Item = usize> {
        std::iter::successors(self.find_bucket_end(fingerprint), |index| self.find_previous(*index))
            .filter(move |index| self.items[*index].fingerprint == fingerprint)
    }

    /// Returns the index of the last item in the bucket of `fingerprint`.
    fn find_bucket_end(&self, fingerprint: u32) -> Option<usize> {
        self.bucket_ends.get(get_bucket(fingerprint))?.checked_sub(self.removed_count + 1)
    }

    fn find_previous(&self, index: usize) -> Option<usize> {
        index.checked_sub(self.items[index].distance as usize).filter(|previous| *previous < index)
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;

    #[test]
    fn lookups_equal_a_scan_after_appends_truncations_and_removals() {
        let mut random = StdRng::seed_from_u64(1);
        let (mut index, mut model) = (FingerprintIndex::default(), Vec::new());
        // Three values in each of four buckets.
        let values =
            Vec::from_iter((0..12).map(|value| value % 4 + value / 4 * BUCKET_COUNT as u32));
        for _ in 0..5_000 {
            let item_count = random.random_range(0..=model.len());
            match random.random_range(0..20) {
                0 => {
                    index.truncate(item_count);
                    model.truncate(item_count);
                }
                1 => {
                    index.remove_prefix(item_count);
                    model.drain(..item_count);
                }
                _ => {
                    let value = values[random.random_range(0..values.len())];
                    index.extend([value].into_iter());
                    model.push(value);
                }
            }
            for &value in &values {
                let expected = (0..model.len()).rev().filter(|index| model[*index] == value);
                assert_eq!(Vec::from_iter(index.find_indexes(value)), Vec::from_iter(expected));
            }
        }
    }
}
