//! Checks every promise for one intent.

use quorate_cluster::{FaultKind, Groups};
use quorate_config::Topology;
use quorate_transaction::SlotState;
use quorate_types::{ExecutorIndex, IntentKey};

use crate::checker::availability::Availability;
use crate::checker::certificate::{Delays, PriceSource, Reachability, Submission};
use crate::checker::deadline::{SentCopy, Timeliness};
use crate::checker::evidence::{Arrival, Observation, Verdict};
use crate::checker::expected::ExpectedTransactions;
use crate::checker::signatures::SignatureVerifier;
use crate::checker::statistics::Findings;
use crate::checker::timeline::FaultIndex;
use crate::checker::violation::{Violation, ViolationKind};
use crate::load::history::{Header, Purpose, RequestContent, Response, SignaturePrefix};

/// The wall clock and the monotonic clock of one machine are read separately, and times are cut to microseconds.
const CLOCK_READ_TOLERANCE_US: i64 = 100;

/// What all intents of a run share.
pub(crate) struct RunContext<'a> {
    pub header: &'a Header,
    pub delays: Delays,
    pub groups: &'a Groups,
    /// By group index.
    pub group_contexts: Vec<GroupContext<'a>>,
    pub expected: &'a ExpectedTransactions,
    /// Whether the histories hold every request that the cluster ever got.
    pub has_all_requests: bool,
    pub clock_tolerance_us: i64,
}

/// What happened to one group.
pub(crate) struct GroupContext<'a> {
    pub faults: FaultIndex,
    pub availability: Availability<'a>,
}

impl RunContext<'_> {
    pub fn get_topology(&self) -> &Topology {
        &self.header.workload.topology
    }
}

/// All evidence about one intent. Both slices are in the order of time.
pub(crate) struct Intent<'a> {
    pub run: &'a RunContext<'a>,
    pub key: IntentKey,
    /// That of the key's owner.
    pub group_index: usize,
    pub observations: &'a [Observation],
    pub arrivals: &'a [Arrival],
    /// One slot's true state, with the accounts of every request that pins it. Many intents share it.
    pub shared_state: Option<&'a SlotState>,
}

impl Intent<'_> {
    pub fn check_promises(&self, verifier: &SignatureVerifier, findings: &mut Findings) {
        self.check_single_landing(findings);
        let Some(first) = self.observations.first() else { return self.check_unrequested(findings) };
        if first.attempt.purpose == Purpose::Preloaded {
            return self.check_preloaded(first.attempt.intent_number, findings);
        }
        self.check_submissions(verifier, findings);
        self.check_answers_agree(findings);
        self.check_answers_against_ledger(findings);
    }

    pub fn get_group(&self) -> &GroupContext<'_> {
        &self.run.group_contexts[self.group_index]
    }

    /// Returns the sender's index, unless it is in another group.
    fn find_sender_index(&self, arrival: &Arrival) -> Option<ExecutorIndex> {
        let (group_index, index) = self.run.groups.split_number(arrival.sender.into());
        (group_index == self.group_index).then_some(index)
    }

    pub fn find_landing(&self) -> Option<&Arrival> {
        self.arrivals.iter().find(|arrival| arrival.verdict == Verdict::Accepted)
    }

    pub fn get_requests(&self) -> impl Iterator<Item = &Observation> + Clone {
        self.observations.iter().filter(|observation| observation.attempt.has_request())
    }

    pub fn get_final_answers(&self) -> impl Iterator<Item = &Observation> + Clone {
        self.observations.iter().filter(|observation| observation.attempt.response.is_final())
    }

    /// Returns the intent's trigger and its second, unless it lies in the warm-up.
    pub fn find_timed_trigger(&self) -> Option<(&Observation, usize)> {
        let trigger = self.get_requests().find(|request| request.attempt.purpose == Purpose::Trigger)?;
        let second = (trigger.attempt.scheduled_at_us - self.run.header.origin_us).div_euclid(1_000_000);
        Some((trigger, usize::try_from(second).ok()?))
    }

    fn build_violation(&self, kind: ViolationKind, detail: String) -> Violation {
        let intent_id = match self.observations.first() {
            Some(observation) => self.run.header.to_intent_id(&observation.attempt),
            None => format!("key:{}", self.key),
        };
        Violation { promise: kind.get_promise(), kind, intent_id, detail }
    }

    fn report(&self, findings: &mut Findings, kind: ViolationKind, detail: String) {
        findings.add_violation(self.build_violation(kind, detail));
    }

    fn get_executor_name(&self, index: ExecutorIndex) -> &str {
        self.run.groups.get_topologies()[self.group_index]
            .get_executor_names()
            .get(index)
            .map_or("no executor", String::as_str)
    }

    fn format_time(&self, time_us: i64) -> String {
        format!("{:.4} s", (time_us - self.run.header.origin_us) as f64 / 1e6)
    }

    fn describe_arrival(&self, arrival: &Arrival) -> String {
        let sender = self.run.groups.get_executor_name(arrival.sender.into()).expect("senders are validated");
        let time = self.format_time(arrival.time_us);
        let signature = SignaturePrefix::from_signature(&arrival.signature);
        format!("signature {signature} from {sender} arrived at {time} ({:?}, slot {})", arrival.verdict, arrival.slot)
    }

    fn describe_answer(&self, Observation { attempt, clock, .. }: &Observation) -> String {
        let executor = self.get_executor_name(attempt.executor_index.map_or(usize::MAX, usize::from));
        let answer = match attempt.response {
            Response::Submitted { signature, slot, is_conflict } => {
                format!("submitted (signature {signature}, slot {slot}, conflict {is_conflict})")
            }
            Response::Refused(reason) => format!("refused ({reason})"),
            response => response.to_code().to_owned(),
        };
        let time = self.format_time(attempt.get_answered_at_us() + clock.offset_us);
        format!("{executor} answered a {:?} with {answer} at {time}", attempt.purpose)
    }

    fn check_single_landing(&self, findings: &mut Findings) {
        let mut landings = self.arrivals.iter().filter(|arrival| arrival.verdict == Verdict::Accepted);
        let describe_pair =
            |first, second| format!("{}; {}", self.describe_arrival(first), self.describe_arrival(second));
        if let (Some(first), Some(second)) = (landings.next(), landings.next()) {
            self.report(findings, ViolationKind::SecondLanding, describe_pair(first, second));
        } else if let Some(second) = self.arrivals.iter().find(|arrival| arrival.digest != self.arrivals[0].digest) {
            self.report(findings, ViolationKind::SecondVersion, describe_pair(&self.arrivals[0], second));
        }
    }

    fn check_unrequested(&self, findings: &mut Findings) {
        findings.foreign_intent_count += 1;
        if self.run.has_all_requests {
            self.report(findings, ViolationKind::UnrequestedSubmission, self.describe_arrival(&self.arrivals[0]));
        }
    }

    fn check_preloaded(&self, index: u64, findings: &mut Findings) {
        if let Some(arrival) = self.arrivals.first() {
            let detail = format!("the intent finished before the run; {}", self.describe_arrival(arrival));
            self.report(findings, ViolationKind::SecondLanding, detail);
        }
        let expected =
            quorate_storage::create_preloaded_outcome(index).get_signature().map(SignaturePrefix::from_signature);
        if let Some(answer) = self.get_final_answers().find(|answer| get_signature(answer) != expected) {
            let expected = expected.map_or("refused".to_owned(), |signature| format!("signature {signature}"));
            let detail = format!("the preloaded outcome is {expected}; {}", self.describe_answer(answer));
            self.report(findings, ViolationKind::ChangedAnswer, detail);
        }
        findings.preloaded_checked_count += u64::from(self.get_final_answers().next().is_some());
    }

    /// Returns whether `content` builds to the arrival's bytes, and the arrival's signature of them is valid.
    fn matches(
        &self,
        content: &RequestContent,
        arrival: &Arrival,
        is_corrupt: bool,
        verifier: &SignatureVerifier,
    ) -> bool {
        let (expected, slot) = (self.run.expected, content.pinned_slot);
        let is_match = |state: &SlotState| expected.matches(content, arrival, state, verifier);
        match self.shared_state.filter(|state| state.get_slot() == slot && !is_corrupt) {
            Some(state) => is_match(state),
            None => expected.build_state(slot, [content].into_iter(), is_corrupt).as_ref().is_some_and(is_match),
        }
    }

    /// Returns the request that gives the arrival's bytes, and whether it does so only with corrupt prices.
    fn find_source(&self, arrival: &Arrival, verifier: &SignatureVerifier) -> Option<(&Observation, bool)> {
        let requests = self.get_requests().filter(|_| arrival.verdict != Verdict::Invalid);
        [false, true].into_iter().find_map(|is_corrupt| {
            let is_source =
                |request: &&Observation| self.matches(&request.attempt.content, arrival, is_corrupt, verifier);
            requests.clone().find(is_source).map(|request| (request, is_corrupt))
        })
    }

    fn check_submissions(&self, verifier: &SignatureVerifier, findings: &mut Findings) {
        for copies in self.arrivals.chunk_by(|first, second| first.digest == second.digest) {
            let Some((source, is_corrupt)) = self.find_source(&copies[0], verifier) else {
                let pins: Vec<_> = self.get_requests().map(|request| request.attempt.content.pinned_slot).collect();
                let detail = format!(
                    "{}; it differs from the correctly signed bytes of pinned slots {pins:?}",
                    self.describe_arrival(&copies[0])
                );
                self.report(findings, ViolationKind::WrongBytes, detail);
                continue;
            };
            findings.corrupt_submission_count += u64::from(is_corrupt);
            if let Some(violation) =
                copies.iter().find_map(|copy| self.check_certificate(copy, source, is_corrupt, verifier))
            {
                findings.add_violation(violation);
            }
            copies.iter().for_each(|copy| self.check_deadline(copy, source, findings));
            if self.find_landing().is_some_and(|landing| landing.digest == copies[0].digest) {
                self.check_conflict_flags(source, findings);
                let content = source.attempt.content;
                *findings.transfer_sums.entry(content.pinned_slot).or_default() +=
                    content.get_tip_lamports(self.run.expected.get_market());
            }
        }
    }

    fn get_equal_requests(&self, source: &Observation) -> impl Iterator<Item = &Observation> + Clone {
        let content = source.attempt.content;
        self.get_requests().filter(move |request| request.attempt.content == content)
    }

    fn check_certificate(
        &self,
        arrival: &Arrival,
        source: &Observation,
        is_corrupt: bool,
        verifier: &SignatureVerifier,
    ) -> Option<Violation> {
        let Some(sender) = self.find_sender_index(arrival) else {
            let detail = format!("{}; the key belongs to g{}", self.describe_arrival(arrival), self.group_index);
            return Some(self.build_violation(ViolationKind::NonOwnerSubmission, detail));
        };
        let content = &source.attempt.content;
        let submission = Submission {
            sender,
            sent_at_us: arrival.time_us - self.run.delays.ledger_us[sender],
            published_at_us: self.run.expected.get_published_at_us(content.pinned_slot),
        };
        let reachability = Reachability::new(&self.run.delays, &self.get_group().faults, submission);
        let has_corruption = reachability.has_fault(|kind| *kind == FaultKind::CorruptInput);
        let prices = match is_corrupt {
            true => PriceSource::Corrupt,
            false if has_corruption && !self.matches(content, arrival, true, verifier) => PriceSource::True,
            false => PriceSource::Either,
        };
        let requests = self.get_equal_requests(source);
        let triggers = requests.map(|request| (request.attempt.region_index.into(), request.get_earliest_send_us()));
        let voters = reachability.find_possible_voters(triggers, prices);
        if voters.len() >= self.run.get_topology().get_quorum_size() {
            return None;
        }
        let kind = if is_corrupt {
            ViolationKind::WrongBytes
        } else if reachability
            .has_fault(|kind| matches!(kind, FaultKind::Partition { .. } | FaultKind::LinkPartition { .. }))
        {
            ViolationKind::PartitionedSubmission
        } else {
            ViolationKind::MinoritySubmission
        };
        let names: Vec<_> = voters.iter().map(|voter| self.get_executor_name(voter)).collect();
        let detail = format!(
            "{}, built from {} prices for a trigger at {}; only the votes of {names:?} can have reached the sender in time",
            self.describe_arrival(arrival),
            if is_corrupt { "wrong" } else { "true" },
            self.format_time(source.get_scheduled_at_us()),
        );
        Some(self.build_violation(kind, detail))
    }

    /// The sender may know any one of the requests that give these bytes, so the latest of their deadlines applies.
    fn check_deadline(&self, arrival: &Arrival, source: &Observation, findings: &mut Findings) {
        let Some(sender) = self.find_sender_index(arrival) else { return };
        let requests = self.get_equal_requests(source);
        let deadline_us = requests.clone().map(Observation::get_latest_deadline_us).max();
        let copy = SentCopy {
            index: &self.get_group().faults,
            sender,
            arrival,
            link_delay_us: self.run.delays.ledger_us[sender],
            requested_at_us: requests.map(Observation::get_earliest_send_us).min().expect("the source equals itself"),
            deadline_us: deadline_us.expect("the source equals itself") + self.run.clock_tolerance_us,
        };
        findings.stalled_calls.count_copy(arrival.send_stall_us);
        let is_landing = self.find_landing().is_some_and(|landing| std::ptr::eq(landing, arrival));
        findings.late_landing_count +=
            u64::from(is_landing && copy.is_late_arrival() && self.find_timed_trigger().is_some());
        let build_violation = |lateness_us: i64| {
            let detail =
                format!("{}, sent {} ms after its deadline", self.describe_arrival(arrival), lateness_us as f64 / 1e3);
            self.build_violation(ViolationKind::LateSend, detail)
        };
        match copy.classify_timeliness() {
            Timeliness::InTime => {}
            Timeliness::Paused { fault_index, lateness_us } => {
                findings.add_paused_sends((fault_index, arrival.sender), 1, build_violation(lateness_us));
            }
            Timeliness::Stalled { call, lateness_us } => {
                findings.stalled_calls.add_copy(arrival.sender, call, build_violation(lateness_us));
            }
            Timeliness::Late { lateness_us } => findings.add_violation(build_violation(lateness_us)),
        }
    }

    fn check_conflict_flags(&self, source: &Observation, findings: &mut Findings) {
        let is_flagged =
            |request: &&Observation| matches!(request.attempt.response, Response::Submitted { is_conflict: true, .. });
        if let Some(answer) = self.get_equal_requests(source).find(is_flagged) {
            let detail = format!("{}, although this request's action ran", self.describe_answer(answer));
            self.report(findings, ViolationKind::WrongAnswerField, detail);
        }
    }

    fn check_answers_agree(&self, findings: &mut Findings) {
        let Some(first) = self.get_final_answers().min_by_key(|answer| answer.get_latest_answer_us()) else { return };
        let describe_pair = |second| format!("{}; {}", self.describe_answer(first), self.describe_answer(second));
        if let Some(second) = self.get_final_answers().find(|answer| get_signature(answer) != get_signature(first)) {
            self.report(findings, ViolationKind::ChangedAnswer, describe_pair(second));
        }
        let is_forgotten = |later: &&Observation| {
            later.attempt.response == Response::Unknown && later.get_earliest_send_us() >= first.get_latest_answer_us()
        };
        if let Some(second) = self.observations.iter().find(is_forgotten) {
            self.report(findings, ViolationKind::ForgottenAnswer, describe_pair(second));
        }
    }

    fn check_answers_against_ledger(&self, findings: &mut Findings) {
        let landing = self.find_landing();
        let contradiction = self.get_final_answers().find_map(|answer| {
            let Response::Submitted { signature, slot, .. } = answer.attempt.response else {
                return landing.map(|_| (ViolationKind::RefusedButLanded, answer));
            };
            let acceptance = self.arrivals.iter().find(|arrival| {
                arrival.verdict == Verdict::Accepted
                    && SignaturePrefix::from_signature(&arrival.signature) == signature
                    && arrival.time_us <= answer.get_latest_answer_us() + CLOCK_READ_TOLERANCE_US
            });
            match acceptance {
                None => Some((ViolationKind::SubmittedButNotLanded, answer)),
                Some(arrival) => (arrival.slot != slot).then_some((ViolationKind::WrongAnswerField, answer)),
            }
        });
        if let Some((kind, answer)) = contradiction {
            let record =
                landing.map_or("the ledger accepted nothing".to_owned(), |arrival| self.describe_arrival(arrival));
            self.report(findings, kind, format!("{}; {record}", self.describe_answer(answer)));
        }
        if let Some(arrival) = self.arrivals.first()
            && self.run.has_all_requests
            && self.get_requests().all(|request| request.attempt.response.is_declined())
        {
            let detail = format!("{}; {}", self.describe_answer(&self.observations[0]), self.describe_arrival(arrival));
            self.report(findings, ViolationKind::RejectedButSent, detail);
        }
    }
}

/// Returns the signature of a final answer, or `None` for a refusal.
fn get_signature(answer: &Observation) -> Option<SignaturePrefix> {
    match answer.attempt.response {
        Response::Submitted { signature, .. } => Some(signature),
        _ => None,
    }
}
