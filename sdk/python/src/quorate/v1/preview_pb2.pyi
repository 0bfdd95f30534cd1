from google.protobuf.internal import containers as _containers
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class Provisional(_message.Message):
    __slots__ = ("signature", "confirmed")
    SIGNATURE_FIELD_NUMBER: _ClassVar[int]
    CONFIRMED_FIELD_NUMBER: _ClassVar[int]
    signature: str
    confirmed: Confirmation
    def __init__(self, signature: _Optional[str] = ..., confirmed: _Optional[_Union[Confirmation, _Mapping]] = ...) -> None: ...

class Confirmation(_message.Message):
    __slots__ = ("slot", "has_failed", "execution_error", "fee_lamports", "solana_slot")
    SLOT_FIELD_NUMBER: _ClassVar[int]
    HAS_FAILED_FIELD_NUMBER: _ClassVar[int]
    EXECUTION_ERROR_FIELD_NUMBER: _ClassVar[int]
    FEE_LAMPORTS_FIELD_NUMBER: _ClassVar[int]
    SOLANA_SLOT_FIELD_NUMBER: _ClassVar[int]
    slot: int
    has_failed: bool
    execution_error: str
    fee_lamports: int
    solana_slot: int
    def __init__(self, slot: _Optional[int] = ..., has_failed: bool = ..., execution_error: _Optional[str] = ..., fee_lamports: _Optional[int] = ..., solana_slot: _Optional[int] = ...) -> None: ...

class Simulation(_message.Message):
    __slots__ = ("has_failed", "execution_error", "compute_units", "logs", "solana_slot")
    HAS_FAILED_FIELD_NUMBER: _ClassVar[int]
    EXECUTION_ERROR_FIELD_NUMBER: _ClassVar[int]
    COMPUTE_UNITS_FIELD_NUMBER: _ClassVar[int]
    LOGS_FIELD_NUMBER: _ClassVar[int]
    SOLANA_SLOT_FIELD_NUMBER: _ClassVar[int]
    has_failed: bool
    execution_error: str
    compute_units: int
    logs: _containers.RepeatedScalarFieldContainer[str]
    solana_slot: int
    def __init__(self, has_failed: bool = ..., execution_error: _Optional[str] = ..., compute_units: _Optional[int] = ..., logs: _Optional[_Iterable[str]] = ..., solana_slot: _Optional[int] = ...) -> None: ...
