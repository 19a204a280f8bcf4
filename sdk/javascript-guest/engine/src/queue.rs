//! The queue of a breadth-first traversal, which needs no memory. `quickjs/queue.h` explains how.
//!
//! In every unsafe block, the callee gets live objects.

use rquickjs_sys::{JS_UNDEFINED, JSValue};

use crate::internals::{enqueue_object, find_queued_number, get_next_queued, release_queue};
use crate::value::{Value, get_context};

/// The objects that a traversal has reached, in order, each with a number below 2^31. Only one queue
/// may exist at a time.
pub struct Queue {
    first: JSValue,
    last: JSValue,
    /// The object that [`Self::advance`] returned last.
    current: JSValue,
    /// Whether the collector scans the objects afterwards.
    is_young: bool,
}

impl Queue {
    pub fn for_new_objects() -> Self {
        Self { first: JS_UNDEFINED, last: JS_UNDEFINED, current: JS_UNDEFINED, is_young: true }
    }

    /// Returns a queue that is already past `objects`, whose numbers are their first indexes.
    pub fn from_visited(objects: &[Value]) -> Self {
        let mut queue = Self::for_new_objects();
        queue.is_young = false;
        for (index, object) in (0..).zip(objects) {
            if Self::find_number(object).is_none() {
                queue.push(object, index);
            }
        }
        queue.current = queue.last;
        queue
    }

    pub fn find_number(object: &Value) -> Option<u32> {
        unsafe { find_queued_number(object.as_raw()) }.try_into().ok()
    }

    /// `object` must not be in the queue.
    pub fn push(&mut self, object: &Value, number: u32) {
        unsafe { enqueue_object(self.last, object.as_raw(), number) };
        self.last = object.as_raw();
        if self.first == JS_UNDEFINED {
            self.first = self.last;
        }
    }

    /// Returns the next object, which the queue keeps alive.
    pub fn advance(&mut self) -> Option<JSValue> {
        if self.current == self.last {
            return None;
        }
        let is_at_start = self.current == JS_UNDEFINED;
        self.current =
            if is_at_start { self.first } else { unsafe { get_next_queued(self.current) } };
        Some(self.current)
    }
}

impl Drop for Queue {
    fn drop(&mut self) {
        unsafe { release_queue(get_context(), self.first, self.is_young) }
    }
}
