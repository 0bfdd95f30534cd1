// The fields of proto/quorate/v1/status.proto that the page reads, for the type checker.

interface PeerStatus {
  name: string;
  region: string;
  health: string;
  slot_lag?: number | null;
  clock_offset_ms?: number | null;
  round_trip_ms?: number | null;
  mismatch_count: number;
  last_mismatch_field?: string | null;
  last_mismatch_time_ms?: number | null;
  handshake_error?: string | null;
  configuration_hash?: string | null;
}

interface LatencyBucket {
  upper_bound_ms?: number | null;
  count: number;
}

interface ExecutorStatus {
  name: string;
  group: string;
  group_count: number;
  region: string;
  version: string;
  state: string;
  verdict: string;
  problems: { code: string; description: string; executors: string[] }[];
  quorum_margin: number;
  quorum_size: number;
  newest_slot: number;
  clock_offset_ms?: number | null;
  ledger_round_trip_ms?: number | null;
  open_intent_count: number;
  submitted_count: number;
  failed_count: number;
  refusal_counts: Record<string, number>;
  error_counts: Record<string, number>;
  ledger_send_count: number;
  outvoted_count: number;
  last_mismatch_field?: string | null;
  last_mismatch_time_ms?: number | null;
  alarm_count: number;
  peers: PeerStatus[];
  answer_latency: LatencyBucket[];
  time_ms: number;
  last_alarm?: string | null;
  recovery_wait?: string | null;
  epoch: number;
  members: string[];
  synced_members: string[];
  ledger: {
    feed_lag_slots: number;
    rejection_counts: Record<string, number>;
    send_failure_counts: Record<string, number>;
    errors: string[];
    fee_payer_balances: Record<string, number>;
    record_payer_balance?: number | null;
  };
  configuration: {
    hash: string;
    limits_hash: string;
    document: string;
    cluster_version: number;
    transaction_limits: Record<string, number>;
    keys: string[];
    strategies: string[];
    reload_error?: string | null;
  };
  caps: { name: string; maximum: number; spent: number; reserved: number; period_end_s: number }[];
}

interface HistorySample {
  time_ms: number;
  is_current?: boolean;
  submitted_count: number;
  failed_count: number;
  refusal_counts: Record<string, number>;
  error_counts: Record<string, number>;
  answer_counts: number[];
}

interface Explanation {
  intent_id: string;
  intent_key: string;
  requests: { deadline_ms: number }[];
  votes: { voter: string; round: number; digest: string; excluded: string[] }[];
  mismatches: { executor: string; field: string }[];
  timeline: { time_us: number; event: string; detail: string }[];
  reason_description?: string | null;
  outcome?: {
    time_ms?: number | null;
    status: string;
    has_failed: boolean;
    execution_error?: string | null;
    signature?: string | null;
    slot?: number | null;
    solana_slot?: number | null;
    pinned_slot?: number | null;
    voters: string[];
    reason?: string | null;
  } | null;
}
