//! Encodes and decodes every packet of the traffic, and attributes the bytes between regions.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use quorate_protocol::wire::{Frame, HeaderCodec, Message, PacketCodec, decode_frame};
use quorate_protocol::{ExecutorIndex, ExecutorSet, Heartbeat, Incarnations, Phase};

use crate::intents::{EPOCH_US, FIRST_SLOT, FLUSH_INTERVAL_US, SLOT_US, Traffic};

const MAX_PACKET_BYTES: usize = 1349;
const PROTOCOL_HEADER_BYTES: usize = 10;
const TRANSPORT_HEADER_BYTES: usize = 23;
const UDP_AND_IP_HEADER_BYTES: usize = 28;
pub const COMPACT_VOTE_BYTES: usize = 13;
const HEARTBEAT_INTERVAL_TICKS: u64 = 10_000 / FLUSH_INTERVAL_US;
const HOLD_TICKS: u64 = 2_000 / FLUSH_INTERVAL_US;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Variant {
    /// Every frame in its general encoding.
    General,
    /// The packet codec without heartbeats, so that its dictionary stays empty.
    NoDictionary,
    /// What executors use.
    Dictionary,
    /// As `Dictionary`; on the links of the most remote executor, a packet without a request waits up to 2 ms.
    HeldRemoteLinks,
}

/// The sending and receiving side of one executor.
enum Codec {
    General { headers: HeaderCodec, packets: Vec<Vec<u8>>, frame_bytes: Vec<u8> },
    Packet(PacketCodec),
}

impl Codec {
    fn push_frame(&mut self, receivers: ExecutorSet, frame: &Frame, mut send: impl FnMut(ExecutorIndex, &[u8])) {
        let (headers, packets, frame_bytes) = match self {
            Self::Packet(codec) => return codec.push_frame(receivers, frame, send),
            Self::General { headers, packets, frame_bytes } => (headers, packets, frame_bytes),
        };
        frame_bytes.clear();
        frame.encode(frame_bytes);
        for receiver in receivers.iter() {
            let packet = &mut packets[receiver];
            if !packet.is_empty() && packet.len() + frame_bytes.len() > MAX_PACKET_BYTES {
                send(receiver, packet);
                packet.clear();
            }
            if packet.is_empty() {
                headers.encode_header(receiver, packet);
            }
            packet.extend_from_slice(frame_bytes);
        }
    }

    fn close_packets(&mut self, receivers: ExecutorSet, mut send: impl FnMut(ExecutorIndex, &[u8])) {
        match self {
            Self::Packet(codec) => codec.close_packets(receivers, send),
            Self::General { packets, .. } => {
                for receiver in receivers.filter(|receiver| !packets[receiver].is_empty()).iter() {
                    send(receiver, &packets[receiver]);
                    packets[receiver].clear();
                }
            }
        }
    }

    fn decode_packet(&mut self, sender: ExecutorIndex, mut packet: &[u8], frames: &mut Vec<Frame>) {
        match self {
            Self::Packet(codec) => drop(codec.decode_packet(sender, packet, frames).expect("a valid packet")),
            Self::General { headers, packets, .. } => {
                headers.decode_header(sender, &mut packet).expect("a valid header");
                while !packet.is_empty() {
                    frames.push(decode_frame(&mut packet, packets.len()).expect("a valid frame"));
                }
            }
        }
    }
}

/// What happens between two flushes.
#[derive(Default)]
struct Tick {
    frames: Vec<(ExecutorIndex, ExecutorSet, Frame)>,
    arrivals: Vec<(ExecutorIndex, ExecutorIndex, Vec<u8>)>,
}

fn create_heartbeat(time_us: u64) -> Frame {
    let (slot, uptime_us) = (FIRST_SLOT + time_us / SLOT_US, 3_600_000_000 + time_us);
    let mut heartbeat =
        Heartbeat { phase: Phase::Active, newest_slot: slot, highest_outcome_slot: slot, ..Heartbeat::default() };
    heartbeat.clock.wall_offset_us = EPOCH_US as i64;
    (heartbeat.clock.sent_us, heartbeat.clock.echo) = (uptime_us, Some((uptime_us, uptime_us)));
    Frame::Heartbeat(heartbeat)
}

/// Returns the name and size of a frame, or `None` for a request, whose size depends on its packet.
fn measure_frame(frame: &Frame, variant: Variant) -> Option<(&'static str, usize)> {
    let name = match frame {
        Frame::Message(Message::Request { .. }) => return None,
        Frame::Message(Message::CompactVote { .. }) if variant != Variant::General => {
            return Some(("votes", COMPACT_VOTE_BYTES));
        }
        Frame::Message(Message::CompactVote { .. }) => "votes",
        Frame::Message(Message::OutcomeAcknowledgement { .. }) => "acknowledgements",
        Frame::Message(_) => "outcomes",
        Frame::Heartbeat(_) => "heartbeats",
    };
    let mut bytes = Vec::new();
    frame.encode(&mut bytes);
    Some((name, bytes.len()))
}

pub fn report_variant(traffic: &Traffic, variant: Variant) {
    let members = traffic.topology.get_all_executors();
    let create_codec = |index| match variant {
        Variant::General => Codec::General {
            headers: HeaderCodec::new(&Incarnations::default()),
            packets: vec![Vec::new(); members.len()],
            frame_bytes: Vec::new(),
        },
        _ => Codec::Packet(PacketCodec::new(index, members.len(), MAX_PACKET_BYTES)),
    };
    let mut codecs: Vec<Codec> = members.iter().map(create_codec).collect();
    let sum_delays_us = |&index: &usize| members.iter().map(|peer| traffic.get_delay_us(index, peer)).sum::<u64>();
    let remote_index = members.iter().max_by_key(sum_delays_us).expect("a cluster has executors");
    let (mut ticks, mut intents) = (BTreeMap::<u64, Tick>::new(), traffic.intents.iter().peekable());
    let (mut byte_counts, mut payload_bytes, mut packet_count) = (BTreeMap::<&str, usize>::new(), 0, 0);
    let (mut codec_time, mut output, mut lengths, mut frames) = (Duration::ZERO, Vec::new(), Vec::new(), Vec::new());
    for tick_index in 0..traffic.end_us / FLUSH_INTERVAL_US {
        let time_us = tick_index * FLUSH_INTERVAL_US;
        while let Some(intent) = intents.next_if(|intent| intent.time_us <= time_us) {
            for (sent_us, sender, receivers, message) in traffic.list_messages(intent) {
                let tick = ticks.entry(sent_us.div_ceil(FLUSH_INTERVAL_US)).or_default();
                tick.frames.push((sender, receivers, Frame::Message(message)));
            }
        }
        let mut tick = ticks.remove(&tick_index).unwrap_or_default();
        if variant != Variant::NoDictionary && tick_index % HEARTBEAT_INTERVAL_TICKS == 0 {
            tick.frames
                .extend(members.iter().map(|sender| (sender, traffic.get_peers(sender), create_heartbeat(time_us))));
        }
        let start = Instant::now();
        for (sender, receiver, packet) in &tick.arrivals {
            codecs[*receiver].decode_packet(*sender, packet, &mut frames);
            frames.clear();
        }
        for (sender, codec) in codecs.iter_mut().enumerate() {
            let mut send = |receiver, packet: &[u8]| {
                output.extend_from_slice(packet);
                lengths.push((sender, receiver, packet.len()));
            };
            let mut is_holding = variant == Variant::HeldRemoteLinks && tick_index % HOLD_TICKS != 0;
            for (_, receivers, frame) in tick.frames.iter().filter(|frame| frame.0 == sender) {
                is_holding &= !matches!(frame, Frame::Message(Message::Request { .. }));
                codec.push_frame(*receivers, frame, &mut send);
            }
            let is_held = |receiver| is_holding && [sender, receiver].contains(&remote_index);
            codec.close_packets(traffic.get_peers(sender).filter(|receiver| !is_held(receiver)), &mut send);
        }
        let is_measured = time_us >= traffic.warmup_us;
        codec_time += start.elapsed() * u32::from(is_measured);
        for (sender, receiver, length) in lengths.drain(..).rev() {
            if is_measured && traffic.is_inter_region(sender, receiver) {
                (payload_bytes, packet_count) = (payload_bytes + length, packet_count + 1);
            }
            let arrival_index = tick_index + traffic.get_delay_us(sender, receiver) / FLUSH_INTERVAL_US + 1;
            let packet = output.split_off(output.len() - length);
            ticks.entry(arrival_index).or_default().arrivals.push((sender, receiver, packet));
        }
        for (sender, receivers, frame) in tick.frames.iter().filter(|_| is_measured) {
            if let Some((name, length)) = measure_frame(frame, variant) {
                let copy_count = receivers.filter(|receiver| traffic.is_inter_region(*sender, receiver)).len();
                *byte_counts.entry(name).or_default() += copy_count * length;
            }
        }
    }
    byte_counts.insert("protocol header", packet_count * PROTOCOL_HEADER_BYTES);
    byte_counts.insert("requests and dictionary", payload_bytes - byte_counts.values().sum::<usize>());
    byte_counts.insert("transport header", packet_count * TRANSPORT_HEADER_BYTES);
    byte_counts.insert("UDP and IP headers", packet_count * UDP_AND_IP_HEADER_BYTES);
    let intent_count = traffic.count_measured_intents();
    println!(
        "{variant:?}: {:.0} bytes in {:.2} packets, {:.2} us",
        byte_counts.values().sum::<usize>() as f64 / intent_count,
        packet_count as f64 / intent_count,
        codec_time.as_secs_f64() * 1e6 / intent_count / members.len() as f64,
    );
    for (name, byte_count) in byte_counts {
        println!("  {name:<24}{:>6.0}", byte_count as f64 / intent_count);
    }
}
