//! Model of recovery, epoch records and the in-sync set, for five executors and one intent id.
//!
//! A disk copy is taken at any step and starts at any later step, while the original keeps running. That covers a
//! clone, a rollback (the original takes no further step) and its delayed messages. Every step may involve any subset
//! of the processes, which covers partitions, pauses and message loss. An interval is `fence_slots + lifetime_slots`.

mod explorer;
mod handover;

use explorer::{Model, check_model, read_argument};

const EXECUTOR_COUNT: usize = 5;
const QUORUM_SIZE: usize = 3;
const MAX_PROCESS_COUNT: usize = 3;

const ABSENT: u8 = 0;
/// The disk can reply as a source, but its process has no incarnation yet.
const STARTING: u8 = 1;
/// An epoch record names the incarnation.
const REGISTERED: u8 = 2;
const ACTIVE: u8 = 3;

const HAS_VOTED: u8 = 1;
/// With `property=stop`, the process is stopped.
const HAS_CLOSED: u8 = 2;
const HAS_LANDING: u8 = 4;
const IS_EMPTY: u8 = 8;
/// The disk knows a final slot after the export's bound, so it writes no close with an earlier slot. With
/// `override=true`, it has verified the blocks that the ledger later purges.
const HAS_PASSED_BOUND: u8 = 16;
/// The three flags of a handover are only in a process's memory.
const HAS_RELEASED: u8 = 32;
const IS_SEALED: u8 = 64;
const IS_PLAN_DURABLE: u8 = 128;
const HANDOVER_FLAGS: u8 = HAS_RELEASED | IS_SEALED | IS_PLAN_DURABLE;
/// With `property=export`, the details with this value have a slot before the export's bound.
const EARLY_VALUE: u8 = 1;

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
#[repr(C)]
struct Process {
    phase: u8,
    /// Zero, or one bit. A later start has a higher bit.
    incarnation: u8,
    known_incarnations: u8,
    epoch: u8,
    /// One plus the epoch in which this disk completed its last copy. Zero if it has completed none.
    synced_epoch: u8,
    flags: u8,
    /// The record of this process is in the current interval.
    is_waiting: bool,
    /// This process owns `State::open_copy`.
    is_copying: bool,
    details: Details,
}

/// A refusal's details as one value, and the view in which they were proposed.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
#[repr(C)]
struct Details {
    epoch: u8,
    incarnations: u8,
    /// Zero if there is no proposal.
    value: u8,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
#[repr(C)]
struct Reply {
    is_present: bool,
    /// `u8::MAX` for a source in the phase `STARTING`.
    incarnation: u8,
    is_active: bool,
    is_synced: bool,
    is_empty: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
#[repr(C)]
struct Executor {
    processes: [Process; MAX_PROCESS_COUNT],
    incarnations: u8,
    /// Bit n is set if the in-sync set of epoch n has this executor.
    memberships: u8,
    has_omitting_node: bool,
    /// For each tally, one plus the incarnation whose vote or close it has counted.
    counted: [u8; 2],
    has_closed_after_vote: bool,
    reply: Reply,
    /// The target of the handover has this executor's release, or with `property=details` its sealed reply.
    has_reached_target: bool,
}

#[derive(Clone, Copy, Default)]
#[repr(C)]
struct Tally {
    known_incarnations: u8,
    epoch: u8,
    is_complete: bool,
    details: Details,
}

#[derive(Clone, Copy, Default)]
#[repr(C)]
struct OpenCopy {
    is_open: bool,
    known_incarnations: u8,
    epoch: u8,
    has_waited: bool,
}

#[derive(Clone, Copy, Default)]
#[repr(C)]
struct State {
    executors: [Executor; EXECUTOR_COUNT],
    /// Tally 0 counts votes. Tally 1 counts closes, or the votes for a second version.
    tallies: [Tally; 2],
    open_copy: OpenCopy,
    /// The incarnations that the records through each epoch name.
    epoch_incarnations: [u8; 6],
    last_epoch: u8,
    /// The last epoch before the current interval.
    fence_epoch: u8,
    interval_count: u8,
    start_count: u8,
    disk_fault_count: u8,
    restart_count: u8,
    landing_count: u8,
    has_earlier_landing: bool,
    is_refused: bool,
    /// Bit n is set if a proof has the details with value n + 1.
    proven_values: u8,
    /// For each epoch, bit n is set if the view with the incarnations n has a proposal.
    proposed_views: [u8; 4],
    /// One plus the last epoch before the export's bound. Zero until the ledger passes that bound.
    bound_epoch: u8,
    /// An export through the bound has ended without the refusal.
    has_export: bool,
    /// The ledger's nodes no longer have the block of the first landing.
    is_purged: bool,
    /// The epoch of the record with the handover's plan, or zero.
    plan_epoch: u8,
    /// The accepted value of the latest view among the sealed replies.
    target_details: Details,
}

impl std::hash::Hash for State {
    fn hash<H: std::hash::Hasher>(&self, hasher: &mut H) {
        // SAFETY: every field has an alignment of one byte, so the structure has no padding.
        hasher.write(unsafe { std::slice::from_raw_parts((self as *const Self).cast(), size_of::<Self>()) });
    }
}

/// An executor index and a process index.
type ProcessId = (usize, usize);

#[derive(Clone, Copy, Debug)]
#[allow(dead_code)]
enum Action {
    CopyDisk(ProcessId),
    AddEmptyDisk(usize),
    LoseDisk(ProcessId),
    Restart(ProcessId),
    LandStartRecord(ProcessId),
    LandSetRecord { members: [bool; EXECUTOR_COUNT] },
    Recover { process: ProcessId, sources: [Option<usize>; EXECUTOR_COUNT] },
    Join { process: ProcessId, sources: [Option<usize>; EXECUTOR_COUNT] },
    OpenCopy(ProcessId),
    CopyFrom(ProcessId),
    CompleteCopy(ProcessId),
    Vote { process: ProcessId, version: usize },
    Close(ProcessId),
    ProposeDetails { epoch: u8, value: u8 },
    AcceptDetails { process: ProcessId, value: u8 },
    ProveRefusal { epoch: u8 },
    EndInterval,
    PassBound,
    Export(ProcessId),
    VerifyBlocks(ProcessId),
    PurgeBlocks,
    LandPlanRecord,
    StorePlan { process: ProcessId, peers: [Option<usize>; EXECUTOR_COUNT] },
    Release(ProcessId),
    SealAndReply(ProcessId),
}

impl State {
    fn get_process(&self, (executor, index): ProcessId) -> Process {
        self.executors[executor].processes[index]
    }

    fn get_process_mut(&mut self, (executor, index): ProcessId) -> &mut Process {
        &mut self.executors[executor].processes[index]
    }

    fn iter_processes(&self) -> impl Iterator<Item = ProcessId> + '_ {
        let ids = (0..EXECUTOR_COUNT).flat_map(|executor| (0..MAX_PROCESS_COUNT).map(move |index| (executor, index)));
        ids.filter(|&id| self.get_process(id).phase != ABSENT)
    }

    fn is_superseded(&self, executor: usize, incarnation: u8, known_incarnations: u8) -> bool {
        let known = self.executors[executor].incarnations & known_incarnations;
        incarnation != u8::MAX && known > incarnation | incarnation.saturating_sub(1)
    }

    fn has_exited(&self, id: ProcessId) -> bool {
        let process = self.get_process(id);
        process.phase > STARTING && self.is_superseded(id.0, process.incarnation, process.known_incarnations)
    }

    fn is_member(&self, executor: usize, epoch: u8) -> bool {
        self.executors[executor].memberships >> epoch & 1 == 1
    }

    /// Returns whether the executor has been a member from the disk's last copy through `epoch`.
    fn is_synced(&self, id: ProcessId, epoch: u8) -> bool {
        let synced_epoch = self.get_process(id).synced_epoch;
        synced_epoch > 0 && (epoch.min(synced_epoch - 1)..=epoch).all(|number| self.is_member(id.0, number))
    }

    fn learn_view(&mut self, id: ProcessId, known_incarnations: u8, epoch: u8) {
        let named = self.epoch_incarnations[usize::from(epoch)];
        let process = self.get_process_mut(id);
        process.known_incarnations |= known_incarnations | named;
        process.epoch = process.epoch.max(epoch);
    }

    /// Reads the blocks of the completed intervals. An omitting node supplies nothing.
    fn read_blocks(&mut self, id: ProcessId) {
        if !self.executors[id.0].has_omitting_node {
            self.learn_view(id, 0, self.fence_epoch);
            self.get_process_mut(id).flags |= if self.has_earlier_landing && !self.is_purged { HAS_LANDING } else { 0 };
        }
    }

    fn take_incarnation(&mut self, id: ProcessId) {
        let incarnation = 1 << self.start_count;
        self.start_count += 1;
        self.executors[id.0].incarnations |= incarnation;
        self.get_process_mut(id).incarnation = incarnation;
        self.get_process_mut(id).known_incarnations |= incarnation;
    }

    fn append_record(&mut self, members: [bool; EXECUTOR_COUNT], incarnation: u8) {
        self.last_epoch += 1;
        let epoch = usize::from(self.last_epoch);
        self.epoch_incarnations[epoch] = self.epoch_incarnations[epoch - 1] | incarnation;
        for (executor, is_member) in self.executors.iter_mut().zip(members) {
            executor.memberships |= u8::from(is_member) << epoch;
        }
    }

    fn clear_tally(&mut self, index: usize) {
        self.tallies[index] = Tally::default();
        for executor in &mut self.executors {
            executor.counted[index] = 0;
            executor.has_closed_after_vote &= index == 0;
        }
    }

    /// Visits every choice of at most one process for each executor other than `excluded`.
    fn visit_source_sets(&self, excluded: usize, visit: &mut dyn FnMut([Option<usize>; EXECUTOR_COUNT])) {
        let count_choices = |executor: usize| match executor == excluded {
            true => 1,
            false => 1 + self.executors[executor].processes.iter().filter(|process| process.phase != ABSENT).count(),
        };
        let choice_counts: [usize; EXECUTOR_COUNT] = std::array::from_fn(count_choices);
        for mut number in 0..choice_counts.iter().product() {
            visit(choice_counts.map(|choice_count| {
                let choice: usize = number % choice_count;
                number /= choice_count;
                choice.checked_sub(1)
            }));
        }
    }
}

struct EpochModel {
    mutation: String,
    checks_refusal: bool,
    /// A stop takes the role of a close, and its finality that of a refusal.
    checks_stop: bool,
    /// An operator may force any start and any set change, and the ledger may purge old blocks.
    has_override: bool,
    /// Two refusal proofs are compared, and nobody votes.
    checks_details: bool,
    /// The details are a slot on either side of an export's bound.
    checks_export: bool,
    max_disk_fault_count: u8,
    /// Disk faults only destroy disks, and make no copies.
    only_loses_disks: bool,
    max_restart_count: u8,
    max_record_count: u8,
    max_interval_count: u8,
    omitting_node_count: usize,
    /// One copy at a time takes its replies in separate steps.
    splits_copies: bool,
    /// The heartbeats of all four peers may replace the blocks in the vote's fence.
    has_heartbeat_fence: bool,
    /// Votes begin only after the refusal, which leaves room for more records and faults.
    has_late_votes: bool,
    /// If this many disks are empty in the initial state, the search looks for a landing instead of a violation.
    empty_disk_count: usize,
    /// The size of the first in-sync set, or zero for every size.
    first_member_count: u32,
    has_set_records: bool,
    /// The group is the source of a handover of the id's partition.
    has_handover: bool,
}

type Visit<'a> = &'a mut dyn FnMut(Action, State);

impl EpochModel {
    fn has_mutation(&self, name: &str) -> bool {
        self.mutation == name
    }

    fn describe_source(&self, state: &State, id: ProcessId, epoch: u8) -> Reply {
        let process = state.get_process(id);
        let is_synced = match self.has_mutation("joiner_counts_without_copy") {
            true => state.is_member(id.0, epoch) && process.flags & IS_EMPTY == 0,
            false => state.is_synced(id, epoch),
        };
        Reply {
            is_present: true,
            incarnation: if process.phase == STARTING { u8::MAX } else { process.incarnation },
            is_active: process.phase == ACTIVE,
            is_synced,
            is_empty: process.flags & IS_EMPTY != 0,
        }
    }

    /// The source stores the requester's incarnations and epoch, and then replies with its state.
    fn copy_from(&self, state: &mut State, id: ProcessId, source: ProcessId, copy: OpenCopy) -> Option<Reply> {
        let requester = state.get_process(id);
        if !self.has_mutation("source_ignores_view") {
            state.learn_view(source, copy.known_incarnations, copy.epoch);
        }
        if copy.has_waited && !self.has_mutation("only_own_blocks") {
            state.read_blocks(source);
        }
        let process = state.get_process(source);
        state.learn_view(id, process.known_incarnations, process.epoch);
        if !self.has_mutation("copy_omits_details") {
            state.get_process_mut(id).details = process.details.max(requester.details);
        }
        // A join leaves the intents alone that have only votes.
        let flags =
            process.flags & !(IS_EMPTY | HANDOVER_FLAGS) & if requester.phase == ACTIVE { !HAS_VOTED } else { u8::MAX };
        state.get_process_mut(id).flags |= flags | if flags & HAS_VOTED != 0 { HAS_CLOSED } else { 0 };
        (!state.has_exited(id) && !state.has_exited(source)).then(|| self.describe_source(state, source, copy.epoch))
    }

    /// Returns whether `replies`, which include the requester's own disk, complete its recovery or its join.
    fn has_enough_replies(&self, state: &State, id: ProcessId, replies: &[Reply], copy: OpenCopy) -> bool {
        let process = state.get_process(id);
        let count_replies = |test: &dyn Fn(&Reply) -> bool| replies.iter().filter(|r| r.is_present && test(r)).count();
        let (reply_count, disk_count) = (count_replies(&|_| true), count_replies(&|reply| !reply.is_empty));
        let has_active_quorum = count_replies(&|reply| reply.is_active) >= QUORUM_SIZE;
        // A scan starts after the verified slot of a source.
        let can_scan =
            !state.is_purged || process.flags & HAS_PASSED_BOUND != 0 || self.has_mutation("scan_skips_blocks");
        let has_all_members = (0..EXECUTOR_COUNT).all(|i| !state.is_member(i, copy.epoch) || replies[i].is_present);
        let synced_count = count_replies(&|reply| reply.is_synced);
        let has_closes = count_replies(&|reply| reply.is_synced && reply.is_active) > 0
            || synced_count >= if self.has_mutation("two_in_sync_disks") { 2 } else { QUORUM_SIZE }
            || has_all_members && (synced_count > 0 || self.has_override && disk_count > 0)
            || self.has_mutation("any_three_disks") && disk_count >= QUORUM_SIZE;
        if process.phase == ACTIVE {
            return has_closes && (reply_count >= QUORUM_SIZE || self.has_mutation("join_from_one_peer"));
        }
        let is_registered = process.phase == REGISTERED
            || reply_count == EXECUTOR_COUNT
            || self.has_mutation("three_active_peers_register") && has_active_quorum
            || self.has_mutation("no_start_record") && copy.has_waited;
        let has_votes = has_active_quorum
            || reply_count == EXECUTOR_COUNT && disk_count >= QUORUM_SIZE
            || (copy.has_waited || self.has_mutation("no_wait")) && reply_count >= QUORUM_SIZE && can_scan;
        is_registered && has_closes && has_votes
    }

    /// Begins a recovery or a join. A process without a record takes its incarnation here.
    fn open_copy(&self, state: &mut State, id: ProcessId, epoch: u8) -> OpenCopy {
        let process = state.get_process(id);
        if process.phase == STARTING {
            state.take_incarnation(id);
        }
        state.learn_view(id, 0, epoch);
        let has_waited = process.phase != ACTIVE && !process.is_waiting && self.can_wait(process);
        if has_waited {
            state.read_blocks(id);
        }
        let Process { known_incarnations, epoch, .. } = state.get_process(id);
        OpenCopy { is_open: true, known_incarnations, epoch, has_waited }
    }

    fn can_wait(&self, process: Process) -> bool {
        process.phase == REGISTERED || self.has_mutation("no_start_record")
    }

    fn complete_copy(&self, state: &mut State, id: ProcessId, copy: OpenCopy) {
        self.seal_after_start(state, id);
        let process = state.get_process_mut(id);
        if process.flags & HAS_VOTED != 0 && process.phase != ACTIVE {
            process.flags |= HAS_CLOSED;
        }
        process.flags &= !IS_EMPTY;
        (process.phase, process.synced_epoch) = (ACTIVE, copy.epoch + 1);
        (process.is_waiting, process.is_copying) = (false, false);
    }

    fn try_copy(&self, state: &State, id: ProcessId, epoch: u8, sources: [Option<usize>; 5]) -> Option<State> {
        let mut next = *state;
        let copy = self.open_copy(&mut next, id, epoch);
        let mut replies = [Reply::default(); EXECUTOR_COUNT];
        for (executor, index) in sources.iter().enumerate() {
            if let Some(index) = *index {
                replies[executor] = self.copy_from(&mut next, id, (executor, index), copy)?;
            }
        }
        if !self.check_replies(&next, id, replies, copy) {
            return None;
        }
        // A further source only adds knowledge, which disables steps, so only minimal source sets are explored.
        let is_redundant = |executor: usize| {
            let mut fewer = replies;
            fewer[executor] = Reply::default();
            sources[executor].is_some() && self.check_replies(&next, id, fewer, copy)
        };
        if self.checks_stop {
            self.decide_stop(state, &mut next, id, sources, copy.epoch);
        } else if (0..EXECUTOR_COUNT).any(is_redundant) {
            return None;
        }
        self.complete_copy(&mut next, id, copy);
        Some(next)
    }

    /// Takes back the stop that `id` has copied, if a quorum of its sources is active without one. For a join, one synced member suffices.
    fn decide_stop(&self, state: &State, next: &mut State, id: ProcessId, sources: [Option<usize>; 5], epoch: u8) {
        let sources = sources.iter().enumerate().filter_map(|(executor, index)| Some((executor, (*index)?)));
        let is_running = |source: &ProcessId| {
            let Process { phase, flags, incarnation, .. } = next.get_process(*source);
            phase == ACTIVE
                && flags & HAS_CLOSED == 0
                && !next.is_superseded(source.0, incarnation, next.get_process(id).known_incarnations)
        };
        let min_count = if self.has_mutation("two_running_peers") { QUORUM_SIZE - 1 } else { QUORUM_SIZE };
        let is_join = state.get_process(id).phase == ACTIVE;
        let mut running = sources.filter(is_running);
        let is_lifted = match is_join {
            true => running.any(|source| next.is_synced(source, epoch)) || self.has_mutation("join_ignores_stop"),
            false => running.count() >= min_count,
        };
        if is_lifted {
            next.get_process_mut(id).flags &= state.get_process(id).flags | !HAS_CLOSED;
        }
    }

    /// Lets a disk verify the block of the first landing, or the ledger purge that block.
    fn visit_old_blocks(&self, state: &State, visit: Visit) {
        visit(Action::PurgeBlocks, State { is_purged: true, ..*state });
        for id in state.iter_processes().filter(|&id| state.get_process(id).phase == ACTIVE) {
            let mut next = *state;
            next.get_process_mut(id).flags |= HAS_LANDING | HAS_PASSED_BOUND;
            visit(Action::VerifyBlocks(id), next);
        }
    }

    fn check_replies(&self, state: &State, id: ProcessId, mut replies: [Reply; 5], copy: OpenCopy) -> bool {
        let known_incarnations = state.get_process(id).known_incarnations;
        for (executor, reply) in replies.iter_mut().enumerate() {
            reply.is_present &= !state.is_superseded(executor, reply.incarnation, known_incarnations);
        }
        replies[id.0] = Reply { is_active: false, ..self.describe_source(state, id, copy.epoch) };
        self.has_enough_replies(state, id, &replies, copy)
    }

    fn visit_copies(&self, state: &State, id: ProcessId, visit: Visit) {
        let process = state.get_process(id);
        if process.is_copying {
            return self.visit_open_copy(state, id, visit);
        }
        for epoch in process.epoch..=state.last_epoch {
            if process.phase == ACTIVE && (!state.is_member(id.0, epoch) || state.is_synced(id, epoch)) {
                continue;
            }
            state.visit_source_sets(id.0, &mut |sources| match self.try_copy(state, id, epoch, sources) {
                Some(next) if process.phase == ACTIVE => visit(Action::Join { process: id, sources }, next),
                Some(next) => visit(Action::Recover { process: id, sources }, next),
                None => {}
            });
            if self.splits_copies && !state.open_copy.is_open {
                let mut next = *state;
                next.open_copy = self.open_copy(&mut next, id, epoch);
                next.get_process_mut(id).is_copying = true;
                visit(Action::OpenCopy(id), next);
            }
        }
    }

    fn visit_open_copy(&self, state: &State, id: ProcessId, visit: Visit) {
        let process = state.get_process(id);
        if state.is_superseded(id.0, process.incarnation, process.known_incarnations) {
            return;
        }
        if self.check_replies(state, id, state.executors.map(|executor| executor.reply), state.open_copy) {
            let mut next = *state;
            self.complete_copy(&mut next, id, state.open_copy);
            next.open_copy = OpenCopy::default();
            next.executors.iter_mut().for_each(|executor| executor.reply = Reply::default());
            return visit(Action::CompleteCopy(id), next);
        }
        for source in state.iter_processes().filter(|s| s.0 != id.0 && !state.executors[s.0].reply.is_present) {
            let mut next = *state;
            if let Some(reply) = self.copy_from(&mut next, id, source, state.open_copy) {
                next.executors[source.0].reply = reply;
                visit(Action::CopyFrom(source), next);
            }
        }
    }

    fn visit_start_records(&self, state: &State, id: ProcessId, visit: Visit) {
        let mut next = *state;
        next.take_incarnation(id);
        let incarnation = next.get_process(id).incarnation;
        next.append_record(std::array::from_fn(|executor| state.is_member(executor, state.last_epoch)), incarnation);
        next.learn_view(id, 0, next.last_epoch);
        (next.get_process_mut(id).phase, next.get_process_mut(id).is_waiting) = (REGISTERED, true);
        if !self.has_heartbeat_fence || self.has_mutation("no_cosigners") {
            return visit(Action::LandStartRecord(id), next);
        }
        state.visit_source_sets(id.0, &mut |cosigners| {
            if cosigners.iter().flatten().count() == QUORUM_SIZE - 1 {
                let mut signed = next;
                for (executor, index) in cosigners.iter().enumerate() {
                    index.iter().for_each(|&index| signed.learn_view((executor, index), incarnation, 0));
                }
                visit(Action::LandStartRecord(id), signed);
            }
        });
    }

    fn visit_set_records(&self, state: &State, visit: Visit) {
        let old_members: [bool; 5] = std::array::from_fn(|executor| state.is_member(executor, state.last_epoch));
        let has_synced_disk =
            |executor: usize| (0..MAX_PROCESS_COUNT).any(|index| state.is_synced((executor, index), state.last_epoch));
        for bits in (0..32_u8).filter(|bits| bits.count_ones() as usize >= QUORUM_SIZE) {
            let members: [bool; 5] = std::array::from_fn(|executor| bits >> executor & 1 == 1);
            let is_addition = (0..EXECUTOR_COUNT).all(|executor| members[executor] || !old_members[executor]);
            let synced_count = (0..EXECUTOR_COUNT).filter(|&i| members[i] && has_synced_disk(i)).count();
            let min_synced_count = if self.has_mutation("removal_keeps_two_synced") { 2 } else { QUORUM_SIZE };
            if members != old_members && (is_addition || synced_count >= min_synced_count || self.has_override) {
                let mut next = *state;
                next.append_record(members, 0);
                visit(Action::LandSetRecord { members }, next);
            }
        }
    }

    /// Adds a message of `id` to a tally. Returns false if the tally then has a message of a superseded incarnation.
    fn count_message(&self, state: &mut State, id: ProcessId, index: usize) -> bool {
        let process = state.get_process(id);
        state.executors[id.0].counted[index] = process.incarnation + 1;
        let tally = &mut state.tallies[index];
        tally.known_incarnations |= process.known_incarnations;
        tally.epoch = if self.checks_refusal && index == 1 { tally.epoch.max(process.epoch) } else { 0 };
        self.is_tally_current(state, index, 0)
    }

    fn is_tally_current(&self, state: &State, index: usize, further_incarnations: u8) -> bool {
        let known = state.tallies[index].known_incarnations | further_incarnations;
        let is_current = |executor: usize| {
            let counted = state.executors[executor].counted[index];
            counted == 0 || !state.is_superseded(executor, counted - 1, known)
        };
        self.has_mutation("superseded_messages_count") || (0..EXECUTOR_COUNT).all(is_current)
    }

    fn visit_votes(&self, state: &State, id: ProcessId, version: usize, visit: Visit) {
        if state.tallies[version].is_complete || state.executors[id.0].counted[version] != 0 {
            return;
        }
        let mut cast_vote = |mut next: State| {
            if next.get_process(id).flags & !IS_PLAN_DURABLE != 0 || !self.count_message(&mut next, id, version) {
                return;
            }
            next.get_process_mut(id).flags |= HAS_VOTED;
            if next.executors.iter().filter(|executor| executor.counted[version] != 0).count() == QUORUM_SIZE {
                next.landing_count += 1;
                next.clear_tally(version);
                next.tallies[version].is_complete = true;
            }
            visit(Action::Vote { process: id, version }, next);
        };
        let mut next = *state;
        if !self.has_mutation("no_vote_fence") {
            next.read_blocks(id);
        }
        cast_vote(next);
        if self.has_heartbeat_fence {
            let peer_count = if self.has_mutation("three_heartbeats_fence") { 3 } else { 4 };
            state.visit_source_sets(id.0, &mut |peers| {
                if peers.iter().flatten().count() == peer_count {
                    let mut next = *state;
                    for (executor, index) in peers.iter().enumerate().filter_map(|(i, index)| Some((i, (*index)?))) {
                        let peer = state.get_process((executor, index));
                        next.learn_view(id, peer.known_incarnations, peer.epoch);
                    }
                    cast_vote(next);
                }
            });
        }
    }

    fn visit_close(&self, state: &State, id: ProcessId, visit: Visit) {
        let (mut next, flags) = (*state, state.get_process(id).flags);
        let is_open = !state.is_refused
            && state.executors[id.0].counted[1] == 0
            && flags & HAS_LANDING == 0
            && !self.withholds_close(flags);
        if is_open && self.count_message(&mut next, id, 1) {
            next.get_process_mut(id).flags |= HAS_CLOSED;
            next.executors[id.0].has_closed_after_vote = flags & HAS_VOTED != 0;
            visit(Action::Close(id), next);
        }
    }

    /// Stores the proposal of tally `index` at `id`, and counts the acknowledgement.
    fn try_accept_details(&self, state: &State, id: ProcessId, index: usize) -> Option<State> {
        let (mut next, details) = (*state, state.tallies[index].details);
        if details.value == 0 || state.executors[id.0].counted[index] != 0 || !state.is_member(id.0, details.epoch) {
            return None;
        }
        next.learn_view(id, details.incarnations, details.epoch);
        let process = next.get_process(id);
        let has_equal_view = (process.epoch, process.known_incarnations) == (details.epoch, details.incarnations);
        if process.flags & IS_SEALED != 0 && !self.has_mutation("sealed_member_accepts") {
            return None;
        }
        if next.has_exited(id) || !has_equal_view && !self.has_mutation("older_view_is_accepted") {
            return None;
        }
        next.get_process_mut(id).details = details;
        next.executors[id.0].counted[index] = 1;
        let ack_count = next.executors.iter().filter(|executor| executor.counted[index] != 0).count();
        if (0..EXECUTOR_COUNT).all(|i| !state.is_member(i, details.epoch) || next.executors[i].counted[index] != 0)
            || self.has_mutation("three_acknowledgements") && ack_count == QUORUM_SIZE
        {
            next.proven_values |= 1 << index;
            next.clear_tally(index);
        }
        Some(next)
    }

    /// Every member closes in one view. Returns that view, with the value that was accepted in the latest view.
    fn collect_closes(&self, state: &mut State, epoch: u8, closers: [Option<usize>; 5]) -> Option<Details> {
        if (0..EXECUTOR_COUNT).any(|executor| closers[executor].is_some() != state.is_member(executor, epoch)) {
            return None;
        }
        let ids = || closers.iter().enumerate().filter_map(|(executor, index)| Some((executor, (*index)?)));
        let named = state.epoch_incarnations[usize::from(epoch)];
        let incarnations = ids().fold(named, |all, id| all | state.get_process(id).known_incarnations);
        let mut latest = Details::default();
        for id in ids() {
            state.learn_view(id, incarnations, epoch);
            let member = state.get_process(id);
            if member.phase != ACTIVE || member.epoch > epoch || state.has_exited(id) || !state.is_synced(id, epoch) {
                return None;
            }
            latest = latest.max(member.details);
        }
        Some(Details { epoch, incarnations, value: latest.value })
    }

    /// Marks the closes whose slots precede the bound, and returns the value of the highest slot.
    fn write_close_slots(&self, state: &mut State, epoch: u8, closers: [Option<usize>; 5]) -> u8 {
        let has_late_record = (1..=epoch).contains(&state.bound_epoch) && !self.has_mutation("close_precedes_record");
        let (mut has_early_close, mut has_late_close) = (false, false);
        for id in closers.iter().enumerate().filter_map(|(executor, index)| Some((executor, (*index)?))) {
            let is_late = has_late_record || state.get_process(id).flags & HAS_PASSED_BOUND != 0;
            state.get_process_mut(id).flags |= if is_late { 0 } else { HAS_CLOSED };
            (has_early_close, has_late_close) = (has_early_close || !is_late, has_late_close || is_late);
        }
        let is_early = if self.has_mutation("lowest_slot_wins") { has_early_close } else { !has_late_close };
        EARLY_VALUE + u8::from(!is_early)
    }

    /// `id` verifies the blocks through the bound with two peers, and exports if it has no undecided early close.
    fn visit_exports(&self, state: &State, id: ProcessId, visit: Visit) {
        if state.bound_epoch == 0 {
            return visit(Action::PassBound, State { bound_epoch: state.last_epoch + 1, ..*state });
        }
        state.visit_source_sets(id.0, &mut |peers| {
            if peers.iter().flatten().count() != QUORUM_SIZE - 1 {
                return;
            }
            let mut next = State { has_export: true, ..*state };
            next.learn_view(id, 0, state.bound_epoch - 1);
            next.get_process_mut(id).flags |= HAS_PASSED_BOUND;
            for peer in peers.iter().enumerate().filter_map(|(executor, index)| Some((executor, (*index)?))) {
                next.learn_view(id, state.get_process(peer).known_incarnations, 0);
                next.get_process_mut(peer).flags |=
                    if self.has_mutation("peers_forget_slot") { 0 } else { HAS_PASSED_BOUND };
            }
            let process = next.get_process(id);
            let is_synced = next.is_synced(id, process.epoch) || self.has_mutation("any_executor_exports");
            let has_early_close = process.flags & HAS_CLOSED != 0 && !self.has_mutation("export_ignores_closes");
            if is_synced && !has_early_close && !next.has_exited(id) {
                visit(Action::Export(id), next);
            }
        });
    }

    /// All provers of one view compute one value, so a view has one proposal.
    fn visit_proposals(&self, state: &State, epoch: u8, closers: [Option<usize>; 5], visit: Visit) {
        let mut collected = *state;
        let Some(latest) = self.collect_closes(&mut collected, epoch, closers) else { return };
        let view_bit = 1_u8.checked_shl(latest.incarnations.into()).expect("details allows at most three starts");
        if state.proposed_views[usize::from(epoch)] & view_bit != 0 && !self.has_mutation("close_changes_in_view") {
            return;
        }
        collected.proposed_views[usize::from(epoch)] |= view_bit;
        let is_bound = latest.value != 0 && !self.has_mutation("accepted_value_is_ignored");
        // The two values are interchangeable, so the first proposal has value 1.
        let max_value = if state.proposed_views == [0; 4] { 1 } else { 2 };
        let values =
            match (is_bound, self.checks_export.then(|| self.write_close_slots(&mut collected, epoch, closers))) {
                (true, _) => latest.value..=latest.value,
                (false, Some(value)) => value..=value,
                (false, None) => 1..=max_value,
            };
        for value in values {
            let (mut next, index) = (collected, usize::from(value - 1));
            next.clear_tally(index);
            next.tallies[index].details = Details { value, ..latest };
            visit(Action::ProposeDetails { epoch, value }, next);
        }
    }

    fn visit_details(&self, state: &State, id: ProcessId, visit: Visit) {
        for epoch in state.get_process(id).epoch..=state.last_epoch {
            if (0..EXECUTOR_COUNT).find(|&executor| state.is_member(executor, epoch)) == Some(id.0) {
                state.visit_source_sets(id.0, &mut |mut closers| {
                    closers[id.0] = Some(id.1);
                    self.visit_proposals(state, epoch, closers, visit);
                });
            }
        }
        for index in 0..2 {
            if let Some(next) = self.try_accept_details(state, id, index) {
                visit(Action::AcceptDetails { process: id, value: index as u8 + 1 }, next);
            }
        }
    }

    fn visit_refusal_proofs(&self, state: &State, visit: Visit) {
        let has_closed = |executor: usize| state.executors[executor].counted[1] != 0;
        let close_count = (0..EXECUTOR_COUNT).filter(|&executor| has_closed(executor)).count();
        let nonvoter_count = (0..5).filter(|&i| has_closed(i) && !state.executors[i].has_closed_after_vote).count();
        let has_open_votes = state.executors.iter().any(|executor| executor.counted[0] != 0);
        let has_expired = state.landing_count == 0 && !has_open_votes;
        if close_count < QUORUM_SIZE || nonvoter_count < QUORUM_SIZE && !has_expired {
            return;
        }
        let first_epoch = if self.has_mutation("prover_ignores_epochs") { 0 } else { state.tallies[1].epoch };
        for epoch in first_epoch..=state.last_epoch {
            let is_complete = (0..EXECUTOR_COUNT).all(|i| !state.is_member(i, epoch) || has_closed(i))
                || self.has_mutation("three_closes")
                || self.has_mutation("four_closes") && close_count >= 4;
            if is_complete && self.is_tally_current(state, 1, state.epoch_incarnations[usize::from(epoch)]) {
                let mut next = State { is_refused: true, ..*state };
                next.clear_tally(1);
                return visit(Action::ProveRefusal { epoch }, next);
            }
        }
    }

    fn visit_faults(&self, state: &State, id: ProcessId, visit: Visit) {
        let process = state.get_process(id);
        // Without a record, the wait counts from this step.
        let is_waiting = self.has_mutation("no_start_record");
        let flags = process.flags & !HANDOVER_FLAGS;
        let disk = Process { phase: STARTING, incarnation: 0, flags, is_waiting, is_copying: false, ..process };
        let empty_disk = Process { phase: STARTING, flags: IS_EMPTY, is_waiting, ..Process::default() };
        let mut replace_process = |action: Action, index: usize, process: Process, is_disk_fault: bool| {
            let mut next = *state;
            next.executors[id.0].processes[index] = process;
            next.disk_fault_count += u8::from(is_disk_fault);
            next.restart_count += u8::from(!is_disk_fault);
            visit(action, next);
        };
        if state.disk_fault_count < self.max_disk_fault_count {
            let free_index = state.executors[id.0].processes.iter().position(|process| process.phase == ABSENT);
            if self.only_loses_disks {
                if !process.is_copying && process.flags & IS_EMPTY == 0 {
                    replace_process(Action::LoseDisk(id), id.1, empty_disk, true);
                }
            } else if let Some(index) = free_index {
                replace_process(Action::CopyDisk(id), index, disk, true);
                replace_process(Action::AddEmptyDisk(id.0), index, empty_disk, true);
            }
        }
        if state.restart_count < self.max_restart_count && process.phase != STARTING && !process.is_copying {
            replace_process(Action::Restart(id), id.1, disk, false);
        }
    }
}

impl Model for EpochModel {
    type State = State;
    type Action = Action;

    fn list_initial_states(&self) -> Vec<State> {
        let mut state = State::default();
        for (index, executor) in state.executors.iter_mut().enumerate() {
            executor.processes[0] = Process { phase: ACTIVE, synced_epoch: 1, ..Process::default() };
            (executor.memberships, executor.has_omitting_node) = (1, index < self.omitting_node_count);
        }
        for executor in &mut state.executors[..self.empty_disk_count] {
            executor.processes[0] = Process { phase: STARTING, flags: IS_EMPTY, ..Process::default() };
        }
        // The cluster may begin with a smaller in-sync set, which saves one record in every trace.
        let min_member_count = if self.checks_refusal || self.has_override { QUORUM_SIZE } else { EXECUTOR_COUNT };
        let create_state = |bits: u8| {
            let mut initial = state;
            (0..EXECUTOR_COUNT).for_each(|executor| initial.executors[executor].memberships = bits >> executor & 1);
            initial
        };
        let sets = (0..32_u8).rev().filter(|bits| bits.count_ones() as usize >= min_member_count);
        sets.filter(|bits| [0, bits.count_ones()].contains(&self.first_member_count)).map(create_state).collect()
    }

    fn visit_successors(&self, state: &State, visit: &mut dyn FnMut(Action, State)) {
        let can_append = state.last_epoch < self.max_record_count;
        for id in state.iter_processes() {
            self.visit_faults(state, id, visit);
            let process = state.get_process(id);
            if state.has_exited(id) {
                continue;
            }
            self.visit_copies(state, id, visit);
            if process.phase == STARTING && can_append && !process.is_copying {
                self.visit_start_records(state, id, visit);
            }
            if process.phase == ACTIVE {
                self.visit_handover(state, id, visit);
            }
            if process.phase == ACTIVE && self.checks_details {
                self.visit_details(state, id, visit);
                if self.checks_export && !state.has_export {
                    self.visit_exports(state, id, visit);
                }
            } else if process.phase == ACTIVE {
                if state.is_refused || !self.has_late_votes {
                    self.visit_votes(state, id, 0, visit);
                }
                match self.checks_refusal {
                    true => self.visit_close(state, id, visit),
                    false if self.has_handover => {}
                    false => self.visit_votes(state, id, 1, visit),
                }
            }
        }
        if can_append {
            self.visit_plan_record(state, visit);
        }
        if self.checks_refusal && !self.checks_details {
            self.visit_refusal_proofs(state, visit);
        }
        if can_append && self.has_set_records && (self.checks_refusal || self.has_override) {
            self.visit_set_records(state, visit);
        }
        if self.has_override && state.landing_count == 1 && !state.is_purged {
            self.visit_old_blocks(state, visit);
        }
        let is_waiting = state.iter_processes().any(|id| state.get_process(id).is_waiting);
        if state.interval_count < self.max_interval_count && is_waiting {
            let mut next = State { fence_epoch: state.last_epoch, ..*state };
            (next.interval_count, next.has_earlier_landing) = (state.interval_count + 1, state.landing_count > 0);
            for index in (0..if self.checks_refusal { 1 } else { 2 }).filter(|&i| !state.tallies[i].is_complete) {
                next.clear_tally(index);
            }
            state.iter_processes().for_each(|id| next.get_process_mut(id).is_waiting = false);
            visit(Action::EndInterval, next);
        }
    }

    fn canonicalize_state(&self, mut state: State) -> State {
        state.executors.iter_mut().for_each(|executor| executor.processes.sort_unstable_by(|a, b| b.cmp(a)));
        state.executors.sort_unstable();
        state
    }

    fn find_violation(&self, state: &State) -> Option<&'static str> {
        if let Some(violation) = self.find_handover_violation(state) {
            return Some(violation);
        }
        match (state.landing_count, state.is_refused) {
            (1, _) if self.empty_disk_count > 0 => Some("the cluster lands an intent again (expected)"),
            (2.., _) => Some("the id lands twice"),
            (1, true) if self.checks_stop => Some("an id lands after a final stop"),
            (1, true) => Some("a refused id lands"),
            _ if state.has_export && state.proven_values & EARLY_VALUE != 0 => Some("an export lacks a refusal"),
            _ => (state.proven_values.count_ones() > 1).then_some("two proofs have different details"),
        }
    }
}

fn main() {
    let property = read_argument("property", "refusal".to_owned());
    check_model(&EpochModel {
        mutation: read_argument("mutation", String::new()),
        checks_refusal: property != "landing",
        checks_stop: property == "stop",
        has_override: read_argument("override", false),
        checks_details: property == "details" || property == "export",
        checks_export: property == "export",
        max_disk_fault_count: read_argument("disk_faults", 2),
        only_loses_disks: read_argument("only_lost_disks", false),
        max_restart_count: read_argument("restarts", 0),
        max_record_count: read_argument("records", 2),
        max_interval_count: read_argument("intervals", 1),
        omitting_node_count: read_argument("omitting_nodes", 0),
        splits_copies: read_argument("split_copies", false),
        has_heartbeat_fence: read_argument("heartbeat_fence", false),
        has_late_votes: read_argument("late_votes", property == "stop"),
        empty_disk_count: read_argument("empty_disks", 0),
        first_member_count: read_argument("first_members", 0),
        has_set_records: read_argument("set_records", true),
        has_handover: read_argument("handover", false),
    });
}
