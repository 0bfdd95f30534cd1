//! The faults that a workload file or `quorate fault` can name, and their validation.

use std::fmt;
use std::ops::RangeInclusive;

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};

const DELAY_RANGE_MS: RangeInclusive<f64> = 0.0..=600_000.0;
const PERCENT_RANGE: RangeInclusive<f64> = 0.0..=100.0;
const TIME_RANGE_S: RangeInclusive<f64> = 0.0..=1e9;
const PERIOD_RANGE_MS: RangeInclusive<f64> = 10.0..=600_000.0;
const BANDWIDTH_RANGE_MBIT_S: RangeInclusive<f64> = 0.001..=1e6;
/// About 31 years either way, which keeps the wall clock after 1970.
const CLOCK_OFFSET_RANGE_MS: RangeInclusive<f64> = -1e12..=1e12;

/// What a fault does. The variants and their fields are named as in a workload file.
#[derive(Clone, Debug, PartialEq, Serialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum FaultKind {
    /// SIGKILL; the executor restarts with its disk.
    Kill,
    /// As `Kill`, and writes that were not synced are lost.
    PowerLoss,
    /// SIGKILL; the executor restarts with an empty data directory.
    Wipe,
    /// SIGKILL; the executor restarts with the copy of its data directory that was taken at `snapshot_at_s`.
    Rollback { snapshot_at_s: f64 },
    /// SIGSTOP, then SIGCONT.
    Pause,
    /// Cuts the targets from the other executors. With `one_way`, only what the targets send is lost.
    Partition { one_way: bool },
    /// Cuts only the links between the targets and `peers`.
    LinkPartition { peers: Vec<String> },
    /// Cuts the targets from the ledger.
    LedgerPartition,
    /// The targets' ledger feed arrives late.
    FeedLag { delay_ms: f64 },
    /// The targets' ledger feed carries wrong prices, the same ones for all targets.
    CorruptInput,
    /// Loses packets on the targets' links between regions, each way, once per link.
    PacketLoss { loss_percent: f64 },
    /// Adds `delay_ms`, and a uniform random extra of up to `jitter_ms`, each way on those links.
    Delay { delay_ms: f64, jitter_ms: f64 },
    /// Caps what each target sends to other regions.
    Bandwidth { mbit_s: f64 },
    /// Each sync takes `delay_ms` longer.
    SlowDisk { delay_ms: f64 },
    /// Writes fail with ENOSPC.
    DiskFull,
    /// Steps the targets' wall clock.
    ClockSkew { offset_ms: f64 },
    /// Drops submissions or receipts of all executors.
    LedgerLoss { submission_loss_percent: f64, receipt_loss_percent: f64 },
    /// Holds the submissions of all executors on the way to the ledger.
    LedgerDelay { delay_ms: f64 },
    /// Starts a second process of each target from a copy of its data directory. `peers` exchange packets with that
    /// process, and the other executors with the original.
    Clone { peers: Vec<String> },
    /// Cuts a new random set of the targets from the other executors every `period_ms`. Just a quorum stays connected.
    RotatingPartition { period_ms: f64 },
    /// `quorate replace`: a process with a new address, new keys and an empty disk takes over. It is never undone.
    Replace,
}

impl FaultKind {
    /// The values of the key `kind`.
    pub const NAMES: [&'static str; 21] = [
        "kill",
        "power_loss",
        "wipe",
        "rollback",
        "pause",
        "partition",
        "link_partition",
        "ledger_partition",
        "feed_lag",
        "corrupt_input",
        "packet_loss",
        "delay",
        "bandwidth",
        "slow_disk",
        "disk_full",
        "clock_skew",
        "ledger_loss",
        "ledger_delay",
        "clone",
        "rotating_partition",
        "replace",
    ];

    /// Whether a workload may have the fault. The history checker cannot judge a run with the others.
    pub fn is_checkable(&self) -> bool {
        !matches!(self, Self::Clone { .. } | Self::RotatingPartition { .. })
    }

    /// Whether the targets are down while the fault is active.
    pub fn kills_targets(&self) -> bool {
        matches!(self, Self::Kill | Self::PowerLoss | Self::Wipe | Self::Rollback { .. } | Self::Replace)
    }

    /// Whether the fault works only on executors that were started with the shim.
    pub fn needs_shim(&self) -> bool {
        matches!(
            self,
            Self::PowerLoss | Self::Rollback { .. } | Self::SlowDisk { .. } | Self::DiskFull | Self::ClockSkew { .. }
        )
    }

    /// Whether the fault names executors. The ledger's faults apply to all of them.
    pub fn has_targets(&self) -> bool {
        !matches!(self, Self::LedgerLoss { .. } | Self::LedgerDelay { .. })
    }

    /// Returns whether the fault can change a link between a client and an executor.
    pub fn affects_client_links(&self) -> bool {
        matches!(self, Self::Partition { .. } | Self::PacketLoss { .. } | Self::Delay { .. } | Self::Bandwidth { .. })
    }

    fn parse(name: &str, fields: &mut Fields) -> Result<Self> {
        Ok(match name {
            "kill" => Self::Kill,
            "power_loss" => Self::PowerLoss,
            "wipe" => Self::Wipe,
            // A negative time lies in the warm-up.
            "rollback" => Self::Rollback { snapshot_at_s: fields.take_number("snapshot_at_s", -1e9..=1e9)? },
            "replace" => Self::Replace,
            "pause" => Self::Pause,
            "partition" => Self::Partition { one_way: fields.take_flag("one_way")? },
            "link_partition" => Self::LinkPartition { peers: fields.take_names("peers")? },
            "ledger_partition" => Self::LedgerPartition,
            "feed_lag" => Self::FeedLag { delay_ms: fields.take_number("delay_ms", DELAY_RANGE_MS)? },
            "corrupt_input" => Self::CorruptInput,
            "packet_loss" => Self::PacketLoss { loss_percent: fields.take_number("loss_percent", PERCENT_RANGE)? },
            "delay" => {
                let [delay_ms, jitter_ms] = fields.take_either_number(["delay_ms", "jitter_ms"], DELAY_RANGE_MS)?;
                Self::Delay { delay_ms, jitter_ms }
            }
            "bandwidth" => Self::Bandwidth { mbit_s: fields.take_number("mbit_s", BANDWIDTH_RANGE_MBIT_S)? },
            "slow_disk" => Self::SlowDisk { delay_ms: fields.take_number("delay_ms", DELAY_RANGE_MS)? },
            "disk_full" => Self::DiskFull,
            "clock_skew" => Self::ClockSkew { offset_ms: fields.take_number("offset_ms", CLOCK_OFFSET_RANGE_MS)? },
            "ledger_loss" => {
                let [submission_loss_percent, receipt_loss_percent] =
                    fields.take_either_number(["submission_loss_percent", "receipt_loss_percent"], PERCENT_RANGE)?;
                Self::LedgerLoss { submission_loss_percent, receipt_loss_percent }
            }
            "ledger_delay" => Self::LedgerDelay { delay_ms: fields.take_number("delay_ms", DELAY_RANGE_MS)? },
            "clone" => Self::Clone { peers: fields.take_names("peers")? },
            "rotating_partition" => {
                Self::RotatingPartition { period_ms: fields.take_number("period_ms", PERIOD_RANGE_MS)? }
            }
            _ => bail!("unknown fault: kind={name:?}, expected one of {}", Self::NAMES.join(", ")),
        })
    }
}

/// A fault and the executors that it hits.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "Map<String, Value>")]
pub struct Fault {
    #[serde(flatten)]
    pub kind: FaultKind,
    /// Executor names. A region name stands for all of its executors.
    pub targets: Vec<String>,
}

impl Fault {
    pub fn new(kind: FaultKind, targets: &[&str]) -> Self {
        Self { kind, targets: targets.iter().map(ToString::to_string).collect() }
    }
}

impl TryFrom<Map<String, Value>> for Fault {
    type Error = anyhow::Error;

    fn try_from(map: Map<String, Value>) -> Result<Self> {
        let mut fields = Fields(map);
        let name = match fields.0.remove("kind").context("fault is missing the key `kind`")? {
            Value::String(name) => name,
            value => bail!("invalid fault: kind={value}, expected a string"),
        };
        let kind = FaultKind::parse(&name, &mut fields)?;
        let targets = if kind.has_targets() {
            fields.take_names("targets")?
        } else {
            if let Some(targets) = fields.0.remove("targets").filter(|value| *value != Value::Array(Vec::new())) {
                bail!("fault {name} takes no targets: targets={targets}");
            }
            Vec::new()
        };
        if let Some((key, value)) = fields.0.iter().next() {
            bail!("unknown key for fault {name}: {key}={value}");
        }
        Ok(Self { kind, targets })
    }
}

/// Prints the kind, the targets and the other keys, as in `feed_lag us-east-1 delay_ms=600.0`.
impl fmt::Display for Fault {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Ok(Value::Object(mut fields)) = serde_json::to_value(&self.kind) else { return Err(fmt::Error) };
        let Some(Value::String(name)) = fields.remove("kind") else { return Err(fmt::Error) };
        formatter.write_str(&name)?;
        self.targets.iter().try_for_each(|target| write!(formatter, " {target}"))?;
        fields.iter().try_for_each(|(key, value)| write!(formatter, " {key}={value}"))
    }
}

/// One `[[fault]]` table of a workload file.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "Map<String, Value>")]
pub struct ScheduledFault {
    pub at_s: f64,
    /// `None` keeps the fault to the end of the load.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub duration_s: Option<f64>,
    #[serde(flatten)]
    pub fault: Fault,
}

impl TryFrom<Map<String, Value>> for ScheduledFault {
    type Error = anyhow::Error;

    fn try_from(map: Map<String, Value>) -> Result<Self> {
        let mut fields = Fields(map);
        let at_s = fields.take_number("at_s", TIME_RANGE_S)?;
        let duration_s = fields.take_optional_number("duration_s", TIME_RANGE_S)?;
        let fault = Fault::try_from(fields.0)?;
        ensure!(
            fault.kind != FaultKind::Replace || duration_s.is_none(),
            "fault replace is never undone, and takes no duration_s"
        );
        if let FaultKind::Rollback { snapshot_at_s } = fault.kind {
            ensure!(snapshot_at_s <= at_s, "invalid fault: snapshot_at_s={snapshot_at_s} is after at_s={at_s}");
        }
        Ok(Self { at_s, duration_s, fault })
    }
}

/// The keys of a fault that are not consumed yet.
struct Fields(Map<String, Value>);

impl Fields {
    fn take_optional_number(&mut self, key: &str, range: RangeInclusive<f64>) -> Result<Option<f64>> {
        let Some(value) = self.0.remove(key) else { return Ok(None) };
        let number = value.as_f64().filter(|number| range.contains(number)).with_context(|| {
            format!("invalid fault: {key}={value}, expected a number from {} to {}", range.start(), range.end())
        })?;
        Ok(Some(number))
    }

    fn take_number(&mut self, key: &str, range: RangeInclusive<f64>) -> Result<f64> {
        self.take_optional_number(key, range)?.with_context(|| format!("fault is missing the key `{key}`"))
    }

    /// Requires at least one of `keys`; the other is 0 if it is absent.
    fn take_either_number(&mut self, keys: [&str; 2], range: RangeInclusive<f64>) -> Result<[f64; 2]> {
        let numbers = [self.take_optional_number(keys[0], range.clone())?, self.take_optional_number(keys[1], range)?];
        ensure!(numbers != [None, None], "fault is missing the key `{}` or `{}`", keys[0], keys[1]);
        Ok(numbers.map(Option::unwrap_or_default))
    }

    fn take_flag(&mut self, key: &str) -> Result<bool> {
        let Some(value) = self.0.remove(key) else { return Ok(false) };
        value.as_bool().with_context(|| format!("invalid fault: {key}={value}, expected true or false"))
    }

    fn take_names(&mut self, key: &str) -> Result<Vec<String>> {
        let value = self.0.remove(key).with_context(|| format!("fault is missing the key `{key}`"))?;
        Vec::deserialize(&value).ok().filter(|names: &Vec<String>| !names.is_empty()).with_context(|| {
            format!("invalid fault: {key}={value}, expected a list of one or more executor or region names")
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_fault(text: &str) -> Result<ScheduledFault, String> {
        toml::from_str(&format!("at_s = 2\n{}", text.replace("; ", "\n"))).map_err(|error| error.message().to_owned())
    }

    #[test]
    fn every_kind_round_trips() {
        for name in FaultKind::NAMES {
            let keys = match name {
                "rollback" => "snapshot_at_s = 1.5",
                "partition" => "one_way = true",
                "link_partition" | "clone" => "peers = ['b']",
                "rotating_partition" => "period_ms = 50",
                "feed_lag" | "slow_disk" | "ledger_delay" => "delay_ms = 600",
                "packet_loss" => "loss_percent = 0.1",
                "delay" => "delay_ms = 5; jitter_ms = 2",
                "bandwidth" => "mbit_s = 10",
                "clock_skew" => "offset_ms = -14400000",
                "ledger_loss" => "receipt_loss_percent = 100",
                _ => "",
            };
            let targets = if matches!(name, "ledger_loss" | "ledger_delay") { "" } else { "targets = ['a-1']" };
            let duration = if name == "replace" { "" } else { "duration_s = 0.5" };
            let scheduled = parse_fault(&format!("{duration}; kind = '{name}'; {targets}; {keys}")).unwrap();
            assert!(scheduled.fault.to_string().starts_with(name));
            let json = serde_json::to_string(&scheduled).unwrap();
            assert_eq!(serde_json::from_str::<ScheduledFault>(&json).unwrap(), scheduled, "json={json}");
        }
    }

    #[test]
    fn errors_name_the_key_and_the_value() {
        let cases = [
            ("kind = 'explode'", "kind=\"explode\""),
            ("kind = 'kill'", "`targets`"),
            ("kind = 'kill'; targets = []", "targets=[]"),
            ("kind = 'kill'; targets = ['a']; delay_ms = 3", "delay_ms=3"),
            ("kind = 'kill'; targets = ['a']; duration_s = -1", "duration_s=-1"),
            ("kind = 'replace'; targets = ['a']; duration_s = 1", "duration_s"),
            ("kind = 'feed_lag'; targets = ['a']", "`delay_ms`"),
            ("kind = 'feed_lag'; targets = ['a']; delay_ms = 'long'", "delay_ms=\"long\""),
            ("kind = 'feed_lag'; targets = ['a']; delay_ms = nan", "delay_ms="),
            ("kind = 'packet_loss'; targets = ['a']; loss_percent = 101", "loss_percent=101"),
            ("kind = 'partition'; targets = ['a']; one_way = 1", "one_way=1"),
            ("kind = 'rollback'; targets = ['a']; snapshot_at_s = 3", "snapshot_at_s=3"),
            ("kind = 'ledger_delay'; targets = ['a']; delay_ms = 1", "targets=[\"a\"]"),
            ("kind = 'ledger_loss'", "`submission_loss_percent`"),
        ];
        for (text, expected) in cases {
            let message = parse_fault(text).unwrap_err();
            assert!(message.contains(expected), "text={text}, message={message}");
        }
    }
}
