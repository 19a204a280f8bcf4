//! The amounts of all bids of one auction, in slot order.

use veract_example_messages::guest::with_encoded;

const PAGE_BYTES: usize = 16 * 1024;

/// An append-only list of encoded amounts. Only the last page is ever written or reallocated, so
/// an append dirties few memory chunks however long the history is.
#[derive(Default)]
pub struct History {
    full_pages: Vec<Vec<u8>>,
    last_page: Vec<u8>,
}

impl History {
    pub fn append_amount(&mut self, amount: u64) {
        with_encoded(&amount, |bytes| {
            if self.last_page.len() + bytes.len() > PAGE_BYTES {
                let full_page =
                    std::mem::replace(&mut self.last_page, Vec::with_capacity(PAGE_BYTES));
                self.full_pages.push(full_page);
            }
            self.last_page.extend_from_slice(bytes);
        });
    }

    /// Returns the page at `index`, which is empty past the end.
    pub fn get_page(&self, index: usize) -> &[u8] {
        self.full_pages.iter().chain([&self.last_page]).nth(index).map_or(&[], Vec::as_slice)
    }
}
