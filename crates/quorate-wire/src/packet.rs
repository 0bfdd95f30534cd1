//! A packet between executors: a header with the sender's incarnations, then frames.
//!
//! | first byte | frame |
//! | --- | --- |
//! | `0x40` to `0x4f` | a request, as `request.rs` describes |
//! | `0x7b` | a batch of requests: its tie breaker, a count byte, and the requests as if they began a packet |
//! | `0x7d` | dictionary entries: the window's start and the first index (varints), a count byte, the addresses |
//! | `0x7e` | the first entry of the receiver's dictionary that the sender lacks (varint) |
//! | `0x80` and the excluded set | a compact vote in round 0 without a claim: its prefix and its check |
//! | any other | a [`Frame`] in its general encoding |

use quorate_rules::{Incarnations, MAX_MEMBER_COUNT};
use quorate_types::{ExecutorIndex, ExecutorSet, Request};

use crate::dictionary::{Address, Dictionary, EntryIndex, Replica, Replication};
use crate::request::{IndexedRequest, LAST_REQUEST_TAG, REQUEST_TAG, RequestContext, decode_request};
use crate::{
    BatchMessage, ClusterVersion, DecodeError, Delivery, Frame, HeaderCodec, Message, Priority, TieBreaker,
    check_range, decode_frame, decode_value, encode_value, take_bytes,
};

const REQUESTS_TAG: u8 = 0x7b;
const DEFINITIONS_TAG: u8 = 0x7d;
const ACKNOWLEDGEMENT_TAG: u8 = 0x7e;
const VOTE_TAG: u8 = 0x80;

/// With a header, a frame of this length fits a fragmented packet. A longer batch is sent in parts.
const MAX_BATCH_FRAME_BYTES: usize = 7_900;
/// The receivers whose acknowledgements of the dictionary are this close share one encoding of a batch of requests.
const MAX_SHARED_ENTRY_LAG: EntryIndex = 512;

const PRIORITIES: [Priority; 3] = [Priority::Heartbeat, Priority::Live, Priority::Repair];

/// A packet that is being filled.
#[derive(Default)]
struct OpenPacket {
    bytes: Vec<u8>,
    context: RequestContext,
    /// The latest expiry of its frames.
    expires_us: u64,
}

/// The state of the links to and from one peer.
#[derive(Default)]
struct Link {
    /// By priority.
    packets: [OpenPacket; PRIORITIES.len()],
    replication: Replication,
    replica: Replica,
}

/// Packs one executor's outgoing frames into packets, and unpacks incoming packets.
///
/// Packets may be lost, delayed, duplicated or reordered, and none depends on another that may still be in flight.
/// A packet has frames of one priority. Each finished one is passed to a `send` argument with its receiver.
pub struct PacketCodec {
    own_index: ExecutorIndex,
    max_packet_bytes: usize,
    headers: HeaderCodec,
    dictionary: Dictionary,
    links: Vec<Link>,
    frame_bytes: Vec<u8>,
}

impl PacketCodec {
    /// A packet exceeds `max_packet_bytes` only if a single frame requires it.
    pub fn new(own_index: ExecutorIndex, executor_count: usize, max_packet_bytes: usize) -> Self {
        Self {
            own_index,
            max_packet_bytes,
            headers: HeaderCodec::new(&Incarnations::default()),
            dictionary: Dictionary::default(),
            links: std::iter::repeat_with(Link::default).take(executor_count).collect(),
            frame_bytes: Vec::new(),
        }
    }

    /// Puts `incarnations` on every later frame. Only one process may send requests under one own incarnation.
    ///
    /// # Panics
    /// If a frame has been pushed since the last [`Self::close_packets`].
    pub fn set_incarnations(&mut self, incarnations: &Incarnations) {
        let has_changed = |index: ExecutorIndex| self.headers.get_incarnations().0[index] != incarnations.0[index];
        if has_changed(self.own_index) {
            self.dictionary = Dictionary::new(incarnations.0[self.own_index].nonce);
        }
        for (peer, link) in self.links.iter_mut().enumerate() {
            let is_open = link.packets.iter().any(|packet| !packet.bytes.is_empty());
            assert!(!is_open, "incarnations changed while a packet was open: peer={peer}");
            if has_changed(self.own_index) || has_changed(peer) {
                link.replication = Replication::default();
            }
        }
        self.headers.set_incarnations(incarnations);
    }

    /// Writes later packets in the format of `version`. No packet may be open.
    pub fn set_version(&mut self, version: ClusterVersion) {
        self.headers.version = version;
    }

    pub fn push_frame(
        &mut self,
        receivers: ExecutorSet,
        frame: &Frame,
        delivery: Delivery,
        mut send: impl FnMut(ExecutorIndex, &[u8], Delivery),
    ) {
        let Frame::Message(Message::Batch(batch)) = frame else {
            return self.push_single_frame(receivers, frame, delivery, &mut send);
        };
        let is_sent = match batch {
            BatchMessage::Requests { is_ingress, tie_breaker, members } => {
                self.try_push_requests(receivers, (members, *is_ingress, *tie_breaker), delivery, &mut send)
            }
            _ => {
                self.frame_bytes.clear();
                frame.encode(&mut self.frame_bytes);
                let fits = self.frame_bytes.len() <= MAX_BATCH_FRAME_BYTES;
                receivers
                    .iter()
                    .filter(|_| fits)
                    .for_each(|receiver| self.append_frame_bytes(receiver, delivery, &mut send));
                fits
            }
        };
        for position in (0..batch.count_members()).filter(|_| !is_sent) {
            self.push_single_frame(receivers, &Frame::Message(batch.expand_message(position)), delivery, &mut send);
        }
    }

    /// Returns false, and sends nothing, if the body of a request is malformed.
    fn try_push_requests(
        &mut self,
        mut receivers: ExecutorSet,
        (requests, is_ingress, tie_breaker): (&[Request], bool, TieBreaker),
        delivery: Delivery,
        send: &mut impl FnMut(ExecutorIndex, &[u8], Delivery),
    ) -> bool {
        let indexed = requests.iter().map(|request| IndexedRequest::new(request, is_ingress, &mut self.dictionary));
        let Some(requests) = indexed.collect::<Option<Vec<_>>>() else { return false };
        let get_index = |links: &[Link], receiver: ExecutorIndex| links[receiver].replication.acknowledged_index;
        while let Some(base_index) = receivers.iter().map(|receiver| get_index(&self.links, receiver)).min() {
            let sharing =
                receivers.filter(|receiver| get_index(&self.links, receiver) <= base_index + MAX_SHARED_ENTRY_LAG);
            receivers = receivers - sharing;
            let mut unsent = &requests[..];
            while !unsent.is_empty() {
                unsent = &unsent[encode_requests(unsent, tie_breaker, base_index, &mut self.frame_bytes)..];
                sharing.iter().for_each(|receiver| self.append_frame_bytes(receiver, delivery, send));
            }
        }
        true
    }

    fn push_single_frame(
        &mut self,
        receivers: ExecutorSet,
        frame: &Frame,
        delivery: Delivery,
        mut send: &mut impl FnMut(ExecutorIndex, &[u8], Delivery),
    ) {
        if let Frame::Message(Message::Request { request, is_ingress }) = frame
            && let Some(request) = IndexedRequest::new(request, *is_ingress, &mut self.dictionary)
        {
            for receiver in receivers.iter() {
                let link = &mut self.links[receiver];
                let base_index = link.replication.acknowledged_index;
                link.append_frame(&self.headers, receiver, delivery, self.max_packet_bytes, &mut send, |packet| {
                    request.encode(base_index, &mut packet.context, &mut packet.bytes);
                });
            }
            return;
        }
        self.frame_bytes.clear();
        match frame {
            Frame::Message(Message::CompactVote { prefix, check, round: 0, excluded, claim: None, .. }) => {
                encode_value(&(VOTE_TAG | excluded.0, prefix, check), &mut self.frame_bytes);
            }
            _ => frame.encode(&mut self.frame_bytes),
        }
        for receiver in receivers.iter() {
            self.append_frame_bytes(receiver, delivery, &mut send);
        }
        if matches!(frame, Frame::Heartbeat(_)) {
            self.dictionary.refill_insertion_budget();
            receivers.iter().for_each(|receiver| self.push_dictionary_frames(receiver, &mut send));
        }
    }

    fn append_frame_bytes(
        &mut self,
        receiver: ExecutorIndex,
        delivery: Delivery,
        send: &mut impl FnMut(ExecutorIndex, &[u8], Delivery),
    ) {
        self.links[receiver].append_frame(&self.headers, receiver, delivery, self.max_packet_bytes, send, |packet| {
            packet.bytes.extend_from_slice(&self.frame_bytes);
        });
    }

    fn push_dictionary_frames(
        &mut self,
        receiver: ExecutorIndex,
        send: &mut impl FnMut(ExecutorIndex, &[u8], Delivery),
    ) {
        let link = &mut self.links[receiver];
        let is_current = self.headers.get_incarnations().is_current(receiver, link.replica.incarnation);
        let missing_index = if is_current { link.replica.get_missing_index() } else { 0 };
        self.frame_bytes.clear();
        encode_value(&(ACKNOWLEDGEMENT_TAG, missing_index), &mut self.frame_bytes);
        let window = self.dictionary.get_window();
        if let Some(indexes) = link.replication.take_definitions(window.clone()) {
            let count = (indexes.end - indexes.start) as u8;
            encode_value(&(DEFINITIONS_TAG, window.start, indexes.start, count), &mut self.frame_bytes);
            indexes.for_each(|index| self.frame_bytes.extend_from_slice(self.dictionary.get_address(index)));
        }
        self.append_frame_bytes(receiver, Delivery::HEARTBEAT, send);
    }

    /// Finishes the packets to `receivers`.
    pub fn close_packets(&mut self, receivers: ExecutorSet, mut send: impl FnMut(ExecutorIndex, &[u8], Delivery)) {
        for receiver in receivers.iter() {
            for priority in PRIORITIES {
                self.links[receiver].packets[priority as usize].close(receiver, priority, &mut send);
            }
        }
    }

    /// Appends the frames of `packet` to `frames`, and returns the incarnations that `sender` knows.
    ///
    /// Appends nothing on an error, or with `None`, which stands for a header that this process cannot expand.
    pub fn decode_packet(
        &mut self,
        sender: ExecutorIndex,
        mut packet: &[u8],
        frames: &mut Vec<Frame>,
    ) -> Result<Option<Incarnations>, DecodeError> {
        let Some(incarnations) = self.headers.decode_header(sender, &mut packet)? else { return Ok(None) };
        let first_index = frames.len();
        self.decode_frames(sender, &incarnations, packet, frames).inspect_err(|_| frames.truncate(first_index))?;
        Ok(Some(incarnations))
    }

    fn decode_frames(
        &mut self,
        sender: ExecutorIndex,
        incarnations: &Incarnations,
        mut packet: &[u8],
        frames: &mut Vec<Frame>,
    ) -> Result<(), DecodeError> {
        let (input, executor_count, known) = (&mut packet, self.links.len(), self.headers.get_incarnations());
        let Link { replica, replication, .. } = &mut self.links[sender];
        let sender_incarnation = incarnations.0[sender];
        if sender_incarnation > replica.incarnation {
            *replica = Replica::new(sender_incarnation);
        }
        let mut replica = Some(replica).filter(|replica| replica.incarnation == sender_incarnation);
        let mut context = RequestContext::default();
        while let [tag, rest @ ..] = *input {
            let mut frame_input = std::mem::replace(input, rest);
            match *tag {
                VOTE_TAG.. => {
                    let ((prefix, check), excluded) = (decode_value(input)?, ExecutorSet(tag & !VOTE_TAG));
                    frames.push(Frame::Message(Message::CompactVote {
                        prefix,
                        check,
                        round: 0,
                        follows_skips: false,
                        excluded,
                        claim: None,
                    }));
                }
                REQUEST_TAG..=LAST_REQUEST_TAG => {
                    let request = decode_request(*tag, input, &mut context, replica.as_deref())?;
                    let to_frame = |(request, is_ingress)| Frame::Message(Message::Request { request, is_ingress });
                    frames.extend(request.map(to_frame));
                }
                REQUESTS_TAG => {
                    frames.extend(decode_requests(input, replica.as_deref())?.map(Message::Batch).map(Frame::Message))
                }
                DEFINITIONS_TAG => {
                    let (window_start, first_index, count): (EntryIndex, EntryIndex, u8) = decode_value(input)?;
                    let addresses = take_bytes(input, usize::from(count) * size_of::<Address>())?.as_chunks().0;
                    if let Some(replica) = &mut replica {
                        replica.insert_entries(window_start, first_index, addresses);
                    }
                }
                ACKNOWLEDGEMENT_TAG => {
                    let index: EntryIndex = decode_value(input)?;
                    let is_for_own_dictionary = known.is_current(self.own_index, incarnations.0[self.own_index]);
                    if is_for_own_dictionary && sender_incarnation >= known.0[sender] {
                        replication.handle_acknowledgement(index.min(self.dictionary.get_window().end));
                    }
                }
                _ => {
                    frames.push(decode_frame(&mut frame_input, executor_count)?);
                    *input = frame_input;
                }
            }
        }
        Ok(())
    }
}

/// Replaces `output` with a frame of the first of `requests`, and returns how many it has.
fn encode_requests(
    requests: &[IndexedRequest],
    tie_breaker: TieBreaker,
    base_index: EntryIndex,
    output: &mut Vec<u8>,
) -> usize {
    output.clear();
    encode_value(&(REQUESTS_TAG, tie_breaker, 0_u8), output);
    let (count_offset, mut context) = (output.len() - 1, RequestContext::default());
    for request in requests {
        let previous_length = output.len();
        request.encode(base_index, &mut context, output);
        if output.len() > MAX_BATCH_FRAME_BYTES && output[count_offset] > 0 {
            output.truncate(previous_length);
            break;
        }
        output[count_offset] += 1;
    }
    output[count_offset].into()
}

/// Decodes the batch that follows [`REQUESTS_TAG`], without the requests that refer to an entry that `replica` lacks.
fn decode_requests(input: &mut &[u8], replica: Option<&Replica>) -> Result<Option<BatchMessage>, DecodeError> {
    let (tie_breaker, count): (TieBreaker, u8) = decode_value(input)?;
    check_range("member_count", count.into(), MAX_MEMBER_COUNT)?;
    let (mut members, mut context, mut is_ingress) =
        (Vec::with_capacity(count.into()), RequestContext::default(), true);
    for _ in 0..count {
        let tag = decode_value(input)?;
        if !(REQUEST_TAG..=LAST_REQUEST_TAG).contains(&tag) {
            return Err(DecodeError::OutOfRange { field: "request_tag", value: tag.into() });
        }
        if let Some((request, has_flag)) = decode_request(tag, input, &mut context, replica)? {
            is_ingress &= has_flag;
            members.push(request);
        }
    }
    Ok((!members.is_empty()).then_some(BatchMessage::Requests { is_ingress, tie_breaker, members }))
}

impl Link {
    /// Lets `encode` append a frame to the open packet or, if the frame does not fit there, to a new one.
    fn append_frame(
        &mut self,
        headers: &HeaderCodec,
        receiver: ExecutorIndex,
        delivery: Delivery,
        max_packet_bytes: usize,
        send: &mut impl FnMut(ExecutorIndex, &[u8], Delivery),
        encode: impl Fn(&mut OpenPacket),
    ) {
        let packet = &mut self.packets[delivery.priority as usize];
        let previous_length = packet.bytes.len();
        if previous_length > 0 {
            encode(packet);
            if packet.bytes.len() <= max_packet_bytes {
                packet.expires_us = packet.expires_us.max(delivery.expires_us);
                return;
            }
            packet.bytes.truncate(previous_length);
            packet.close(receiver, delivery.priority, send);
        }
        headers.encode_header(receiver, &mut packet.bytes);
        (packet.context, packet.expires_us) = (RequestContext::default(), delivery.expires_us);
        encode(packet);
    }
}

impl OpenPacket {
    fn close(
        &mut self,
        receiver: ExecutorIndex,
        priority: Priority,
        send: &mut impl FnMut(ExecutorIndex, &[u8], Delivery),
    ) {
        if !self.bytes.is_empty() {
            send(receiver, &self.bytes, Delivery { priority, expires_us: self.expires_us });
            self.bytes.clear();
        }
    }
}
