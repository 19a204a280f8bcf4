//! Refuses, before decoding, the packets that only nodes send.
//!
//! Roles refuse them too, but some decode to over thirty times their size, which an anonymous peer
//! must not be able to cause.

use std::sync::LazyLock;

use veract_packets::{Packet, Request};
use veract_protocol::{LaneId, encode};

/// An envelope's two lane ids precede the packet's variant tag.
const TAG_OFFSET: usize = 2 * size_of::<LaneId>();

/// The packet's tag and the request id precede a request's tag.
const REQUEST_TAG_OFFSET: usize = TAG_OFFSET + 1 + size_of::<u64>();

static PUT_OBJECTS_TAG: LazyLock<u8> =
    LazyLock::new(|| encode(&Request::PutObjects(Vec::new()))[0]);
static CLIENT_TAGS: LazyLock<[u8; 4]> = LazyLock::new(|| {
    let packets = [
        Packet::Request { id: 0, request: Box::new(Request::GetStatus) },
        Packet::Submit { messages: Vec::new(), watch: false },
        Packet::Watch(Vec::new()),
        Packet::Unwatch(Vec::new()),
    ];
    packets.map(|packet| encode(&packet)[0])
});

/// That of `Packet::Registry`. The test of an old disk after a replacement depends on it.
const REGISTRY_TAG: u8 = 11;

pub(super) fn is_registry_offer(frame: &[u8]) -> bool {
    frame.get(TAG_OFFSET) == Some(&REGISTRY_TAG)
}

pub(super) fn is_client_frame(frame: &[u8]) -> bool {
    let [request_tag, other_tags @ ..] = &*CLIENT_TAGS;
    match frame.get(TAG_OFFSET) {
        Some(tag) if tag == request_tag => frame.get(REQUEST_TAG_OFFSET) != Some(&PUT_OBJECTS_TAG),
        tag => tag.is_some_and(|tag| other_tags.contains(tag)),
    }
}

#[cfg(test)]
mod tests {
    use veract_packets::Envelope;

    use super::*;

    #[test]
    fn clients_may_read_objects_but_not_write_them() {
        let (source_lane, target_lane) = (LaneId::CONTROL, LaneId::CONTROL);
        for (request, expected) in
            [(Request::GetObjects(Vec::new()), true), (Request::PutObjects(Vec::new()), false)]
        {
            let packet = Packet::Request { id: u64::MAX, request: request.into() };
            assert_eq!(
                is_client_frame(&encode(&Envelope { source_lane, target_lane, packet })),
                expected
            );
        }
    }
}
