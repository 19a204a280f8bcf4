//! Reads this node's fragments in a cycle, to find damage before many holders of a file have it.

use veract_protocol::SECOND;
use veract_state_machine::{Instant, TaskKind};

use crate::{
    inventory::{Inventory, find_next_page},
    round::{RETRY_INTERVAL, Round},
    task::TaskResult,
    version::PageId,
};

pub struct Scrub {
    /// Selects the first page, so that the later pages are read also if restarts interrupt every cycle.
    seed: u64,
    page: Option<PageId>,
    /// The next fragment of `page`; `None` after its last.
    row_index: Option<usize>,
    /// `Instant::MAX` while a task runs.
    due_at: Instant,
}

impl Scrub {
    /// `seed` differs on every start.
    pub fn new(seed: u64) -> Self {
        Self { seed, page: None, row_index: None, due_at: 0 }
    }

    pub fn start_task(&mut self, round: &mut Round) {
        if round.now < self.due_at {
            return;
        }
        if self.page.is_none() {
            let index = self.seed.checked_rem(round.catalog.list_pages().count() as u64);
            self.page = index.and_then(|index| round.catalog.list_pages().nth(index as usize));
        } else if self.row_index.is_none() {
            self.page = find_next_page(round.catalog.list_pages(), self.page);
        }
        let Some(page) = self.page else { return };
        let row_index = *self.row_index.get_or_insert(0);
        self.due_at = Instant::MAX;
        round.spawn(TaskKind::Background, move |archive| {
            let rows = archive.fragments.list_fragments(page).unwrap_or_default();
            let row = rows.get(row_index);
            TaskResult::Scrubbed {
                byte_count: row.map_or(0, |row| row.stored_bytes()),
                ends_page: row.is_none(),
                is_damaged: row.is_some_and(|row| !archive.fragments.scrub_fragment(row)),
            }
        });
    }

    /// A check after each page also finds a lost pack, and damage to the directory or the catalog.
    pub fn finish_task(
        &mut self,
        round: &Round,
        inventory: &mut Inventory,
        byte_count: u64,
        (ends_page, is_damaged): (bool, bool),
    ) {
        inventory.mark_changed(self.page.filter(|_| ends_page || is_damaged));
        // A damaged fragment leaves the list, so the next one takes its index.
        self.row_index =
            self.row_index.filter(|_| !ends_page).map(|index| index + usize::from(!is_damaged));
        let pause = byte_count * SECOND / round.archive.options.scrub_bytes;
        self.due_at = round.now + if ends_page { RETRY_INTERVAL } else { pause };
    }
}
