//! Starts batches, finds those that an input is for, and splits them.

use std::cmp::Reverse;

use quorate_rules::{IntentKind, MAX_MEMBER_COUNT, MemberSet, RefusedRequest};
use quorate_types::{ExecutorIndex, IntentKey, KeyPrefix, Request};
use quorate_wire::{Lookup, TieBreaker};
use smallvec::SmallVec;

use super::{Shard, SharedQueries};
use crate::batch::Batch;
use crate::candidate::Candidate;
use crate::intent::Client;
use crate::intent_index::IntentIndex;
use crate::table::Entry;

/// A batch acts on its earliest deadline. That costs no member more than its remaining time divided by this.
const REMAINING_TIME_PER_DEADLINE_SPREAD: u64 = 32;

/// A request that a client has sent to this executor.
pub struct ClientRequest<W> {
    pub request: Request,
    pub waiter: W,
    pub timeout_us: u64,
}

/// The items of an input that are for the members of one batch.
pub(super) struct Group {
    pub index: IntentIndex,
    members: MemberSet,
    /// By position in the batch.
    item_indexes: [u32; MAX_MEMBER_COUNT],
}

impl Group {
    /// Returns the items in the order of their members.
    pub fn iter_item_indexes(&self) -> impl Iterator<Item = usize> {
        self.members.iter().map(|position| self.item_indexes[position] as usize)
    }

    pub fn get_first_item_index(&self) -> usize {
        self.iter_item_indexes().next().expect("a group has an item")
    }
}

#[derive(Default)]
pub(super) struct Grouping {
    pub groups: SmallVec<[Group; 2]>,
    /// The items that their intents must get alone.
    pub single_indexes: SmallVec<[usize; MAX_MEMBER_COUNT]>,
}

/// The source of the requests of a new batch.
#[derive(Clone, Copy)]
pub(super) struct Origin {
    pub sender: ExecutorIndex,
    pub is_ingress: bool,
    /// `None` for the requests of clients.
    pub tie_breaker: Option<TieBreaker>,
}

impl<W, Q: SharedQueries> Shard<W, Q> {
    /// Drains `calls`, and starts or joins their intents, as batches where possible. Each waiter gets one answer: after its
    /// timeout that is `Pending`, once a log has the intent. `on_start` gets the request of each new intent.
    pub fn handle_client_requests(&mut self, calls: &mut Vec<ClientRequest<W>>, mut on_start: impl FnMut(&Request)) {
        let time_ms = self.get_cluster_time_us() / 1000;
        // The builds of light tokens overtake a backlog, so they have batches of their own.
        let has_backlog = self.has_backlog();
        let tokens = calls.iter().filter(|_| has_backlog).map(|call| call.request.token);
        let light_tokens: SmallVec<[_; 4]> = tokens.filter(|&token| self.is_light_token(token)).collect();
        let get_class = |ClientRequest { request, .. }: &ClientRequest<W>| {
            let (flags, is_live) = (request.flags, time_ms < request.deadline_ms);
            let pinned_slot = (is_live || flags.is_slot_bound).then_some(request.pinned_slot);
            let urgency = is_live.then(|| (flags.priority, light_tokens.contains(&request.token)));
            (Reverse(urgency), pinned_slot, flags.is_slot_bound, flags.is_dry_run)
        };
        calls.sort_by_key(|call| (get_class(call), call.request.deadline_ms));
        let mut calls = calls.drain(..);
        while let [first, ..] = calls.as_slice() {
            let first_ms = first.request.deadline_ms.max(time_ms);
            let last_ms = first_ms + (first_ms - time_ms) / REMAINING_TIME_PER_DEADLINE_SPREAD;
            let fits = |call: &&_| get_class(call) == get_class(first) && call.request.deadline_ms <= last_ms;
            let member_count = calls.as_slice().iter().take(MAX_MEMBER_COUNT).take_while(fits).count();
            let origin = Origin { sender: self.shared.cluster.get_own_index(), is_ingress: true, tie_breaker: None };
            let requests = calls.by_ref().take(member_count);
            let requests = requests.map(|call| (call.request, Some((call.waiter, call.timeout_us))));
            self.start_intents(origin, requests, &mut on_start);
        }
    }

    fn get_cluster_time_us(&self) -> u64 {
        self.now_us.saturating_add_signed(self.shared.view.clock_offset_us)
    }

    /// Makes one batch of those `requests` whose intents are new here, and passes each other to its intent. A request of a
    /// client comes with its waiter and its timeout.
    pub(super) fn start_intents(
        &mut self,
        origin: Origin,
        requests: impl ExactSizeIterator<Item = (Request, Option<(W, u64)>)>,
        mut on_start: impl FnMut(&Request),
    ) {
        let (may_batch, mut singles) = (requests.len() > 1, SmallVec::<[_; 1]>::new());
        let capacity = if may_batch { requests.len() } else { 0 };
        // The intents whose look-ups are deferred form the second, and so delay no others.
        let mut batches = [capacity, 0].map(|capacity| (Batch::with_capacity(capacity), Vec::new()));
        let mut shared_prefixes = Vec::new();
        for (request, waiter) in requests {
            let key = request.key;
            let is_member = may_batch
                && self.is_prefix_unused(key.to_prefix())
                && batches.iter().all(|(batch, _)| self.may_join_batch(&request, batch));
            let is_new = is_member || !self.has_intent(key) && !batches.iter().any(|(batch, _)| batch.has_key(key));
            let lookup = is_new.then(|| self.queries.find_outcome(key));
            if matches!(lookup, Some(Lookup::Absent | Lookup::Deferred)) {
                on_start(&request);
            }
            let candidate = Candidate::new(&*self.queries, request, origin.sender);
            let client = waiter.map(|(waiter, timeout_us)| self.create_request_client(&candidate, waiter, timeout_us));
            match lookup {
                Some(lookup @ (Lookup::Absent | Lookup::Deferred)) if is_member => {
                    let awaits_lookup = matches!(lookup, Lookup::Deferred);
                    let (batch, clients) = &mut batches[usize::from(awaits_lookup)];
                    clients.extend(client.map(|client| Client { member_position: batch.names.len() as u8, ..client }));
                    batch.has_expired_start = self.has_expired(candidate.request.deadline_ms);
                    batch.add_member(candidate, awaits_lookup);
                }
                lookup => {
                    if let Some(lookup) = lookup {
                        self.insert_intent(key, lookup, origin.tie_breaker);
                        let is_shared = batches.iter().any(|(batch, _)| batch.has_prefix(key.to_prefix()));
                        shared_prefixes.extend(is_shared.then(|| key.to_prefix()));
                    }
                    singles.push((candidate, client));
                }
            }
        }
        for (batch, clients) in batches.into_iter().filter(|(batch, _)| !batch.names.is_empty()) {
            self.insert_batch(origin, batch, clients);
        }
        shared_prefixes.into_iter().for_each(|prefix| _ = self.share_prefix(prefix, &mut Default::default()));
        for (candidate, mut client) in singles {
            if let Some((index, member_position)) = self.find_batch_for_client(&candidate.request)
                && let Some(client) = client.take()
            {
                self.update_intent(index, |intent, _| intent.join_client(Client { member_position, ..client }));
                continue;
            }
            self.load_and_update(candidate.request.key, |intent, context| match client {
                Some(client) => intent.handle_client_request(context, client, candidate),
                None => intent.handle_peer_request(context, candidate, origin.is_ingress),
            });
        }
    }

    pub(super) fn has_expired(&self, deadline_ms: u64) -> bool {
        deadline_ms.saturating_mul(1000) <= self.get_cluster_time_us()
    }

    /// Returns the batch that has the intent of a client's `request`, and its position, if the intent can stay there.
    fn find_batch_for_client(&self, request: &Request) -> Option<(IntentIndex, u8)> {
        let (index, batch, position) = self.find_member(request.key.to_prefix())?;
        let Entry { header, intent } = self.intents.get(index)?;
        let is_known = batch.open.get(position).is_some_and(|member| member.candidate.request == *request);
        let is_expired = self.has_expired(request.deadline_ms.max(header.deadline_ms?));
        let is_member = (batch.names[position].key, header.kind) == (request.key, IntentKind::from_request(request));
        (is_member && intent.permits_client(is_known, is_expired)).then_some((index, position as u8))
    }

    /// Returns whether `request` acts as those of `batch` do, and has another prefix.
    fn may_join_batch(&self, request: &Request, batch: &Batch) -> bool {
        let is_alike = |first: &Request| match (batch.has_expired_start, self.has_expired(request.deadline_ms)) {
            (false, false) => (first.pinned_slot, first.flags) == (request.pinned_slot, request.flags),
            (true, true) => IntentKind::from_request(first) == IntentKind::from_request(request),
            _ => false,
        };
        !request.flags.is_dry_run
            && batch.open.first().is_none_or(|first| is_alike(&first.candidate.request))
            && !batch.has_prefix(request.key.to_prefix())
    }

    /// Returns whether this executor has had no input about an intent with `prefix`.
    fn is_prefix_unused(&self, prefix: KeyPrefix) -> bool {
        self.intents.iter_by_prefix(prefix).next().is_none() && !self.early_messages.has_prefix(prefix)
    }

    /// Makes one batch of the unknown intents among `item_indexes` of a peer's `members`, and removes their items. Returns its
    /// index and its first item, which the caller must deliver.
    pub(super) fn start_closing_batch(
        &mut self,
        members: &[(IntentKey, RefusedRequest)],
        item_indexes: &mut SmallVec<[usize; MAX_MEMBER_COUNT]>,
    ) -> Option<(IntentIndex, usize)> {
        let (mut batch, mut first_item_index) = (Batch::with_capacity(0), None);
        item_indexes.retain(|&mut item_index| {
            let (key, request) = &members[item_index];
            if request.pinned_slot.is_none()
                || !self.is_prefix_unused(key.to_prefix())
                || batch.has_prefix(key.to_prefix())
            {
                return true;
            }
            let lookup = self.queries.find_outcome(*key);
            if !matches!(lookup, Lookup::Absent) {
                self.insert_intent(*key, lookup, None);
                return true;
            }
            batch.add_closing_member(*key, request.clone());
            first_item_index.get_or_insert(item_index);
            false
        });
        let (item_index, index) = (first_item_index?, self.insert_members(&batch, None));
        self.update_voting(index, |voting, context| {
            voting.set_refused_request(&members[item_index].1);
            context.header.set_batch(Box::new(batch));
        });
        Some((index, item_index))
    }

    /// Inserts the intent that stands for `batch`, and counts its members.
    fn insert_members(&mut self, batch: &Batch, tie_breaker: Option<TieBreaker>) -> IntentIndex {
        let index = self.insert_intent(batch.names[0].key, Lookup::Absent, tie_breaker);
        for name in &batch.names[1..] {
            self.intents.insert_member(name.key, index);
            self.shared.unfinished.total_count += 1;
            self.shared.retries.count_intent();
        }
        let tokens = batch.open.iter().skip(1).filter_map(|member| member.candidate.request.token);
        tokens.for_each(|token| self.shared.unfinished.assign_intent(token));
        index
    }

    /// The request of a single intent has no room for the builders.
    fn choose_tie_breaker(&self, batch: &Batch) -> TieBreaker {
        let (mut tie_breaker, view) = (TieBreaker::from_key(batch.names[0].key), &self.shared.view);
        if batch.names.len() > 1 && self.shared.build_queue.is_deferring(self.now_us) {
            let impaired =
                view.delayed | view.lagging | view.unable_to_submit | self.shared.get_divergent_peers(self.now_us);
            tie_breaker.builders = self.build_shares.choose_builders(&self.shared.cluster, impaired);
        }
        tie_breaker
    }

    fn insert_batch(&mut self, origin: Origin, batch: Batch, clients: Vec<Client<W>>) {
        let (candidate, mut clients) = (batch.open[0].candidate.clone(), clients.into_iter());
        let tie_breaker = origin.tie_breaker.unwrap_or_else(|| self.choose_tie_breaker(&batch));
        if origin.is_ingress && !batch.has_expired_start {
            self.build_shares.count_batch(
                (&self.shared.cluster, &self.shared.view),
                origin.sender,
                tie_breaker,
                batch.names.len(),
            );
        }
        let index = self.insert_members(&batch, Some(tie_breaker));
        self.update_intent(index, |intent, context| {
            intent.set_lookup_count(batch.list_awaited_lookups().count_members());
            context.header.set_batch(Box::new(batch));
            // An intent with a deadline counts as known, and would not take an expired request.
            let deadline_ms = context.header.deadline_ms.take().expect("every member has a request");
            match clients.next() {
                Some(client) => intent.handle_client_request(context, client, candidate),
                None => intent.handle_peer_request(context, candidate, origin.is_ingress),
            }
            context.header.update_deadline(deadline_ms);
            clients.for_each(|client| intent.add_client(client));
        });
    }

    pub(super) fn find_batch(&self, index: IntentIndex) -> Option<&Batch> {
        self.intents.get(index)?.header.batch.as_deref()
    }

    /// Sorts `items`, each an index with a prefix, by batch. `permits` gets an item's index, a batch and the position of the
    /// member with the item's prefix, and says whether the member can take the item and stay in the batch.
    pub(super) fn group_items(
        &self,
        items: impl Iterator<Item = (usize, KeyPrefix)>,
        permits: impl Fn(usize, &Batch, usize) -> bool,
    ) -> Grouping {
        let (mut grouping, mut previous) = (Grouping::default(), None::<(IntentIndex, &Batch, usize)>);
        for (item_index, prefix) in items {
            // Items usually come in the order of the members, which saves the look-up.
            let next = previous.map(|(index, batch, position)| (index, batch, position + 1));
            let next =
                next.filter(|(_, batch, at)| batch.names.get(*at).is_some_and(|name| name.key.to_prefix() == prefix));
            let member = next.or_else(|| self.find_member(prefix));
            previous = member.or(previous);
            let Some((index, _, position)) = member.filter(|&(_, batch, at)| permits(item_index, batch, at)) else {
                grouping.single_indexes.push(item_index);
                continue;
            };
            let groups = &mut grouping.groups;
            let group_index = groups.iter().rposition(|group| group.index == index).unwrap_or_else(|| {
                groups.push(Group { index, members: MemberSet::default(), item_indexes: Default::default() });
                groups.len() - 1
            });
            let group = &mut groups[group_index];
            if group.members.contains(position) {
                grouping.single_indexes.push(item_index);
            } else {
                group.members.insert(position);
                group.item_indexes[position] = item_index as u32;
            }
        }
        grouping
    }

    /// Returns the member of a batch that has `prefix`, unless another intent has that too.
    fn find_member(&self, prefix: KeyPrefix) -> Option<(IntentIndex, &Batch, usize)> {
        let mut indexes = self.intents.iter_by_prefix(prefix);
        let index = indexes.next().filter(|_| indexes.next().is_none())?;
        let batch = self.find_batch(index)?;
        Some((index, batch, batch.names.iter().position(|name| name.key.to_prefix() == prefix)?))
    }

    pub(super) fn is_group_complete(&self, group: &Group) -> bool {
        self.find_batch(group.index).is_some_and(|batch| group.members == MemberSet::from_count(batch.names.len()))
    }

    /// Returns the index of an intent that stands for exactly the members of `group`.
    pub(super) fn isolate_group(&mut self, group: &Group) -> IntentIndex {
        self.isolate_members(group.index, group.members)
    }

    /// Returns the index of an intent that stands for no other key than the one with `prefix` at `index`.
    pub(super) fn isolate_prefix(&mut self, index: IntentIndex, prefix: KeyPrefix) -> IntentIndex {
        let find_position = |batch: &Batch| batch.names.iter().position(|name| name.key.to_prefix() == prefix);
        match self.find_batch(index).and_then(find_position) {
            Some(position) => self.isolate_members(index, MemberSet::from_position(position)),
            None => index,
        }
    }

    /// Returns the index of the intent `key` if that is in memory, after it has left any batch.
    pub(super) fn isolate_intent(&mut self, key: IntentKey) -> Option<IntentIndex> {
        self.intents.find_index(key).map(|index| self.isolate_prefix(index, key.to_prefix()))
    }

    fn isolate_members(&mut self, index: IntentIndex, members: MemberSet) -> IntentIndex {
        let member_count = self.find_batch(index).expect("the members were just found").names.len();
        let Some(leaving) = members.find_leaving_members(member_count) else { return index };
        let new_index = self.split_batch(index, leaving);
        if leaving == members { new_index } else { index }
    }

    /// Gives each member of the batch at `index`, if that is one, a state of its own. If some await their look-ups, it only
    /// separates those from the others.
    pub(super) fn dissolve_batch(&mut self, index: IntentIndex) {
        if let Some(batch) = self.find_batch(index).filter(|batch| batch.awaits_lookup()) {
            self.isolate_members(index, batch.list_awaited_lookups());
            return;
        }
        for position in (1..self.find_batch(index).map_or(0, |batch| batch.names.len())).rev() {
            self.split_batch(index, MemberSet::from_position(position));
        }
    }

    /// Moves the `leaving` members, of which none is the first, to a copy of the batch's state. Returns its index.
    fn split_batch(&mut self, index: IntentIndex, leaving: MemberSet) -> IntentIndex {
        let Entry { header, intent } = self.intents.get_mut(index).expect("the batch was just found");
        let mut batch = header.batch.take().expect("the batch was just found");
        let moved = batch.extract_members(leaving);
        header.set_batch(batch);
        let (mut header, intent) = (header.copy_for_key(moved.names[0].key), intent.split_off(&moved, leaving));
        header.set_batch(Box::new(moved));
        let new_index = self.intents.insert_split(index, Entry { header, intent });
        let waiters = &mut self.shared.sync_waiters;
        for position in (0..waiters.len()).rev() {
            if waiters[position].1 == index {
                waiters.insert(position, (waiters[position].0, new_index));
            }
        }
        self.update_intent(index, |_, _| ());
        self.update_intent(new_index, |intent, context| {
            intent.get_voting_mut().into_iter().for_each(|voting| voting.join_queues(context))
        });
        new_index
    }
}
