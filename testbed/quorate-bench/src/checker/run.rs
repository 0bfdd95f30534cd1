//! Checks a whole run: partitions the evidence by intent key, then checks the partitions in parallel.

use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use parking_lot::Mutex;
use quorate_cluster::DroppedSubmission;
use quorate_types::{IntentKey, Slot};
use rayon::prelude::*;

use crate::checker::availability::Availability;
use crate::checker::certificate::Delays;
use crate::checker::clock_offset::OffsetModel;
use crate::checker::evidence::{Arrival, Observation, Verdict};
use crate::checker::expected::ExpectedTransactions;
use crate::checker::intent::{GroupContext, Intent, RunContext};
use crate::checker::partition::{Partitions, join_by_key};
use crate::checker::report::CheckReport;
use crate::checker::signatures::SignatureVerifier;
use crate::checker::statistics::{Figures, Findings, create_seconds_table};
use crate::checker::timeline::{FaultIndex, Interval, Timeline};
use crate::load::clock::{convert_ms_to_us, convert_seconds_to_us};
use crate::load::history::{Header, HistoryReader, RECORD_BYTES, Record};

/// About 70 MB in memory with the attempts' arrivals.
const ATTEMPTS_PER_PARTITION: u64 = 250_000;
/// Keeps the two files per partition within the usual limit of 1,024 descriptors.
const MAX_PARTITION_COUNT: usize = 384;
/// Bounds the memory, which is one partition per thread.
const MAX_THREAD_COUNT: usize = 32;

/// The threads that read one history, or the ledger's log. Each has a buffer for every partition.
pub(crate) const READER_COUNT: u64 = 8;

pub struct CheckOptions<'a> {
    pub history_paths: &'a [PathBuf],
    pub timeline: &'a Timeline,
    /// Holds temporary files of about 270 bytes per intent.
    pub temporary_directory: &'a Path,
    /// Whether no client outside the histories ever used the cluster, so that any other arrival is a violation.
    pub has_all_requests: bool,
    /// How far the executors' clocks may be behind both the generators' and the ledger's.
    pub clock_tolerance_ms: f64,
}

/// Returns the header that all histories share, apart from the region and its part.
pub(crate) fn read_common_header(history_paths: &[PathBuf]) -> anyhow::Result<Header> {
    let mut headers = Vec::<Header>::new();
    for path in history_paths {
        let header = HistoryReader::open(path)?.header;
        for (other, other_path) in headers.iter().zip(history_paths) {
            let (path, other_path) = (path.display(), other_path.display());
            let is_same_run =
                Header { region_name: other.region_name.clone(), part: other.part, ..header.clone() } == *other;
            ensure!(is_same_run, "{path} and {other_path} differ in run id, start time or workload");
            let are_disjoint =
                header.region_name.as_ref().zip(other.region_name.as_ref()).is_some_and(|(own, other_name)| {
                    own != other_name || (header.part.count == other.part.count && header.part != other.part)
                });
            ensure!(are_disjoint, "{path} and {other_path} cover the same region");
        }
        headers.push(header);
    }
    headers.into_iter().next().context("no history file was given")
}

/// What remains of a history after its attempts are partitioned.
struct HistorySummary {
    /// The region, and the part if it has several.
    generator_name: Option<String>,
    offsets: OffsetModel,
    is_complete: bool,
}

fn partition_history(path: &Path, partitions: &Partitions<Observation>) -> anyhow::Result<HistorySummary> {
    let (header, mut offsets) = (HistoryReader::open(path)?.header, OffsetModel::default());
    if header.region_name.is_some() {
        for record in HistoryReader::open(path)? {
            if let Record::ClockSample(sample) = record? {
                offsets.add_sample(sample);
            }
        }
        ensure!(offsets.summarize().is_some(), "the history has no clock sample");
    }
    let partition_part = |reader: HistoryReader<_>| {
        let (mut intent_id, mut is_complete) = (String::new(), false);
        let mut convert_record = |record| {
            is_complete = record == Record::End;
            let Record::Attempt(attempt) = record else { return Ok(None) };
            let region_index = usize::from(attempt.region_index);
            ensure!(region_index < header.workload.get_region_count(), "unknown region_index={region_index}");
            header.write_intent_id(&attempt, &mut intent_id);
            let key = IntentKey::from_intent_id(&intent_id);
            Ok(Some(Observation { key, attempt, clock: offsets.find_offset(attempt.scheduled_at_us) }))
        };
        partitions.append_records(reader.filter_map(|record| record.and_then(&mut convert_record).transpose()))?;
        Ok(is_complete)
    };
    let parts = HistoryReader::open_parts(path, READER_COUNT)?.into_par_iter();
    // The last part has the last record.
    let is_complete = parts.map(partition_part).collect::<anyhow::Result<Vec<_>>>()?.last() == Some(&true);
    let generator_name =
        header.region_name.map(|name| if header.part.count > 1 { format!("{name} {}", header.part) } else { name });
    Ok(HistorySummary { generator_name, offsets, is_complete })
}

/// Checks intents that are sorted by the slot which their bytes probably pin. Those of one slot share its state.
fn check_intents(
    intents: &[(Option<Slot>, Intent)],
    expected: &ExpectedTransactions,
    verifier: &SignatureVerifier,
) -> Findings {
    let mut findings = Findings::default();
    for group in intents.chunk_by(|first, second| first.0 == second.0) {
        let state = group[0].0.and_then(|slot| {
            let contents =
                group.iter().flat_map(|(_, intent)| intent.get_requests()).map(|request| &request.attempt.content);
            expected.build_state(slot, contents.filter(|content| content.pinned_slot == slot), false)
        });
        for (_, intent) in group {
            Intent { shared_state: state.as_ref(), ..*intent }.check_promises(verifier, &mut findings);
        }
    }
    findings
}

/// Checks the histories against `arrival_parts`, which together must be everything that reached the ledger from executors.
pub fn check_arrivals(
    options: &CheckOptions,
    expected: &ExpectedTransactions,
    arrival_parts: Vec<impl Iterator<Item = anyhow::Result<Arrival>> + Send>,
) -> anyhow::Result<CheckReport> {
    let header = read_common_header(options.history_paths)?;
    let (topology, market) = (&header.workload.topology, expected.get_market());
    let (groups, partition_map) = (header.workload.to_groups()?, header.workload.to_partition_map());
    let (seed, account_count) = (header.market_seed, header.workload.load.account_count as usize);
    ensure!(
        seed == market.get_seed() && account_count <= market.get_account_count(),
        "the histories assume a market with seed={seed} and account_count={account_count}; the ledger has seed={} and \
         account_count={}",
        market.get_seed(),
        market.get_account_count()
    );
    let thread_count = std::thread::available_parallelism()?.get().min(MAX_THREAD_COUNT);
    let pool = rayon::ThreadPoolBuilder::new().num_threads(thread_count).thread_name(|_| "checker".into()).build()?;
    let sizes = options.history_paths.iter().map(|path| path.metadata().map(|metadata| metadata.len()));
    let attempt_count = sizes.sum::<std::io::Result<u64>>()? / RECORD_BYTES as u64;
    // Every thread gets the same number.
    let partition_count = ((attempt_count / ATTEMPTS_PER_PARTITION) as usize + 1).next_multiple_of(thread_count);
    let partition_count = partition_count.min(MAX_PARTITION_COUNT);

    let observation_partitions = Partitions::create(options.temporary_directory, partition_count)?;
    let arrival_partitions = Partitions::create(options.temporary_directory, partition_count)?;
    let validate_sender = |arrival: Arrival| {
        ensure!(
            usize::from(arrival.sender) < groups.get_executor_count(),
            "an arrival has unknown sender={}",
            arrival.sender
        );
        Ok(arrival)
    };
    let delays = Delays::new(topology);
    let convert_dropped = |dropped: DroppedSubmission| Arrival {
        key: dropped.key,
        time_us: (dropped.sent_at_ns / 1000) as i64
            + delays.ledger_us[groups.split_number(dropped.sender_index.into()).1],
        send_stall_us: dropped.send_stall_us,
        sender: dropped.sender_index,
        verdict: Verdict::Dropped,
        slot: 0,
        size_bytes: 0,
        signature: dropped.signature,
        digest: dropped.digest,
    };
    let dropped = options.timeline.dropped_submissions_path.as_deref().map(DroppedSubmission::read_file).transpose()?;
    let dropped = dropped.into_iter().flatten().map(|dropped| dropped.map(convert_dropped).and_then(validate_sender));
    let partition_arrivals = || {
        arrival_parts.into_par_iter().try_for_each(|arrivals| {
            arrival_partitions.append_records(arrivals.map(|arrival| arrival.and_then(validate_sender)))
        })?;
        arrival_partitions.append_records(dropped)
    };
    let partition_file = |path: &PathBuf| {
        partition_history(path, &observation_partitions).with_context(|| format!("history {}", path.display()))
    };
    let (histories, arrivals_result) = pool.join(
        || options.history_paths.par_iter().map(partition_file).collect::<anyhow::Result<Vec<_>>>(),
        partition_arrivals,
    );
    let histories = arrivals_result.and(histories)?;

    let incomplete_history_count = histories.iter().filter(|history| !history.is_complete).count();
    let origin_us = header.origin_us + histories[0].offsets.find_offset(header.origin_us).offset_us;
    let load_interval = Interval {
        start_us: origin_us - convert_seconds_to_us(header.workload.warmup_s),
        end_us: origin_us + convert_seconds_to_us(header.workload.duration_s),
    };
    let create_group_context = |group_index| {
        let faults = FaultIndex::new(options.timeline, &groups, group_index, load_interval)?;
        let availability = Availability::new(&header.workload, &faults, origin_us, expected.get_slot_us());
        Ok(GroupContext { faults, availability })
    };
    let run = RunContext {
        header: &header,
        delays,
        groups: &groups,
        group_contexts: (0..header.workload.group_count).map(create_group_context).collect::<anyhow::Result<_>>()?,
        expected,
        has_all_requests: options.has_all_requests && incomplete_history_count == 0,
        clock_tolerance_us: convert_ms_to_us(options.clock_tolerance_ms),
    };
    let seconds = create_seconds_table(&header.workload);
    let totals = Mutex::new((Findings::default(), Figures::new(&header.workload)));
    let check_partition = |index| {
        let (observations, arrivals) =
            (observation_partitions.take_sorted(index)?, arrival_partitions.take_sorted(index)?);
        let (mut intents, mut figures) = (Vec::new(), Figures::new(&header.workload));
        join_by_key(&observations, &arrivals, |key, observations, arrivals| {
            let group_index = partition_map.find_owner(key).0 as usize;
            let intent = Intent { run: &run, key, group_index, observations, arrivals, shared_state: None };
            figures.add_intent(&intent, &seconds);
            let first_pin = intent.get_requests().next().map(|request| request.attempt.content.pinned_slot);
            intents.push((first_pin.filter(|_| !arrivals.is_empty()), intent));
        });
        intents.sort_by_key(|(slot, _)| *slot);
        let findings = SignatureVerifier::run_check(|verifier| check_intents(&intents, expected, verifier));
        let mut totals = totals.lock();
        totals.0.merge(findings);
        totals.1.merge(&figures);
        anyhow::Ok(())
    };
    pool.install(|| (0..partition_count).into_par_iter().try_for_each(check_partition))?;

    let (findings, figures) = totals.into_inner();
    let clocks =
        histories.into_iter().filter_map(|history| history.generator_name.zip(history.offsets.summarize())).collect();
    Ok(CheckReport {
        clocks,
        incomplete_history_count,
        ..CheckReport::new(&run, findings, &figures, &seconds, origin_us)
    })
}
