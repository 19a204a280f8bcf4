//! The outcome of many seeds, which may have run on different machines.

use std::{
    collections::{BTreeMap, BTreeSet},
    error::Error,
    fmt,
    path::PathBuf,
};

use serde::{Deserialize, Serialize};
use veract_sim::{Report, list_unreached_counters};

/// This many seeds fail unless they reach every counter of the roles.
const FULL_COVERAGE_SEED_COUNT: usize = 3_000;

#[derive(Default, Deserialize, Serialize)]
pub struct Summary {
    seeds: BTreeSet<u64>,
    failed_seeds: BTreeSet<u64>,
    /// The total of each counter, and the number of seeds that reached it.
    counters: BTreeMap<String, (u64, u64)>,
}

impl Summary {
    /// Adds a seed, which has failed if it has no `report`.
    pub fn add_seed(&mut self, seed: u64, report: Option<Report>) {
        self.seeds.insert(seed);
        self.failed_seeds.extend(report.is_none().then_some(seed));
        for (name, count) in report.into_iter().flat_map(|report| report.counters) {
            self.add_counter(name.to_owned(), (count, u64::from(count > 0)));
        }
    }

    pub fn merge_files(paths: &[PathBuf]) -> Result<Self, Box<dyn Error>> {
        let mut summary = Self::default();
        for path in paths {
            let mut merge_file = || summary.merge(serde_json::from_slice(&std::fs::read(path)?)?);
            merge_file().map_err(|error| format!("cannot merge {}: {error}", path.display()))?;
        }
        Ok(summary)
    }

    pub fn is_success(&self) -> bool {
        self.failed_seeds.is_empty()
            && (self.seeds.len() < FULL_COVERAGE_SEED_COUNT || self.list_unreached().is_empty())
    }

    fn merge(&mut self, other: Self) -> Result<(), Box<dyn Error>> {
        if let Some(seed) = self.seeds.intersection(&other.seeds).next() {
            return Err(format!("seed {seed} is also in an earlier summary").into());
        }
        self.seeds.extend(other.seeds);
        self.failed_seeds.extend(other.failed_seeds);
        other.counters.into_iter().for_each(|(name, counts)| self.add_counter(name, counts));
        Ok(())
    }

    fn add_counter(&mut self, name: String, (total, seed_count): (u64, u64)) {
        let counts = self.counters.entry(name).or_default();
        *counts = (counts.0 + total, counts.1 + seed_count);
    }

    fn list_unreached(&self) -> Vec<&'static str> {
        list_unreached_counters(
            &self.counters.iter().map(|(name, counts)| (name.as_str(), counts.0)).collect(),
        )
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "\n{:<45} {:>14} {:>8}", "counter", "total", "seeds")?;
        for (name, (total, seed_count)) in &self.counters {
            writeln!(formatter, "{name:<45} {total:>14} {seed_count:>8}")?;
        }
        writeln!(formatter, "\nunreached counters: {:?}", self.list_unreached())?;
        let (count, failed_seeds) = (self.seeds.len(), Vec::from_iter(&self.failed_seeds));
        write!(
            formatter,
            "\n{} of {count} seeds passed; failed: {failed_seeds:?}",
            count - failed_seeds.len()
        )
    }
}

#[cfg(test)]
mod tests {
    use veract_sim::Counters;

    use super::*;

    fn summarize_seeds(seeds: std::ops::Range<u64>, names: &[&'static str]) -> Summary {
        let mut summary = Summary::default();
        for seed in seeds {
            let counters = names.iter().map(|name| (*name, 1)).collect();
            summary.add_seed(seed, Some(Report { fingerprint: 0, counters }));
        }
        summary
    }

    #[test]
    fn merged_ranges_must_be_disjoint_and_reach_every_counter_together() {
        let names = list_unreached_counters(&Counters::new());
        let mut summary = summarize_seeds(0..1_500, &names[1..]);
        assert!(summary.is_success());
        summary.merge(summarize_seeds(1_500..3_000, &[])).unwrap();
        assert!(!summary.is_success());
        assert!(summary.merge(summarize_seeds(2_999..3_001, &names)).is_err());
        summary.merge(summarize_seeds(3_000..3_001, &names[..1])).unwrap();
        assert!(summary.is_success());
        summary.add_seed(3_001, None);
        assert!(!summary.is_success());
    }
}
