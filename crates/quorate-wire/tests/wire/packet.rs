//! The packet codec and its address dictionary.

use proptest::prelude::*;
use quorate_rules::Incarnations;
use quorate_types::{ExecutorSet, IntentKey, Priority, Request, RequestFlags};
use quorate_wire::{BatchMessage, Delivery, Frame, Heartbeat, Message, PacketCodec, TieBreaker};

use crate::golden_vectors::{encode_frame, list_frames};
use crate::strategies::create_config;

const MAX_PACKET_BYTES: usize = 1349;
const SENDER: usize = 0;
const RECEIVER: usize = 1;
/// The size of a packet with one request of one address is below this only if the address is a reference.
const MIN_LITERAL_PACKET_BYTES: usize = 60;

/// Two codecs, and the incarnations that both know.
struct Pair {
    codecs: [PacketCodec; 2],
    incarnations: Incarnations,
}

impl Pair {
    fn new() -> Self {
        let codecs = [SENDER, RECEIVER].map(|index| PacketCodec::new(index, 5, MAX_PACKET_BYTES));
        let mut pair = Self { codecs, incarnations: Incarnations::default() };
        pair.restart_executor(SENDER);
        pair.exchange_heartbeats();
        pair
    }

    fn restart_executor(&mut self, index: usize) {
        self.codecs[index] = PacketCodec::new(index, 5, MAX_PACKET_BYTES);
        self.incarnations.0[index].counter += 1;
        self.codecs.iter_mut().for_each(|codec| codec.set_incarnations(&self.incarnations));
    }

    fn encode_frames(&mut self, source: usize, frames: &[Frame]) -> Vec<Vec<u8>> {
        let (mut packets, receivers) = (Vec::new(), ExecutorSet::from_index(1 - source));
        for frame in frames {
            self.codecs[source]
                .push_frame(receivers, frame, Delivery::HEARTBEAT, |_, packet, _| packets.push(packet.to_vec()));
        }
        self.codecs[source].close_packets(receivers, |_, packet, _| packets.push(packet.to_vec()));
        packets
    }

    fn decode_packets(&mut self, source: usize, packets: &[Vec<u8>]) -> Vec<Frame> {
        let mut frames = Vec::new();
        for packet in packets {
            self.codecs[1 - source].decode_packet(source, packet, &mut frames).unwrap();
        }
        frames
    }

    fn exchange_heartbeats(&mut self) -> Vec<Vec<u8>> {
        let transfer_heartbeat = |source| {
            let packets = self.encode_frames(source, &[create_heartbeat()]);
            self.decode_packets(source, &packets);
            packets
        };
        [SENDER, RECEIVER].map(transfer_heartbeat).concat()
    }

    /// Asserts that `frames` arrive unchanged, and returns their packets.
    fn transfer_frames(&mut self, frames: &[Frame]) -> Vec<Vec<u8>> {
        let packets = self.encode_frames(SENDER, frames);
        assert_eq!(self.decode_packets(SENDER, &packets), frames);
        packets
    }

    fn define_addresses(&mut self, address_numbers: &[u32]) {
        self.transfer_frames(&[create_request(address_numbers), create_request(address_numbers)]);
        self.exchange_heartbeats();
    }

    fn is_sent_by_reference(&mut self, address_number: u32) -> bool {
        self.transfer_frames(&[create_request(&[address_number])])[0].len() < MIN_LITERAL_PACKET_BYTES
    }
}

fn create_heartbeat() -> Frame {
    Frame::Heartbeat(Heartbeat::default().into())
}

fn create_request(address_numbers: &[u32]) -> Frame {
    let addresses = address_numbers.iter().flat_map(|number| number.to_le_bytes().repeat(8));
    let body = [address_numbers.len() as u8].into_iter().chain(addresses).chain(*b"rest").collect();
    let flags = RequestFlags::default();
    // The ids of consecutive requests share prefixes of several lengths, and every third key cannot be derived.
    let number = address_numbers.iter().fold(0_u32, |sum, number| sum.wrapping_add(*number));
    let intent_id = format!("id/{number}");
    let request = Request {
        key: if number % 3 == 0 { IntentKey([7; 16]) } else { IntentKey::from_intent_id(&intent_id) },
        pinned_slot: 300,
        deadline_ms: 1_800_000_000_300,
        flags,
        token: None,
        body,
        metadata: quorate_types::RequestMetadata::new(&intent_id, None, None),
    };
    Frame::Message(Message::Request { request, is_ingress: true })
}

fn create_request_batch(frames: &[Frame]) -> Frame {
    let to_request = |frame: &Frame| match frame {
        Frame::Message(Message::Request { request, .. }) => request.clone(),
        _ => panic!("frame={frame:?}, expected a request"),
    };
    let (tie_breaker, members) = (TieBreaker::from_key(IntentKey([9; 16])), frames.iter().map(to_request).collect());
    Frame::Message(Message::Batch(BatchMessage::Requests { is_ingress: true, tie_breaker, members }))
}

fn expand_frames(frames: Vec<Frame>) -> Vec<Frame> {
    let expand_frame = |frame| match frame {
        Frame::Message(Message::Batch(batch)) => {
            Vec::from_iter((0..batch.count_members()).map(|position| Frame::Message(batch.expand_message(position))))
        }
        frame => vec![frame],
    };
    frames.into_iter().flat_map(expand_frame).collect()
}

#[test]
fn batch_of_requests_arrives_whole_or_in_parts_that_fit_a_fragmented_packet() {
    for (address_count, expected_packet_count) in [(2, 1), (10, 2), (110, 16)] {
        let mut pair = Pair::new();
        pair.define_addresses(&[0]);
        let list_addresses = |index: u32| Vec::from_iter((0..address_count).map(|offset| offset * (1_000 + index)));
        let requests = Vec::from_iter((0..32).map(|index| create_request(&list_addresses(index))));
        let packets = pair.encode_frames(SENDER, &[create_request_batch(&requests)]);
        assert_eq!(packets.len(), expected_packet_count, "address_count={address_count}");
        assert!(packets.iter().all(|packet| packet.len() <= 8_192));
        assert_eq!(expand_frames(pair.decode_packets(SENDER, &packets)), requests);
    }
}

#[test]
fn batch_is_split_by_the_shards_of_its_receiver_and_expands_to_the_same_messages() {
    let requests = Vec::from_iter((0..32).map(|number| create_request(&[number])));
    let Frame::Message(Message::Batch(mut batch)) = create_request_batch(&requests) else { unreachable!() };
    let mut parts = Vec::new();
    while let Some(rest) = batch.split_by_shard(3) {
        parts.push(std::mem::replace(&mut batch, rest));
    }
    parts.push(batch);
    let mut shard_indexes = Vec::from_iter(parts.iter().map(|part| part.get_prefix(0).to_shard_index(3)));
    for (part, shard_index) in parts.into_iter().zip(&shard_indexes) {
        let is_in_shard = |frame: &&Frame| matches!(frame, Frame::Message(each) if each.get_prefix().to_shard_index(3) == *shard_index);
        let expected = Vec::from_iter(requests.iter().filter(is_in_shard).cloned());
        assert_eq!(expand_frames(vec![Frame::Message(Message::Batch(part))]), expected);
    }
    shard_indexes.sort_unstable();
    assert_eq!(shard_indexes, [0, 1, 2]);
}

#[test]
fn batch_without_members_or_with_too_many_is_malformed() {
    for member_count in [0, 33] {
        let members = vec![IntentKey([1; 16]).to_prefix(); member_count];
        let bytes = encode_frame(&Frame::Message(Message::Batch(BatchMessage::SendNotices { members })));
        let error = quorate_wire::decode_frame(&mut &bytes[..], 5).unwrap_err();
        assert_eq!(error.to_string(), format!("member_count={member_count} is out of range"));
    }
}

/// Returns packets with literal addresses, definitions, an acknowledgement, references and a compact vote.
pub fn record_dictionary_exchange() -> Vec<Vec<u8>> {
    let mut pair = Pair::new();
    let literals = pair.transfer_frames(&[create_request(&[1]), create_request(&[1])]);
    let heartbeats = pair.exchange_heartbeats();
    [literals, heartbeats, pair.transfer_frames(&[create_request(&[2, 1]), list_frames().remove(1)])].concat()
}

#[test]
fn address_is_a_reference_only_after_its_acknowledgement() {
    let mut pair = Pair::new();
    assert!((0..3).all(|_| !pair.is_sent_by_reference(1)));
    pair.encode_frames(SENDER, &[create_heartbeat()]);
    pair.exchange_heartbeats();
    assert!(!pair.is_sent_by_reference(1), "the definition was lost");
    (0..60).for_each(|_| drop(pair.exchange_heartbeats()));
    assert!(pair.is_sent_by_reference(1));
}

#[test]
fn address_that_does_not_recur_is_not_copied() {
    let mut pair = Pair::new();
    let idle_packets = pair.exchange_heartbeats();
    pair.transfer_frames(&[create_request(&[1, 2, 3])]);
    assert_eq!(pair.exchange_heartbeats(), idle_packets);
}

#[test]
fn restarted_receiver_gets_literals_until_it_has_the_dictionary_again() {
    let mut pair = Pair::new();
    pair.define_addresses(&[1]);
    pair.restart_executor(RECEIVER);
    assert!(!pair.is_sent_by_reference(1));
    (0..2).for_each(|_| drop(pair.exchange_heartbeats()));
    assert!(pair.is_sent_by_reference(1));
}

#[test]
fn reference_of_an_earlier_incarnation_loses_only_its_request() {
    let mut pair = Pair::new();
    pair.define_addresses(&[1]);
    let late_packets = pair.encode_frames(SENDER, &[create_request(&[1]), create_request(&[9])]);
    pair.restart_executor(SENDER);
    pair.exchange_heartbeats();
    pair.define_addresses(&[2]);
    assert!(pair.is_sent_by_reference(2));
    assert_eq!(pair.decode_packets(SENDER, &late_packets), [create_request(&[9])]);
}

#[test]
fn frequent_address_stays_a_reference_while_all_entries_are_replaced() {
    let mut pair = Pair::new();
    pair.transfer_frames(&[create_request(&[0, 1]), create_request(&[0, 1])]);
    let late_definitions = pair.exchange_heartbeats().remove(0);
    let late_packets = pair.encode_frames(SENDER, &[create_request(&[1])]);
    for step in 1..=3_000 {
        pair.define_addresses(&Vec::from_iter(12 * step..12 * (step + 1)));
        pair.decode_packets(SENDER, std::slice::from_ref(&late_definitions));
        assert!(pair.is_sent_by_reference(0), "step={step}");
        pair.transfer_frames(&[create_request(&[12 * step.saturating_sub(1_100) + 2])]);
    }
    assert_eq!(pair.decode_packets(SENDER, &late_packets), []);
    assert!(!pair.is_sent_by_reference(1));
}

#[derive(Clone, Debug)]
enum Step {
    Request(Vec<u32>),
    Heartbeat(usize),
    /// Delivers one of the newest packets, which may have been delivered before.
    Delivery {
        age: usize,
    },
    Restart(usize),
}

fn generate_step() -> impl Strategy<Value = Step> {
    prop_oneof![
        20 => prop::collection::vec(0..12_u32, 0..4).prop_map(Step::Request),
        20 => (0..2_usize).prop_map(Step::Heartbeat),
        50 => prop_oneof![4 => 0..3_usize, 1 => 0..100_usize].prop_map(|age| Step::Delivery { age }),
        1 => (0..2_usize).prop_map(Step::Restart),
    ]
}

fn generate_frame() -> impl Strategy<Value = Frame> {
    let body = (0..4_u8, prop::collection::vec(0..2_u8, 0..200))
        .prop_map(|(address_count, rest)| [vec![address_count], rest].concat());
    let fields = (any::<([u8; 16], u64, [bool; 3])>(), prop_oneof![0..2_u64, any::<u64>()], body);
    let request =
        fields.prop_map(|((key, deadline_ms, [is_ingress, is_slot_bound, is_dry_run]), pinned_slot, body)| {
            let flags = RequestFlags {
                is_slot_bound,
                is_dry_run,
                priority: Priority::ALL[usize::from(key[1]) % Priority::COUNT],
            };
            let request = Request {
                key: IntentKey(key),
                pinned_slot,
                deadline_ms,
                flags,
                token: std::num::NonZeroU32::new(u32::from(key[0] % 3) << 30).map(quorate_types::TokenId),
                body: body.into(),
                metadata: Default::default(),
            };
            Frame::Message(Message::Request { request, is_ingress })
        });
    prop_oneof![request, prop::sample::select(list_frames())]
}

proptest! {
    #![proptest_config(create_config(300))]

    #[test]
    fn frames_round_trip_within_the_packet_size(frames in prop::collection::vec(generate_frame(), 0..60)) {
        let packets = Pair::new().transfer_frames(&frames);
        prop_assert!(packets.iter().all(|packet| packet.len() <= MAX_PACKET_BYTES));
    }

    /// Without a restart since it was sent, a request is also never dropped.
    #[test]
    fn request_is_never_changed_by_loss_reordering_duplication_or_restarts(
        steps in prop::collection::vec(generate_step(), 400),
    ) {
        let (mut pair, mut history) = (Pair::new(), Vec::new());
        for step in steps {
            let (source, frame) = match step {
                Step::Request(address_numbers) => (SENDER, create_request(&address_numbers)),
                Step::Heartbeat(source) => (source, create_heartbeat()),
                Step::Restart(index) => {
                    pair.restart_executor(index);
                    continue;
                }
                Step::Delivery { age } => {
                    let Some((source, incarnations, frame, packets)) = history.iter().rev().nth(age) else { continue };
                    let frames = pair.decode_packets(*source, Vec::as_slice(packets));
                    let may_be_dropped = *incarnations != pair.incarnations;
                    prop_assert!(frames == std::slice::from_ref(frame) || frames.is_empty() && may_be_dropped);
                    continue;
                }
            };
            let packets = pair.encode_frames(source, std::slice::from_ref(&frame));
            history.push((source, pair.incarnations, frame, packets));
        }
    }

    #[test]
    fn damaged_packet_is_rejected_or_yields_valid_frames(
        changes in prop::collection::vec(any::<(prop::sample::Index, u8)>(), 1..4),
    ) {
        let mut pair = Pair::new();
        for mut packet in record_dictionary_exchange() {
            changes.iter().for_each(|(index, value)| *index.get_mut(&mut packet) = *value);
            let mut frames = Vec::new();
            let result = pair.codecs[RECEIVER].decode_packet(SENDER, &packet, &mut frames);
            prop_assert!(matches!(result, Ok(Some(_))) || frames.is_empty());
            for frame in frames {
                prop_assert_eq!(quorate_wire::decode_frame(&mut &encode_frame(&frame)[..], 5), Ok(frame));
            }
        }
    }
}
