//! Framing inside the TLS stream: a little-endian `u32` length, then that many bytes.

use std::collections::VecDeque;
use std::io::Cursor;

use bytes::buf::Chain;
use bytes::{Buf, BufMut, Bytes};
use veract_protocol::limits::MAX_FRAME_BYTES;

use crate::budget::Reservation;
use crate::error::TransportError;

const HEADER_BYTES: usize = 4;
/// The most memory that a length prefix reserves before the frame's bytes arrive.
const MAX_PREALLOCATED_BYTES: usize = 64 << 10;
/// Queue entries that stay allocated after a burst.
const RETAINED_QUEUE_CAPACITY: usize = 64;

/// Frames that wait to be written.
pub(crate) struct FrameQueue {
    frames: VecDeque<Chain<Cursor<[u8; HEADER_BYTES]>, Bytes>>,
    /// Unwritten bytes in `frames`, headers included. Exceeds `limit` by at most one frame.
    byte_count: usize,
    limit: usize,
    reservation: Reservation,
}

impl FrameQueue {
    pub fn new(limit: usize, reservation: Reservation) -> Self {
        Self { frames: VecDeque::new(), byte_count: 0, limit, reservation }
    }

    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    pub fn is_empty(&self) -> bool {
        self.frames.is_empty()
    }

    /// Appends `frame`. After an error the caller must close the connection.
    pub fn push(&mut self, frame: Bytes) -> Result<(), TransportError> {
        let length = frame.len();
        if length > MAX_FRAME_BYTES {
            return Err(TransportError::FrameTooLarge { length, limit: MAX_FRAME_BYTES });
        }
        if self.byte_count >= self.limit {
            return Err(TransportError::QueueOverflow { limit: self.limit });
        }
        self.frames.push_back(Cursor::new((length as u32).to_le_bytes()).chain(frame));
        self.byte_count += HEADER_BYTES + length;
        self.reservation.resize(self.byte_count)
    }

    /// Like [`Self::push`], ahead of all other frames. No byte may have been taken yet.
    pub fn push_first(&mut self, frame: Bytes) -> Result<(), TransportError> {
        self.push(frame).map(|()| self.frames.rotate_right(1))
    }

    /// Removes and returns up to `max_bytes` of the byte stream, which may end inside a frame.
    pub fn take_bytes(&mut self, max_bytes: usize) -> Vec<u8> {
        let length = self.byte_count.min(max_bytes);
        let mut bytes = Vec::with_capacity(length);
        while bytes.len() < length {
            let frame = self.frames.front_mut().expect("byte_count counts queued frames");
            let missing_bytes = length - bytes.len();
            bytes.put(Buf::take(&mut *frame, missing_bytes));
            if !frame.has_remaining() {
                self.frames.pop_front();
            }
        }
        self.byte_count -= length;
        self.release_memory();
        bytes
    }

    pub fn clear(&mut self) {
        self.frames.clear();
        self.byte_count = 0;
        self.release_memory();
    }

    fn release_memory(&mut self) {
        self.reservation.shrink_to(self.byte_count);
        if self.frames.is_empty() {
            self.frames.shrink_to(RETAINED_QUEUE_CAPACITY);
        }
    }
}

/// Splits a byte stream into frames. Each frame has its own allocation, so one that a role retains
/// pins no receive buffer, and an idle connection holds no memory.
pub(crate) struct FrameDecoder {
    pub limit: usize,
    /// Replaces `limit` for the first frame.
    pub hello_limit: Option<usize>,
    pub reservation: Reservation,
    header: [u8; HEADER_BYTES],
    header_length: usize,
    body: Vec<u8>,
    /// The size of the large frames that were completed since [`Self::release_frames`].
    completed_bytes: usize,
}

impl FrameDecoder {
    pub fn new(limit: usize) -> Self {
        let (header, reservation) = Default::default();
        Self {
            limit,
            hello_limit: None,
            reservation,
            header,
            header_length: 0,
            body: Vec::new(),
            completed_bytes: 0,
        }
    }

    /// Returns how much of the next frame's body has arrived.
    pub fn count_partial_bytes(&self) -> usize {
        self.body.len()
    }

    pub fn has_partial_frame(&self) -> bool {
        self.header_length > 0
    }

    /// Ends the charge for the completed frames, which the caller has dropped or passed on.
    pub fn release_frames(&mut self) {
        self.completed_bytes = 0;
        self.reservation.shrink_to(self.body.capacity());
    }

    /// Consumes all of `input`, and appends the frames that it completes to `frames`.
    pub fn decode(
        &mut self,
        mut input: &[u8],
        frames: &mut VecDeque<Bytes>,
    ) -> Result<(), TransportError> {
        while let Some(length) = self.read_header(&mut input) {
            let limit = self.hello_limit.unwrap_or(self.limit);
            if length > limit {
                return Err(TransportError::FrameTooLarge { length, limit });
            }
            let (bytes, rest) = input.split_at(input.len().min(length - self.body.len()));
            input = rest;
            self.append_body(bytes, length);
            if self.body.len() < length {
                break;
            }
            // Small frames stay free, so that a full budget does not affect their senders.
            if length > MAX_PREALLOCATED_BYTES {
                self.completed_bytes += length;
            }
            frames.push_back(std::mem::take(&mut self.body).into());
            (self.header_length, self.hello_limit) = (0, None);
        }
        self.reservation.resize(self.body.capacity() + self.completed_bytes)
    }

    /// Returns the current frame's length once its header is complete.
    fn read_header(&mut self, input: &mut &[u8]) -> Option<usize> {
        let count = input.len().min(HEADER_BYTES - self.header_length);
        input.copy_to_slice(&mut self.header[self.header_length..][..count]);
        self.header_length += count;
        (self.header_length == HEADER_BYTES).then(|| u32::from_le_bytes(self.header) as usize)
    }

    fn append_body(&mut self, bytes: &[u8], frame_length: usize) {
        let body_length = self.body.len() + bytes.len();
        if body_length > self.body.capacity() {
            let capacity = (body_length * 4).max(MAX_PREALLOCATED_BYTES).min(frame_length);
            self.body.reserve_exact(capacity - self.body.len());
        }
        self.body.extend_from_slice(bytes);
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::budget::BufferBudget;

    #[test]
    fn frames_survive_any_segmentation() {
        for seed in 0..200 {
            let mut random = StdRng::seed_from_u64(seed);
            let mut queue = FrameQueue::new(usize::MAX, Reservation::default());
            let mut expected = VecDeque::new();
            for _ in 0..20 {
                let frame: Bytes =
                    (0..random.random_range(0..40)).map(|_| random.random()).collect();
                queue.push(frame.clone()).unwrap();
                expected.push_back(frame);
            }
            let (mut decoder, mut actual) = (FrameDecoder::new(40), VecDeque::new());
            while !queue.is_empty() {
                decoder.decode(&queue.take_bytes(random.random_range(1..60)), &mut actual).unwrap();
            }
            assert_eq!(actual, expected, "seed {seed}");
            assert!(!decoder.has_partial_frame());
        }
    }

    #[test]
    fn oversized_length_is_refused_before_its_body_arrives() {
        let result = FrameDecoder::new(100).decode(&101u32.to_le_bytes(), &mut VecDeque::new());
        assert!(matches!(result, Err(TransportError::FrameTooLarge { length: 101, limit: 100 })));
    }

    #[test]
    fn complete_frame_stays_charged_while_it_waits_for_its_handler() {
        let (budget, mut decoder) = (BufferBudget::new(8 << 20), FrameDecoder::new(1 << 20));
        decoder.reservation = budget.create_reservation();
        let (input, mut frames) =
            ([&(1u32 << 20).to_le_bytes()[..], &vec![0; 1 << 20]].concat(), VecDeque::new());
        decoder.decode(&input, &mut frames).unwrap();
        assert_eq!((frames.len(), budget.get_used_bytes()), (1, 960 << 10));
        decoder.release_frames();
        assert_eq!(budget.get_used_bytes(), 0);
    }

    #[test]
    fn exhausted_budget_refuses_large_buffers_only() {
        let budget = BufferBudget::new(1 << 20);
        let mut queues = [(); 3].map(|()| FrameQueue::new(usize::MAX, budget.create_reservation()));
        queues[0].push(vec![0; 1 << 20].into()).unwrap();
        let result = queues[1].push(vec![0; 1 << 20].into());
        assert!(matches!(result, Err(TransportError::BudgetExhausted { .. })));
        queues[2].push(vec![0; 1 << 10].into()).unwrap();
        drop(queues);
        assert_eq!(budget.get_used_bytes(), 0);
    }
}
