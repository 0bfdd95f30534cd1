//! One executor process: it drives the real coordinator and shards as `quorate-executor` does.

mod catch_up;
mod disk;
mod durability;
mod follower;
mod host;
mod output;

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;

pub(crate) use disk::Disk;
use quorate_protocol::wire::{Frame, PacketCodec};
use quorate_protocol::{
    Coordinator, ExecutorIndex, ExecutorSet, IntentKey, KeyPrefix, LocalStatus, Outcome, Shard, Slot,
};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use self::catch_up::{CatchUp, CatchUpInput};
use self::durability::{Durability, DurabilityInput};
use self::follower::Follower;
use self::host::{Resources, SimulatedHost};
use crate::client::{CALL_TIMEOUT_US, CallId, ClientEvent, send_to_client};
use crate::environment::{Environment, Event, ProcessId, to_executor_index};
use crate::history::{ContactTimes, EPOCH_US};
use crate::transaction::BuildInputs;

/// The time that one build takes.
const BUILD_US: u64 = 25;
/// The highest rate at which chrony corrects a clock.
const SLEW_PPM: i64 = 83_333;
/// A paused process's socket holds this many packets.
const MAX_QUEUED_INPUT_COUNT: usize = 300;

pub(crate) enum Input {
    Packet { sender: ExecutorIndex, bytes: Vec<u8>, contact_times_us: ContactTimes },
    Call(CallId),
    Receipt { key: IntentKey, slot: Slot },
    SlotState(Slot),
    Block(Slot),
    Lookup(IntentKey, Option<Outcome>),
    CoordinatorTimer,
    ShardTimer,
    Build,
    Durability(DurabilityInput),
    CatchUp(CatchUpInput),
}

/// A machine's clocks.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Clock {
    /// The monotonic time at simulated time zero.
    origin_us: i64,
    drift_ppm: i64,
    /// The wall clock's error when no fault has stepped it.
    wall_error_us: i64,
    /// The sum of the earlier slews, and the start and the offset of the last.
    slewed_us: i64,
    slew: (u64, i64),
}

impl Clock {
    /// Returns the clocks of a machine that has booted at a random time before the present.
    pub fn draw(environment: &mut Environment) -> Self {
        let random = &mut environment.random;
        Self {
            origin_us: random.random_range(1_000_000..30_000_000) - environment.now_us.cast_signed(),
            drift_ppm: random.random_range(-20..=20),
            wall_error_us: random.random_range(-100..=100),
            slewed_us: 0,
            slew: (0, 0),
        }
    }

    pub fn start_slew(&mut self, time_us: u64, offset_us: i64) {
        (self.slewed_us, self.slew) = (self.compute_slew_us(time_us), (time_us, offset_us));
    }

    fn compute_slew_us(self, time_us: u64) -> i64 {
        let max_us = (time_us - self.slew.0).cast_signed() * SLEW_PPM / 1_000_000;
        self.slewed_us + self.slew.1.clamp(-max_us, max_us)
    }

    fn to_monotonic_us(self, time_us: u64) -> u64 {
        // One rounding of the sum keeps the clock from stepping back.
        let max_ppm_us = (time_us - self.slew.0).cast_signed() * SLEW_PPM;
        let slew_ppm_us = (self.slew.1 * 1_000_000).clamp(-max_ppm_us, max_ppm_us);
        let error_us = (time_us.cast_signed() * self.drift_ppm + slew_ppm_us).div_euclid(1_000_000);
        time_us.strict_add_signed(self.origin_us + self.slewed_us + error_us)
    }
}

pub(crate) struct Process {
    pub id: ProcessId,
    pub coordinator: Coordinator,
    /// Whether the process has exited by itself.
    pub has_exited: bool,
    index: ExecutorIndex,
    pub clock: Clock,
    /// The monotonic time of the present step.
    now_us: u64,
    shards: Vec<Shard<SimulatedHost>>,
    resources: Rc<RefCell<Resources>>,
    codec: PacketCodec,
    contact_times_us: ContactTimes,
    /// The simulated time of the earliest scheduled [`Input::ShardTimer`].
    shard_timer_us: u64,
    is_building: bool,
    queued_inputs: VecDeque<Input>,
    durability: Durability,
    follower: Follower,
    catch_up: CatchUp,
}

impl Process {
    pub fn start(environment: &mut Environment, id: ProcessId, clock: Clock, mut disk: Disk) -> Self {
        let index = to_executor_index(id.machine);
        let replay = durability::replay_log(environment, index, &mut disk);
        environment.print_trace(id.machine, format_args!("start: {:?}", replay.progress));
        let (cluster, settings) = (&environment.clusters[index], &environment.settings);
        let resources = Rc::new(RefCell::new(Resources {
            disk,
            build_inputs: BuildInputs { lifetime_slots: settings.lifetime_slots, ..BuildInputs::default() },
            outputs: Vec::new(),
            deferred_lookup_fraction: settings.deferred_lookup_fraction,
            random: ChaCha8Rng::from_rng(&mut environment.random),
        }));
        let create_shard = |_| Shard::new(cluster.clone(), SimulatedHost(resources.clone()));
        let mut codec = PacketCodec::new(index, cluster.members.len(), usize::MAX);
        codec.set_incarnations(&replay.progress.incarnations);
        let mut process = Self {
            id,
            codec,
            coordinator: Coordinator::new(
                cluster.clone(),
                replay.progress,
                replay.initial_outcome_count,
                environment.random.random(),
            ),
            has_exited: false,
            index,
            clock,
            now_us: 0,
            shards: (0..settings.shard_count).map(create_shard).collect(),
            resources,
            contact_times_us: ContactTimes::default(),
            shard_timer_us: u64::MAX,
            is_building: false,
            queued_inputs: VecDeque::new(),
            durability: Durability::default(),
            follower: Follower::default(),
            catch_up: CatchUp::default(),
        };
        replay.unfinished.iter().for_each(|intent| process.get_shard(intent.key.to_prefix()).restore_intent(intent));
        process.schedule_input(environment, 0, Input::CoordinatorTimer);
        process.schedule_checkpoint(environment);
        process.subscribe_state(environment);
        process
    }

    pub fn copy_disk(&self) -> Disk {
        self.resources.borrow().disk.clone()
    }

    pub fn is_active(&self) -> bool {
        self.shards[0].is_active()
    }

    /// Returns how far cluster time is behind the true time.
    pub fn compute_clock_lag_us(&self, time_us: u64) -> i64 {
        let cluster_time_us =
            self.clock.to_monotonic_us(time_us).cast_signed() + self.coordinator.get_view().clock_offset_us;
        (EPOCH_US + time_us).cast_signed() - cluster_time_us
    }

    pub fn get_unfinished_count(&self) -> usize {
        self.shards.iter().map(Shard::get_unfinished_count).sum()
    }

    /// Returns the peers whose state recovery has copied: those that were active, and all.
    pub fn get_recovery_sources(&self) -> (ExecutorSet, ExecutorSet) {
        (self.catch_up.active_sources, self.catch_up.sources)
    }

    fn get_shard(&mut self, prefix: KeyPrefix) -> &mut Shard<SimulatedHost> {
        let shard_index = prefix.to_shard_index(self.shards.len());
        &mut self.shards[shard_index]
    }

    fn schedule_input(&self, environment: &mut Environment, delay_us: u64, input: Input) {
        environment.schedule_event(delay_us, Event::Process(self.id, input));
    }

    /// Schedules the input that arrived during a pause.
    pub fn resume(&mut self, environment: &mut Environment) {
        for input in std::mem::take(&mut self.queued_inputs) {
            // Threads wake in any order, but each socket keeps its own.
            let delay_us =
                if matches!(input, Input::Packet { .. }) { 50 } else { environment.random.random_range(0..100) };
            self.schedule_input(environment, delay_us, input);
        }
    }

    pub fn handle_input(&mut self, environment: &mut Environment, input: Input) {
        if environment.conditions[self.index].is_paused {
            if !matches!(input, Input::Packet { .. }) || self.queued_inputs.len() < MAX_QUEUED_INPUT_COUNT {
                self.queued_inputs.push_back(input);
            }
            return;
        }
        self.now_us = self.clock.to_monotonic_us(environment.now_us);
        self.contact_times_us[self.index] = environment.now_us;
        self.shards.iter_mut().for_each(|shard| shard.set_time(self.now_us));
        match input {
            Input::Packet { sender, bytes, contact_times_us } => {
                (self.contact_times_us.iter_mut().zip(contact_times_us))
                    .for_each(|(own, other)| *own = other.max(*own));
                if !self.handle_packet(environment, sender, &bytes) {
                    return;
                }
            }
            Input::Call(id) => self.handle_call(environment, id),
            Input::Receipt { key, slot } => self.get_shard(key.to_prefix()).handle_receipt(key, slot),
            Input::SlotState(slot) => self.handle_slot_state(environment, slot),
            Input::Block(slot) => self.handle_block(environment, slot),
            Input::Lookup(key, stored) => self.get_shard(key.to_prefix()).handle_lookup(key, stored),
            Input::CoordinatorTimer => {
                self.advance_coordinator(environment);
                let delay_us = self.coordinator.get_next_timeout_us().saturating_sub(self.now_us) + 1;
                self.schedule_input(environment, delay_us, Input::CoordinatorTimer);
            }
            Input::ShardTimer if environment.now_us < self.shard_timer_us => return,
            Input::ShardTimer => self.shard_timer_us = u64::MAX,
            Input::Build => {
                self.is_building = false;
                let has_defect = environment.conditions[self.index].has_divergent_build;
                self.resources.borrow_mut().build_inputs.build_defect = u8::from(has_defect) * (self.index as u8 + 1);
                self.shards.iter_mut().for_each(|shard| _ = shard.build_next());
            }
            Input::Durability(input) => self.handle_durability_input(environment, input),
            Input::CatchUp(input) => self.handle_catch_up_input(environment, input),
        }
        if !self.has_exited {
            self.advance_shards(environment);
        }
    }

    /// Returns whether the shards may have work.
    fn handle_packet(&mut self, environment: &mut Environment, sender: ExecutorIndex, packet: &[u8]) -> bool {
        let mut frames = Vec::new();
        let header = self.codec.decode_packet(sender, packet, &mut frames).expect("the codec wrote the packet");
        let Some(incarnations) = header else { return false };
        let is_current = self.coordinator.handle_packet(self.now_us, sender, &incarnations);
        let mut has_work = self.apply_effects(environment);
        let is_accepted = is_current && !self.has_exited;
        for frame in frames.into_iter().filter(|_| is_accepted) {
            match frame {
                Frame::Heartbeat(heartbeat) => self.coordinator.handle_heartbeat(self.now_us, sender, &heartbeat),
                Frame::Message(message) => {
                    environment.print_trace(self.id.machine, format_args!("from {sender}: {message:?}"));
                    self.get_shard(message.get_prefix()).handle_message(sender, message);
                    has_work = true;
                }
            }
        }
        self.apply_effects(environment) || has_work
    }

    fn handle_call(&mut self, environment: &mut Environment, id: CallId) {
        if !self.is_active() {
            return;
        }
        let call = &environment.history.intents[&id.key].calls[id.index];
        environment.print_trace(self.id.machine, format_args!("call is_query={}: {:?}", call.is_query, call.request));
        let shard = self.get_shard(id.key.to_prefix());
        if call.is_query {
            let bound_slot = call.request.flags.is_slot_bound.then_some(call.request.pinned_slot);
            shard.handle_client_query(id.key, bound_slot, id, CALL_TIMEOUT_US);
        } else {
            shard.handle_client_request(call.request.clone(), id, CALL_TIMEOUT_US);
            send_to_client(environment, id, self.index, ClientEvent::Acknowledgement(id));
        }
    }

    fn advance_coordinator(&mut self, environment: &mut Environment) {
        let conditions = &environment.conditions[self.index];
        let wall_us = (EPOCH_US + environment.now_us).cast_signed()
            + self.clock.wall_error_us
            + self.clock.compute_slew_us(environment.now_us);
        let build_delay_us = self.shards.iter().map(Shard::get_build_delay_us).max().unwrap_or(0);
        let status = {
            let resources = self.resources.borrow();
            LocalStatus {
                wall_offset_us: wall_us + conditions.clock_offset_us - self.now_us.cast_signed(),
                newest_slot: resources.build_inputs.newest_slot,
                followed_slot: self.shards.iter().map(Shard::get_followed_slot).min().unwrap_or(0),
                is_activated: self.is_active(),
                is_ledger_reachable: self.follower.is_ledger_reachable(environment, self.index),
                backlog_us: self.durability.get_backlog_us(environment.now_us).max(build_delay_us),
                build_delay_us,
                outcome_count: resources.disk.store.synced_count as u64,
                highest_outcome_slot: resources.disk.store.highest_slot,
            }
        };
        let phase = self.coordinator.get_phase();
        self.coordinator.advance(self.now_us, &status);
        if phase != self.coordinator.get_phase() {
            environment.print_trace(self.id.machine, format_args!("phase={:?}", self.coordinator.get_phase()));
        }
        let view = self.coordinator.get_view();
        self.shards.iter_mut().for_each(|shard| shard.set_view(view));
        self.apply_effects(environment);
    }

    /// Advances the shards, carries out their output, and schedules their next work.
    fn advance_shards(&mut self, environment: &mut Environment) {
        self.shards.iter_mut().for_each(Shard::advance);
        self.apply_outputs(environment);
        self.apply_effects(environment);
        self.start_log_sync(environment);
        if !self.is_building && self.shards.iter().any(|shard| shard.get_build_queue_length() > 0) {
            self.is_building = true;
            let delay_us = BUILD_US + environment.conditions[self.index].build_delay_us;
            self.schedule_input(environment, delay_us, Input::Build);
        }
        if let Some(timeout_us) = self.shards.iter().filter_map(Shard::find_next_timeout_us).min() {
            let delay_us = timeout_us.saturating_sub(self.now_us).max(1);
            if environment.now_us + delay_us < self.shard_timer_us {
                self.shard_timer_us = environment.now_us + delay_us;
                self.schedule_input(environment, delay_us, Input::ShardTimer);
            }
        }
    }
}
