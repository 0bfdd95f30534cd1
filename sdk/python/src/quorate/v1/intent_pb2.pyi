from quorate.v1 import preview_pb2 as _preview_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class Intent(_message.Message):
    __slots__ = ("intent_id", "triggered_at_ms", "window_ms", "pinned_slot", "liquidation", "rebalance", "instructions", "custom", "compute_unit_limit", "compute_unit_price", "fee_payer", "dry_run", "label", "min_solana_slot", "priority", "lifetime_slots", "transaction_version")
    INTENT_ID_FIELD_NUMBER: _ClassVar[int]
    TRIGGERED_AT_MS_FIELD_NUMBER: _ClassVar[int]
    WINDOW_MS_FIELD_NUMBER: _ClassVar[int]
    PINNED_SLOT_FIELD_NUMBER: _ClassVar[int]
    LIQUIDATION_FIELD_NUMBER: _ClassVar[int]
    REBALANCE_FIELD_NUMBER: _ClassVar[int]
    INSTRUCTIONS_FIELD_NUMBER: _ClassVar[int]
    CUSTOM_FIELD_NUMBER: _ClassVar[int]
    COMPUTE_UNIT_LIMIT_FIELD_NUMBER: _ClassVar[int]
    COMPUTE_UNIT_PRICE_FIELD_NUMBER: _ClassVar[int]
    FEE_PAYER_FIELD_NUMBER: _ClassVar[int]
    DRY_RUN_FIELD_NUMBER: _ClassVar[int]
    LABEL_FIELD_NUMBER: _ClassVar[int]
    MIN_SOLANA_SLOT_FIELD_NUMBER: _ClassVar[int]
    PRIORITY_FIELD_NUMBER: _ClassVar[int]
    LIFETIME_SLOTS_FIELD_NUMBER: _ClassVar[int]
    TRANSACTION_VERSION_FIELD_NUMBER: _ClassVar[int]
    intent_id: str
    triggered_at_ms: int
    window_ms: int
    pinned_slot: int
    liquidation: Liquidation
    rebalance: Rebalance
    instructions: Instructions
    custom: Custom
    compute_unit_limit: int
    compute_unit_price: int
    fee_payer: bytes
    dry_run: bool
    label: str
    min_solana_slot: int
    priority: str
    lifetime_slots: int
    transaction_version: int
    def __init__(self, intent_id: _Optional[str] = ..., triggered_at_ms: _Optional[int] = ..., window_ms: _Optional[int] = ..., pinned_slot: _Optional[int] = ..., liquidation: _Optional[_Union[Liquidation, _Mapping]] = ..., rebalance: _Optional[_Union[Rebalance, _Mapping]] = ..., instructions: _Optional[_Union[Instructions, _Mapping]] = ..., custom: _Optional[_Union[Custom, _Mapping]] = ..., compute_unit_limit: _Optional[int] = ..., compute_unit_price: _Optional[int] = ..., fee_payer: _Optional[bytes] = ..., dry_run: bool = ..., label: _Optional[str] = ..., min_solana_slot: _Optional[int] = ..., priority: _Optional[str] = ..., lifetime_slots: _Optional[int] = ..., transaction_version: _Optional[int] = ...) -> None: ...

class Liquidation(_message.Message):
    __slots__ = ("position", "version")
    POSITION_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    position: bytes
    version: int
    def __init__(self, position: _Optional[bytes] = ..., version: _Optional[int] = ...) -> None: ...

class Rebalance(_message.Message):
    __slots__ = ("portfolio", "target_weights", "version")
    PORTFOLIO_FIELD_NUMBER: _ClassVar[int]
    TARGET_WEIGHTS_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    portfolio: bytes
    target_weights: _containers.RepeatedCompositeFieldContainer[TargetWeight]
    version: int
    def __init__(self, portfolio: _Optional[bytes] = ..., target_weights: _Optional[_Iterable[_Union[TargetWeight, _Mapping]]] = ..., version: _Optional[int] = ...) -> None: ...

class TargetWeight(_message.Message):
    __slots__ = ("mint", "weight_bps")
    MINT_FIELD_NUMBER: _ClassVar[int]
    WEIGHT_BPS_FIELD_NUMBER: _ClassVar[int]
    mint: bytes
    weight_bps: int
    def __init__(self, mint: _Optional[bytes] = ..., weight_bps: _Optional[int] = ...) -> None: ...

class Instructions(_message.Message):
    __slots__ = ("instructions", "lookup_tables")
    INSTRUCTIONS_FIELD_NUMBER: _ClassVar[int]
    LOOKUP_TABLES_FIELD_NUMBER: _ClassVar[int]
    instructions: _containers.RepeatedCompositeFieldContainer[Instruction]
    lookup_tables: _containers.RepeatedScalarFieldContainer[bytes]
    def __init__(self, instructions: _Optional[_Iterable[_Union[Instruction, _Mapping]]] = ..., lookup_tables: _Optional[_Iterable[bytes]] = ...) -> None: ...

class Instruction(_message.Message):
    __slots__ = ("program_id", "accounts", "data")
    PROGRAM_ID_FIELD_NUMBER: _ClassVar[int]
    ACCOUNTS_FIELD_NUMBER: _ClassVar[int]
    DATA_FIELD_NUMBER: _ClassVar[int]
    program_id: bytes
    accounts: _containers.RepeatedCompositeFieldContainer[AccountMeta]
    data: bytes
    def __init__(self, program_id: _Optional[bytes] = ..., accounts: _Optional[_Iterable[_Union[AccountMeta, _Mapping]]] = ..., data: _Optional[bytes] = ...) -> None: ...

class AccountMeta(_message.Message):
    __slots__ = ("pubkey", "is_signer", "is_writable")
    PUBKEY_FIELD_NUMBER: _ClassVar[int]
    IS_SIGNER_FIELD_NUMBER: _ClassVar[int]
    IS_WRITABLE_FIELD_NUMBER: _ClassVar[int]
    pubkey: bytes
    is_signer: bool
    is_writable: bool
    def __init__(self, pubkey: _Optional[bytes] = ..., is_signer: bool = ..., is_writable: bool = ...) -> None: ...

class Custom(_message.Message):
    __slots__ = ("strategy", "version", "addresses", "parameters")
    STRATEGY_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    ADDRESSES_FIELD_NUMBER: _ClassVar[int]
    PARAMETERS_FIELD_NUMBER: _ClassVar[int]
    strategy: str
    version: int
    addresses: _containers.RepeatedScalarFieldContainer[bytes]
    parameters: bytes
    def __init__(self, strategy: _Optional[str] = ..., version: _Optional[int] = ..., addresses: _Optional[_Iterable[bytes]] = ..., parameters: _Optional[bytes] = ...) -> None: ...

class IntentAnswer(_message.Message):
    __slots__ = ("submitted", "refused", "pending", "certified")
    SUBMITTED_FIELD_NUMBER: _ClassVar[int]
    REFUSED_FIELD_NUMBER: _ClassVar[int]
    PENDING_FIELD_NUMBER: _ClassVar[int]
    CERTIFIED_FIELD_NUMBER: _ClassVar[int]
    submitted: Submitted
    refused: Refused
    pending: Pending
    certified: Certified
    def __init__(self, submitted: _Optional[_Union[Submitted, _Mapping]] = ..., refused: _Optional[_Union[Refused, _Mapping]] = ..., pending: _Optional[_Union[Pending, _Mapping]] = ..., certified: _Optional[_Union[Certified, _Mapping]] = ...) -> None: ...

class Submitted(_message.Message):
    __slots__ = ("signature", "pinned_slot", "slot", "voter_mask", "conflict", "has_failed", "execution_error", "fee_lamports", "solana_slot")
    SIGNATURE_FIELD_NUMBER: _ClassVar[int]
    PINNED_SLOT_FIELD_NUMBER: _ClassVar[int]
    SLOT_FIELD_NUMBER: _ClassVar[int]
    VOTER_MASK_FIELD_NUMBER: _ClassVar[int]
    CONFLICT_FIELD_NUMBER: _ClassVar[int]
    HAS_FAILED_FIELD_NUMBER: _ClassVar[int]
    EXECUTION_ERROR_FIELD_NUMBER: _ClassVar[int]
    FEE_LAMPORTS_FIELD_NUMBER: _ClassVar[int]
    SOLANA_SLOT_FIELD_NUMBER: _ClassVar[int]
    signature: bytes
    pinned_slot: int
    slot: int
    voter_mask: int
    conflict: bool
    has_failed: bool
    execution_error: str
    fee_lamports: int
    solana_slot: int
    def __init__(self, signature: _Optional[bytes] = ..., pinned_slot: _Optional[int] = ..., slot: _Optional[int] = ..., voter_mask: _Optional[int] = ..., conflict: bool = ..., has_failed: bool = ..., execution_error: _Optional[str] = ..., fee_lamports: _Optional[int] = ..., solana_slot: _Optional[int] = ...) -> None: ...

class Refused(_message.Message):
    __slots__ = ("reason", "detail")
    REASON_FIELD_NUMBER: _ClassVar[int]
    DETAIL_FIELD_NUMBER: _ClassVar[int]
    reason: str
    detail: str
    def __init__(self, reason: _Optional[str] = ..., detail: _Optional[str] = ...) -> None: ...

class Pending(_message.Message):
    __slots__ = ("reason",)
    REASON_FIELD_NUMBER: _ClassVar[int]
    reason: str
    def __init__(self, reason: _Optional[str] = ...) -> None: ...

class Certified(_message.Message):
    __slots__ = ("pinned_slot", "voter_mask", "simulation")
    PINNED_SLOT_FIELD_NUMBER: _ClassVar[int]
    VOTER_MASK_FIELD_NUMBER: _ClassVar[int]
    SIMULATION_FIELD_NUMBER: _ClassVar[int]
    pinned_slot: int
    voter_mask: int
    simulation: _preview_pb2.Simulation
    def __init__(self, pinned_slot: _Optional[int] = ..., voter_mask: _Optional[int] = ..., simulation: _Optional[_Union[_preview_pb2.Simulation, _Mapping]] = ...) -> None: ...

class Error(_message.Message):
    __slots__ = ("http_status", "code", "message")
    HTTP_STATUS_FIELD_NUMBER: _ClassVar[int]
    CODE_FIELD_NUMBER: _ClassVar[int]
    MESSAGE_FIELD_NUMBER: _ClassVar[int]
    http_status: int
    code: str
    message: str
    def __init__(self, http_status: _Optional[int] = ..., code: _Optional[str] = ..., message: _Optional[str] = ...) -> None: ...
