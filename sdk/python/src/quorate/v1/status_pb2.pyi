from google.protobuf.internal import containers as _containers
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class ExecutorStatus(_message.Message):
    __slots__ = ("name", "region", "version", "group", "group_count", "state", "is_ready", "is_stopped", "has_quorum", "quorum_size", "quorum_margin", "pin_slot", "newest_slot", "followed_slot", "clock_offset_ms", "ledger_round_trip_ms", "open_intent_count", "outcome_count", "submitted_count", "refusal_counts", "vote_count", "ledger_send_count", "log_sync_count", "outvoted_count", "alarm_count", "log_backlog_ms", "peers", "answer_latency", "time_ms", "verdict", "problems", "last_alarm", "recovery_wait", "epoch", "members", "synced_members", "ledger", "configuration", "failed_count", "retained_since_ms", "doubtful_since_ms", "doubtful_through_ms", "token_names", "error_counts", "last_mismatch_field", "last_mismatch_time_ms", "caps", "disk_free_bytes", "disk_total_bytes", "damaged_outcome_count", "provisional_landing_count", "checkpoint_slot", "checkpoint_time_ms")
    class RefusalCountsEntry(_message.Message):
        __slots__ = ("key", "value")
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: str
        value: int
        def __init__(self, key: _Optional[str] = ..., value: _Optional[int] = ...) -> None: ...
    class ErrorCountsEntry(_message.Message):
        __slots__ = ("key", "value")
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: str
        value: int
        def __init__(self, key: _Optional[str] = ..., value: _Optional[int] = ...) -> None: ...
    NAME_FIELD_NUMBER: _ClassVar[int]
    REGION_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    GROUP_FIELD_NUMBER: _ClassVar[int]
    GROUP_COUNT_FIELD_NUMBER: _ClassVar[int]
    STATE_FIELD_NUMBER: _ClassVar[int]
    IS_READY_FIELD_NUMBER: _ClassVar[int]
    IS_STOPPED_FIELD_NUMBER: _ClassVar[int]
    HAS_QUORUM_FIELD_NUMBER: _ClassVar[int]
    QUORUM_SIZE_FIELD_NUMBER: _ClassVar[int]
    QUORUM_MARGIN_FIELD_NUMBER: _ClassVar[int]
    PIN_SLOT_FIELD_NUMBER: _ClassVar[int]
    NEWEST_SLOT_FIELD_NUMBER: _ClassVar[int]
    FOLLOWED_SLOT_FIELD_NUMBER: _ClassVar[int]
    CLOCK_OFFSET_MS_FIELD_NUMBER: _ClassVar[int]
    LEDGER_ROUND_TRIP_MS_FIELD_NUMBER: _ClassVar[int]
    OPEN_INTENT_COUNT_FIELD_NUMBER: _ClassVar[int]
    OUTCOME_COUNT_FIELD_NUMBER: _ClassVar[int]
    SUBMITTED_COUNT_FIELD_NUMBER: _ClassVar[int]
    REFUSAL_COUNTS_FIELD_NUMBER: _ClassVar[int]
    VOTE_COUNT_FIELD_NUMBER: _ClassVar[int]
    LEDGER_SEND_COUNT_FIELD_NUMBER: _ClassVar[int]
    LOG_SYNC_COUNT_FIELD_NUMBER: _ClassVar[int]
    OUTVOTED_COUNT_FIELD_NUMBER: _ClassVar[int]
    ALARM_COUNT_FIELD_NUMBER: _ClassVar[int]
    LOG_BACKLOG_MS_FIELD_NUMBER: _ClassVar[int]
    PEERS_FIELD_NUMBER: _ClassVar[int]
    ANSWER_LATENCY_FIELD_NUMBER: _ClassVar[int]
    TIME_MS_FIELD_NUMBER: _ClassVar[int]
    VERDICT_FIELD_NUMBER: _ClassVar[int]
    PROBLEMS_FIELD_NUMBER: _ClassVar[int]
    LAST_ALARM_FIELD_NUMBER: _ClassVar[int]
    RECOVERY_WAIT_FIELD_NUMBER: _ClassVar[int]
    EPOCH_FIELD_NUMBER: _ClassVar[int]
    MEMBERS_FIELD_NUMBER: _ClassVar[int]
    SYNCED_MEMBERS_FIELD_NUMBER: _ClassVar[int]
    LEDGER_FIELD_NUMBER: _ClassVar[int]
    CONFIGURATION_FIELD_NUMBER: _ClassVar[int]
    FAILED_COUNT_FIELD_NUMBER: _ClassVar[int]
    RETAINED_SINCE_MS_FIELD_NUMBER: _ClassVar[int]
    DOUBTFUL_SINCE_MS_FIELD_NUMBER: _ClassVar[int]
    DOUBTFUL_THROUGH_MS_FIELD_NUMBER: _ClassVar[int]
    TOKEN_NAMES_FIELD_NUMBER: _ClassVar[int]
    ERROR_COUNTS_FIELD_NUMBER: _ClassVar[int]
    LAST_MISMATCH_FIELD_FIELD_NUMBER: _ClassVar[int]
    LAST_MISMATCH_TIME_MS_FIELD_NUMBER: _ClassVar[int]
    CAPS_FIELD_NUMBER: _ClassVar[int]
    DISK_FREE_BYTES_FIELD_NUMBER: _ClassVar[int]
    DISK_TOTAL_BYTES_FIELD_NUMBER: _ClassVar[int]
    DAMAGED_OUTCOME_COUNT_FIELD_NUMBER: _ClassVar[int]
    PROVISIONAL_LANDING_COUNT_FIELD_NUMBER: _ClassVar[int]
    CHECKPOINT_SLOT_FIELD_NUMBER: _ClassVar[int]
    CHECKPOINT_TIME_MS_FIELD_NUMBER: _ClassVar[int]
    name: str
    region: str
    version: str
    group: str
    group_count: int
    state: str
    is_ready: bool
    is_stopped: bool
    has_quorum: bool
    quorum_size: int
    quorum_margin: int
    pin_slot: int
    newest_slot: int
    followed_slot: int
    clock_offset_ms: float
    ledger_round_trip_ms: float
    open_intent_count: int
    outcome_count: int
    submitted_count: int
    refusal_counts: _containers.ScalarMap[str, int]
    vote_count: int
    ledger_send_count: int
    log_sync_count: int
    outvoted_count: int
    alarm_count: int
    log_backlog_ms: float
    peers: _containers.RepeatedCompositeFieldContainer[PeerStatus]
    answer_latency: _containers.RepeatedCompositeFieldContainer[LatencyBucket]
    time_ms: int
    verdict: str
    problems: _containers.RepeatedCompositeFieldContainer[Problem]
    last_alarm: str
    recovery_wait: str
    epoch: int
    members: _containers.RepeatedScalarFieldContainer[str]
    synced_members: _containers.RepeatedScalarFieldContainer[str]
    ledger: LedgerStatus
    configuration: Configuration
    failed_count: int
    retained_since_ms: int
    doubtful_since_ms: int
    doubtful_through_ms: int
    token_names: _containers.RepeatedScalarFieldContainer[str]
    error_counts: _containers.ScalarMap[str, int]
    last_mismatch_field: str
    last_mismatch_time_ms: int
    caps: _containers.RepeatedCompositeFieldContainer[CapStatus]
    disk_free_bytes: int
    disk_total_bytes: int
    damaged_outcome_count: int
    provisional_landing_count: int
    checkpoint_slot: int
    checkpoint_time_ms: int
    def __init__(self, name: _Optional[str] = ..., region: _Optional[str] = ..., version: _Optional[str] = ..., group: _Optional[str] = ..., group_count: _Optional[int] = ..., state: _Optional[str] = ..., is_ready: bool = ..., is_stopped: bool = ..., has_quorum: bool = ..., quorum_size: _Optional[int] = ..., quorum_margin: _Optional[int] = ..., pin_slot: _Optional[int] = ..., newest_slot: _Optional[int] = ..., followed_slot: _Optional[int] = ..., clock_offset_ms: _Optional[float] = ..., ledger_round_trip_ms: _Optional[float] = ..., open_intent_count: _Optional[int] = ..., outcome_count: _Optional[int] = ..., submitted_count: _Optional[int] = ..., refusal_counts: _Optional[_Mapping[str, int]] = ..., vote_count: _Optional[int] = ..., ledger_send_count: _Optional[int] = ..., log_sync_count: _Optional[int] = ..., outvoted_count: _Optional[int] = ..., alarm_count: _Optional[int] = ..., log_backlog_ms: _Optional[float] = ..., peers: _Optional[_Iterable[_Union[PeerStatus, _Mapping]]] = ..., answer_latency: _Optional[_Iterable[_Union[LatencyBucket, _Mapping]]] = ..., time_ms: _Optional[int] = ..., verdict: _Optional[str] = ..., problems: _Optional[_Iterable[_Union[Problem, _Mapping]]] = ..., last_alarm: _Optional[str] = ..., recovery_wait: _Optional[str] = ..., epoch: _Optional[int] = ..., members: _Optional[_Iterable[str]] = ..., synced_members: _Optional[_Iterable[str]] = ..., ledger: _Optional[_Union[LedgerStatus, _Mapping]] = ..., configuration: _Optional[_Union[Configuration, _Mapping]] = ..., failed_count: _Optional[int] = ..., retained_since_ms: _Optional[int] = ..., doubtful_since_ms: _Optional[int] = ..., doubtful_through_ms: _Optional[int] = ..., token_names: _Optional[_Iterable[str]] = ..., error_counts: _Optional[_Mapping[str, int]] = ..., last_mismatch_field: _Optional[str] = ..., last_mismatch_time_ms: _Optional[int] = ..., caps: _Optional[_Iterable[_Union[CapStatus, _Mapping]]] = ..., disk_free_bytes: _Optional[int] = ..., disk_total_bytes: _Optional[int] = ..., damaged_outcome_count: _Optional[int] = ..., provisional_landing_count: _Optional[int] = ..., checkpoint_slot: _Optional[int] = ..., checkpoint_time_ms: _Optional[int] = ...) -> None: ...

class CapStatus(_message.Message):
    __slots__ = ("name", "maximum", "spent", "reserved", "period_end_s")
    NAME_FIELD_NUMBER: _ClassVar[int]
    MAXIMUM_FIELD_NUMBER: _ClassVar[int]
    SPENT_FIELD_NUMBER: _ClassVar[int]
    RESERVED_FIELD_NUMBER: _ClassVar[int]
    PERIOD_END_S_FIELD_NUMBER: _ClassVar[int]
    name: str
    maximum: int
    spent: int
    reserved: int
    period_end_s: int
    def __init__(self, name: _Optional[str] = ..., maximum: _Optional[int] = ..., spent: _Optional[int] = ..., reserved: _Optional[int] = ..., period_end_s: _Optional[int] = ...) -> None: ...

class Problem(_message.Message):
    __slots__ = ("code", "description", "executors")
    CODE_FIELD_NUMBER: _ClassVar[int]
    DESCRIPTION_FIELD_NUMBER: _ClassVar[int]
    EXECUTORS_FIELD_NUMBER: _ClassVar[int]
    code: str
    description: str
    executors: _containers.RepeatedScalarFieldContainer[str]
    def __init__(self, code: _Optional[str] = ..., description: _Optional[str] = ..., executors: _Optional[_Iterable[str]] = ...) -> None: ...

class LedgerStatus(_message.Message):
    __slots__ = ("feed_lag_slots", "follower_lag_slots", "rejection_counts", "send_failure_counts", "errors", "fee_payer_balances", "record_payer_balance")
    class RejectionCountsEntry(_message.Message):
        __slots__ = ("key", "value")
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: str
        value: int
        def __init__(self, key: _Optional[str] = ..., value: _Optional[int] = ...) -> None: ...
    class SendFailureCountsEntry(_message.Message):
        __slots__ = ("key", "value")
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: str
        value: int
        def __init__(self, key: _Optional[str] = ..., value: _Optional[int] = ...) -> None: ...
    class FeePayerBalancesEntry(_message.Message):
        __slots__ = ("key", "value")
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: str
        value: int
        def __init__(self, key: _Optional[str] = ..., value: _Optional[int] = ...) -> None: ...
    FEED_LAG_SLOTS_FIELD_NUMBER: _ClassVar[int]
    FOLLOWER_LAG_SLOTS_FIELD_NUMBER: _ClassVar[int]
    REJECTION_COUNTS_FIELD_NUMBER: _ClassVar[int]
    SEND_FAILURE_COUNTS_FIELD_NUMBER: _ClassVar[int]
    ERRORS_FIELD_NUMBER: _ClassVar[int]
    FEE_PAYER_BALANCES_FIELD_NUMBER: _ClassVar[int]
    RECORD_PAYER_BALANCE_FIELD_NUMBER: _ClassVar[int]
    feed_lag_slots: int
    follower_lag_slots: int
    rejection_counts: _containers.ScalarMap[str, int]
    send_failure_counts: _containers.ScalarMap[str, int]
    errors: _containers.RepeatedScalarFieldContainer[str]
    fee_payer_balances: _containers.ScalarMap[str, int]
    record_payer_balance: int
    def __init__(self, feed_lag_slots: _Optional[int] = ..., follower_lag_slots: _Optional[int] = ..., rejection_counts: _Optional[_Mapping[str, int]] = ..., send_failure_counts: _Optional[_Mapping[str, int]] = ..., errors: _Optional[_Iterable[str]] = ..., fee_payer_balances: _Optional[_Mapping[str, int]] = ..., record_payer_balance: _Optional[int] = ...) -> None: ...

class Configuration(_message.Message):
    __slots__ = ("hash", "limits_hash", "keys", "strategies", "reload_error", "tokens_hash", "document", "cluster_version", "fee_payers", "transaction_limits")
    class TransactionLimitsEntry(_message.Message):
        __slots__ = ("key", "value")
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: str
        value: int
        def __init__(self, key: _Optional[str] = ..., value: _Optional[int] = ...) -> None: ...
    HASH_FIELD_NUMBER: _ClassVar[int]
    LIMITS_HASH_FIELD_NUMBER: _ClassVar[int]
    KEYS_FIELD_NUMBER: _ClassVar[int]
    STRATEGIES_FIELD_NUMBER: _ClassVar[int]
    RELOAD_ERROR_FIELD_NUMBER: _ClassVar[int]
    TOKENS_HASH_FIELD_NUMBER: _ClassVar[int]
    DOCUMENT_FIELD_NUMBER: _ClassVar[int]
    CLUSTER_VERSION_FIELD_NUMBER: _ClassVar[int]
    FEE_PAYERS_FIELD_NUMBER: _ClassVar[int]
    TRANSACTION_LIMITS_FIELD_NUMBER: _ClassVar[int]
    hash: str
    limits_hash: str
    keys: _containers.RepeatedScalarFieldContainer[str]
    strategies: _containers.RepeatedScalarFieldContainer[str]
    reload_error: str
    tokens_hash: str
    document: str
    cluster_version: int
    fee_payers: _containers.RepeatedCompositeFieldContainer[FeePayerStatus]
    transaction_limits: _containers.ScalarMap[str, int]
    def __init__(self, hash: _Optional[str] = ..., limits_hash: _Optional[str] = ..., keys: _Optional[_Iterable[str]] = ..., strategies: _Optional[_Iterable[str]] = ..., reload_error: _Optional[str] = ..., tokens_hash: _Optional[str] = ..., document: _Optional[str] = ..., cluster_version: _Optional[int] = ..., fee_payers: _Optional[_Iterable[_Union[FeePayerStatus, _Mapping]]] = ..., transaction_limits: _Optional[_Mapping[str, int]] = ...) -> None: ...

class FeePayerStatus(_message.Message):
    __slots__ = ("address", "is_pending", "default_from_slot", "is_funded")
    ADDRESS_FIELD_NUMBER: _ClassVar[int]
    IS_PENDING_FIELD_NUMBER: _ClassVar[int]
    DEFAULT_FROM_SLOT_FIELD_NUMBER: _ClassVar[int]
    IS_FUNDED_FIELD_NUMBER: _ClassVar[int]
    address: str
    is_pending: bool
    default_from_slot: int
    is_funded: bool
    def __init__(self, address: _Optional[str] = ..., is_pending: bool = ..., default_from_slot: _Optional[int] = ..., is_funded: bool = ...) -> None: ...

class PeerStatus(_message.Message):
    __slots__ = ("name", "region", "health", "slot_lag", "clock_offset_ms", "round_trip_ms", "mismatch_count", "last_mismatch_field", "handshake_error", "configuration_hash", "last_mismatch_time_ms")
    NAME_FIELD_NUMBER: _ClassVar[int]
    REGION_FIELD_NUMBER: _ClassVar[int]
    HEALTH_FIELD_NUMBER: _ClassVar[int]
    SLOT_LAG_FIELD_NUMBER: _ClassVar[int]
    CLOCK_OFFSET_MS_FIELD_NUMBER: _ClassVar[int]
    ROUND_TRIP_MS_FIELD_NUMBER: _ClassVar[int]
    MISMATCH_COUNT_FIELD_NUMBER: _ClassVar[int]
    LAST_MISMATCH_FIELD_FIELD_NUMBER: _ClassVar[int]
    HANDSHAKE_ERROR_FIELD_NUMBER: _ClassVar[int]
    CONFIGURATION_HASH_FIELD_NUMBER: _ClassVar[int]
    LAST_MISMATCH_TIME_MS_FIELD_NUMBER: _ClassVar[int]
    name: str
    region: str
    health: str
    slot_lag: int
    clock_offset_ms: float
    round_trip_ms: float
    mismatch_count: int
    last_mismatch_field: str
    handshake_error: str
    configuration_hash: str
    last_mismatch_time_ms: int
    def __init__(self, name: _Optional[str] = ..., region: _Optional[str] = ..., health: _Optional[str] = ..., slot_lag: _Optional[int] = ..., clock_offset_ms: _Optional[float] = ..., round_trip_ms: _Optional[float] = ..., mismatch_count: _Optional[int] = ..., last_mismatch_field: _Optional[str] = ..., handshake_error: _Optional[str] = ..., configuration_hash: _Optional[str] = ..., last_mismatch_time_ms: _Optional[int] = ...) -> None: ...

class LatencyBucket(_message.Message):
    __slots__ = ("upper_bound_ms", "count")
    UPPER_BOUND_MS_FIELD_NUMBER: _ClassVar[int]
    COUNT_FIELD_NUMBER: _ClassVar[int]
    upper_bound_ms: float
    count: int
    def __init__(self, upper_bound_ms: _Optional[float] = ..., count: _Optional[int] = ...) -> None: ...

class Explanation(_message.Message):
    __slots__ = ("intent_id", "intent_key", "executor", "requests", "votes", "mismatches", "timeline", "outcome", "reason_description")
    INTENT_ID_FIELD_NUMBER: _ClassVar[int]
    INTENT_KEY_FIELD_NUMBER: _ClassVar[int]
    EXECUTOR_FIELD_NUMBER: _ClassVar[int]
    REQUESTS_FIELD_NUMBER: _ClassVar[int]
    VOTES_FIELD_NUMBER: _ClassVar[int]
    MISMATCHES_FIELD_NUMBER: _ClassVar[int]
    TIMELINE_FIELD_NUMBER: _ClassVar[int]
    OUTCOME_FIELD_NUMBER: _ClassVar[int]
    REASON_DESCRIPTION_FIELD_NUMBER: _ClassVar[int]
    intent_id: str
    intent_key: str
    executor: str
    requests: _containers.RepeatedCompositeFieldContainer[ExplainedRequest]
    votes: _containers.RepeatedCompositeFieldContainer[ExplainedVote]
    mismatches: _containers.RepeatedCompositeFieldContainer[Mismatch]
    timeline: _containers.RepeatedCompositeFieldContainer[TimelineEvent]
    outcome: StoredOutcome
    reason_description: str
    def __init__(self, intent_id: _Optional[str] = ..., intent_key: _Optional[str] = ..., executor: _Optional[str] = ..., requests: _Optional[_Iterable[_Union[ExplainedRequest, _Mapping]]] = ..., votes: _Optional[_Iterable[_Union[ExplainedVote, _Mapping]]] = ..., mismatches: _Optional[_Iterable[_Union[Mismatch, _Mapping]]] = ..., timeline: _Optional[_Iterable[_Union[TimelineEvent, _Mapping]]] = ..., outcome: _Optional[_Union[StoredOutcome, _Mapping]] = ..., reason_description: _Optional[str] = ...) -> None: ...

class ExplainedRequest(_message.Message):
    __slots__ = ("request_hash", "pinned_slot", "deadline_ms")
    REQUEST_HASH_FIELD_NUMBER: _ClassVar[int]
    PINNED_SLOT_FIELD_NUMBER: _ClassVar[int]
    DEADLINE_MS_FIELD_NUMBER: _ClassVar[int]
    request_hash: str
    pinned_slot: int
    deadline_ms: int
    def __init__(self, request_hash: _Optional[str] = ..., pinned_slot: _Optional[int] = ..., deadline_ms: _Optional[int] = ...) -> None: ...

class ExplainedVote(_message.Message):
    __slots__ = ("voter", "round", "request_hash", "digest", "excluded")
    VOTER_FIELD_NUMBER: _ClassVar[int]
    ROUND_FIELD_NUMBER: _ClassVar[int]
    REQUEST_HASH_FIELD_NUMBER: _ClassVar[int]
    DIGEST_FIELD_NUMBER: _ClassVar[int]
    EXCLUDED_FIELD_NUMBER: _ClassVar[int]
    voter: str
    round: int
    request_hash: str
    digest: str
    excluded: _containers.RepeatedScalarFieldContainer[str]
    def __init__(self, voter: _Optional[str] = ..., round: _Optional[int] = ..., request_hash: _Optional[str] = ..., digest: _Optional[str] = ..., excluded: _Optional[_Iterable[str]] = ...) -> None: ...

class Mismatch(_message.Message):
    __slots__ = ("executor", "field")
    EXECUTOR_FIELD_NUMBER: _ClassVar[int]
    FIELD_FIELD_NUMBER: _ClassVar[int]
    executor: str
    field: str
    def __init__(self, executor: _Optional[str] = ..., field: _Optional[str] = ...) -> None: ...

class TimelineEvent(_message.Message):
    __slots__ = ("time_us", "event", "detail")
    TIME_US_FIELD_NUMBER: _ClassVar[int]
    EVENT_FIELD_NUMBER: _ClassVar[int]
    DETAIL_FIELD_NUMBER: _ClassVar[int]
    time_us: int
    event: str
    detail: str
    def __init__(self, time_us: _Optional[int] = ..., event: _Optional[str] = ..., detail: _Optional[str] = ...) -> None: ...

class StoredOutcome(_message.Message):
    __slots__ = ("intent_key", "status", "signature", "slot", "pinned_slot", "voters", "reason", "has_failed", "execution_error", "fee_lamports", "solana_slot", "time_ms", "token", "fee_payer", "intent_id", "label", "strategy", "is_provisional", "has_lost_request")
    INTENT_KEY_FIELD_NUMBER: _ClassVar[int]
    STATUS_FIELD_NUMBER: _ClassVar[int]
    SIGNATURE_FIELD_NUMBER: _ClassVar[int]
    SLOT_FIELD_NUMBER: _ClassVar[int]
    PINNED_SLOT_FIELD_NUMBER: _ClassVar[int]
    VOTERS_FIELD_NUMBER: _ClassVar[int]
    REASON_FIELD_NUMBER: _ClassVar[int]
    HAS_FAILED_FIELD_NUMBER: _ClassVar[int]
    EXECUTION_ERROR_FIELD_NUMBER: _ClassVar[int]
    FEE_LAMPORTS_FIELD_NUMBER: _ClassVar[int]
    SOLANA_SLOT_FIELD_NUMBER: _ClassVar[int]
    TIME_MS_FIELD_NUMBER: _ClassVar[int]
    TOKEN_FIELD_NUMBER: _ClassVar[int]
    FEE_PAYER_FIELD_NUMBER: _ClassVar[int]
    INTENT_ID_FIELD_NUMBER: _ClassVar[int]
    LABEL_FIELD_NUMBER: _ClassVar[int]
    STRATEGY_FIELD_NUMBER: _ClassVar[int]
    IS_PROVISIONAL_FIELD_NUMBER: _ClassVar[int]
    HAS_LOST_REQUEST_FIELD_NUMBER: _ClassVar[int]
    intent_key: str
    status: str
    signature: str
    slot: int
    pinned_slot: int
    voters: _containers.RepeatedScalarFieldContainer[str]
    reason: str
    has_failed: bool
    execution_error: str
    fee_lamports: int
    solana_slot: int
    time_ms: int
    token: str
    fee_payer: str
    intent_id: str
    label: str
    strategy: str
    is_provisional: bool
    has_lost_request: bool
    def __init__(self, intent_key: _Optional[str] = ..., status: _Optional[str] = ..., signature: _Optional[str] = ..., slot: _Optional[int] = ..., pinned_slot: _Optional[int] = ..., voters: _Optional[_Iterable[str]] = ..., reason: _Optional[str] = ..., has_failed: bool = ..., execution_error: _Optional[str] = ..., fee_lamports: _Optional[int] = ..., solana_slot: _Optional[int] = ..., time_ms: _Optional[int] = ..., token: _Optional[str] = ..., fee_payer: _Optional[str] = ..., intent_id: _Optional[str] = ..., label: _Optional[str] = ..., strategy: _Optional[str] = ..., is_provisional: bool = ..., has_lost_request: bool = ...) -> None: ...

class OutcomePage(_message.Message):
    __slots__ = ("outcomes", "next_cursor", "position", "end_position", "checkpoint_slot", "checkpoint_time_ms", "unavailable_groups")
    OUTCOMES_FIELD_NUMBER: _ClassVar[int]
    NEXT_CURSOR_FIELD_NUMBER: _ClassVar[int]
    POSITION_FIELD_NUMBER: _ClassVar[int]
    END_POSITION_FIELD_NUMBER: _ClassVar[int]
    CHECKPOINT_SLOT_FIELD_NUMBER: _ClassVar[int]
    CHECKPOINT_TIME_MS_FIELD_NUMBER: _ClassVar[int]
    UNAVAILABLE_GROUPS_FIELD_NUMBER: _ClassVar[int]
    outcomes: _containers.RepeatedCompositeFieldContainer[StoredOutcome]
    next_cursor: str
    position: int
    end_position: int
    checkpoint_slot: int
    checkpoint_time_ms: int
    unavailable_groups: _containers.RepeatedScalarFieldContainer[str]
    def __init__(self, outcomes: _Optional[_Iterable[_Union[StoredOutcome, _Mapping]]] = ..., next_cursor: _Optional[str] = ..., position: _Optional[int] = ..., end_position: _Optional[int] = ..., checkpoint_slot: _Optional[int] = ..., checkpoint_time_ms: _Optional[int] = ..., unavailable_groups: _Optional[_Iterable[str]] = ...) -> None: ...

class FoundOutcomes(_message.Message):
    __slots__ = ("outcomes", "outside_retention_ids")
    OUTCOMES_FIELD_NUMBER: _ClassVar[int]
    OUTSIDE_RETENTION_IDS_FIELD_NUMBER: _ClassVar[int]
    outcomes: _containers.RepeatedCompositeFieldContainer[StoredOutcome]
    outside_retention_ids: _containers.RepeatedScalarFieldContainer[str]
    def __init__(self, outcomes: _Optional[_Iterable[_Union[StoredOutcome, _Mapping]]] = ..., outside_retention_ids: _Optional[_Iterable[str]] = ...) -> None: ...

class StopState(_message.Message):
    __slots__ = ("executor", "is_stopped", "quorum_size", "is_final", "group", "group_count", "is_revoked", "resume_nonce", "stop_age_ms")
    EXECUTOR_FIELD_NUMBER: _ClassVar[int]
    IS_STOPPED_FIELD_NUMBER: _ClassVar[int]
    QUORUM_SIZE_FIELD_NUMBER: _ClassVar[int]
    IS_FINAL_FIELD_NUMBER: _ClassVar[int]
    GROUP_FIELD_NUMBER: _ClassVar[int]
    GROUP_COUNT_FIELD_NUMBER: _ClassVar[int]
    IS_REVOKED_FIELD_NUMBER: _ClassVar[int]
    RESUME_NONCE_FIELD_NUMBER: _ClassVar[int]
    STOP_AGE_MS_FIELD_NUMBER: _ClassVar[int]
    executor: str
    is_stopped: bool
    quorum_size: int
    is_final: bool
    group: str
    group_count: int
    is_revoked: bool
    resume_nonce: int
    stop_age_ms: float
    def __init__(self, executor: _Optional[str] = ..., is_stopped: bool = ..., quorum_size: _Optional[int] = ..., is_final: bool = ..., group: _Optional[str] = ..., group_count: _Optional[int] = ..., is_revoked: bool = ..., resume_nonce: _Optional[int] = ..., stop_age_ms: _Optional[float] = ...) -> None: ...

class ClearedAlarms(_message.Message):
    __slots__ = ("executor", "alarm_count", "quorum_size")
    EXECUTOR_FIELD_NUMBER: _ClassVar[int]
    ALARM_COUNT_FIELD_NUMBER: _ClassVar[int]
    QUORUM_SIZE_FIELD_NUMBER: _ClassVar[int]
    executor: str
    alarm_count: int
    quorum_size: int
    def __init__(self, executor: _Optional[str] = ..., alarm_count: _Optional[int] = ..., quorum_size: _Optional[int] = ...) -> None: ...
