//! When the follower could not confirm a lane's height. No committee can deliver during a lane's outage.

use std::collections::BTreeMap;

use veract_protocol::{LaneId, SECOND, Timestamp};

/// An outage is forgotten this long after its end.
const OUTAGE_RETENTION: u64 = 600 * SECOND;

/// For each lane, the starts and ends of its outages, in order. The last one may not have ended.
#[derive(Default)]
pub(super) struct Outages(BTreeMap<LaneId, Vec<(Timestamp, Option<Timestamp>)>>);

impl Outages {
    /// Records whether a poll at `now` has confirmed the height of `lane`.
    pub fn record_poll(&mut self, lane: LaneId, now: Timestamp, is_confirmed: bool) {
        let outages = self.0.entry(lane).or_default();
        match (outages.last_mut(), is_confirmed) {
            (Some((_, end @ None)), true) => *end = Some(now),
            (Some((_, None)), false) | (_, true) => {}
            (_, false) => outages.push((now, None)),
        }
        outages.retain(|(_, end)| end.is_none_or(|end| end + OUTAGE_RETENTION > now));
    }

    /// Returns the microseconds of outage that `lane` has had between `start_time` and `now`.
    pub fn measure_outage(&self, lane: LaneId, (start_time, now): (Timestamp, Timestamp)) -> u64 {
        let outages = self.0.get(&lane).into_iter().flatten();
        outages.map(|(start, end)| end.unwrap_or(now).saturating_sub(start_time.max(*start))).sum()
    }
}
