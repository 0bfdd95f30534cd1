from quorate.v1 import intent_pb2 as _intent_pb2
from quorate.v1 import preview_pb2 as _preview_pb2
from quorate.v1 import status_pb2 as _status_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class CallBatch(_message.Message):
    __slots__ = ("calls", "backups", "defers_acknowledgements")
    CALLS_FIELD_NUMBER: _ClassVar[int]
    BACKUPS_FIELD_NUMBER: _ClassVar[int]
    DEFERS_ACKNOWLEDGEMENTS_FIELD_NUMBER: _ClassVar[int]
    calls: _containers.RepeatedCompositeFieldContainer[Call]
    backups: _containers.RepeatedCompositeFieldContainer[Call]
    defers_acknowledgements: bool
    def __init__(self, calls: _Optional[_Iterable[_Union[Call, _Mapping]]] = ..., backups: _Optional[_Iterable[_Union[Call, _Mapping]]] = ..., defers_acknowledgements: bool = ...) -> None: ...

class Call(_message.Message):
    __slots__ = ("tag", "wait_ms", "submit", "get_intent_id", "settle_intent_id", "default_pin_slot", "is_ingress_stopped")
    TAG_FIELD_NUMBER: _ClassVar[int]
    WAIT_MS_FIELD_NUMBER: _ClassVar[int]
    SUBMIT_FIELD_NUMBER: _ClassVar[int]
    GET_INTENT_ID_FIELD_NUMBER: _ClassVar[int]
    SETTLE_INTENT_ID_FIELD_NUMBER: _ClassVar[int]
    DEFAULT_PIN_SLOT_FIELD_NUMBER: _ClassVar[int]
    IS_INGRESS_STOPPED_FIELD_NUMBER: _ClassVar[int]
    tag: int
    wait_ms: int
    submit: _intent_pb2.Intent
    get_intent_id: str
    settle_intent_id: str
    default_pin_slot: int
    is_ingress_stopped: bool
    def __init__(self, tag: _Optional[int] = ..., wait_ms: _Optional[int] = ..., submit: _Optional[_Union[_intent_pb2.Intent, _Mapping]] = ..., get_intent_id: _Optional[str] = ..., settle_intent_id: _Optional[str] = ..., default_pin_slot: _Optional[int] = ..., is_ingress_stopped: bool = ...) -> None: ...

class ReplyBatch(_message.Message):
    __slots__ = ("acknowledged_tags", "replies", "state", "hello", "time_ms", "datagram_sequence", "rejected_backup_tags", "batching_interval_us", "waiting_tags", "provisional_replies")
    ACKNOWLEDGED_TAGS_FIELD_NUMBER: _ClassVar[int]
    REPLIES_FIELD_NUMBER: _ClassVar[int]
    STATE_FIELD_NUMBER: _ClassVar[int]
    HELLO_FIELD_NUMBER: _ClassVar[int]
    TIME_MS_FIELD_NUMBER: _ClassVar[int]
    DATAGRAM_SEQUENCE_FIELD_NUMBER: _ClassVar[int]
    REJECTED_BACKUP_TAGS_FIELD_NUMBER: _ClassVar[int]
    BATCHING_INTERVAL_US_FIELD_NUMBER: _ClassVar[int]
    WAITING_TAGS_FIELD_NUMBER: _ClassVar[int]
    PROVISIONAL_REPLIES_FIELD_NUMBER: _ClassVar[int]
    acknowledged_tags: _containers.RepeatedScalarFieldContainer[int]
    replies: _containers.RepeatedCompositeFieldContainer[Reply]
    state: ServerState
    hello: Hello
    time_ms: int
    datagram_sequence: int
    rejected_backup_tags: _containers.RepeatedScalarFieldContainer[int]
    batching_interval_us: int
    waiting_tags: _containers.RepeatedScalarFieldContainer[int]
    provisional_replies: _containers.RepeatedCompositeFieldContainer[ProvisionalReply]
    def __init__(self, acknowledged_tags: _Optional[_Iterable[int]] = ..., replies: _Optional[_Iterable[_Union[Reply, _Mapping]]] = ..., state: _Optional[_Union[ServerState, _Mapping]] = ..., hello: _Optional[_Union[Hello, _Mapping]] = ..., time_ms: _Optional[int] = ..., datagram_sequence: _Optional[int] = ..., rejected_backup_tags: _Optional[_Iterable[int]] = ..., batching_interval_us: _Optional[int] = ..., waiting_tags: _Optional[_Iterable[int]] = ..., provisional_replies: _Optional[_Iterable[_Union[ProvisionalReply, _Mapping]]] = ...) -> None: ...

class ProvisionalReply(_message.Message):
    __slots__ = ("tag", "provisional")
    TAG_FIELD_NUMBER: _ClassVar[int]
    PROVISIONAL_FIELD_NUMBER: _ClassVar[int]
    tag: int
    provisional: _preview_pb2.Provisional
    def __init__(self, tag: _Optional[int] = ..., provisional: _Optional[_Union[_preview_pb2.Provisional, _Mapping]] = ...) -> None: ...

class Reply(_message.Message):
    __slots__ = ("tag", "answer", "error")
    TAG_FIELD_NUMBER: _ClassVar[int]
    ANSWER_FIELD_NUMBER: _ClassVar[int]
    ERROR_FIELD_NUMBER: _ClassVar[int]
    tag: int
    answer: _intent_pb2.IntentAnswer
    error: _intent_pb2.Error
    def __init__(self, tag: _Optional[int] = ..., answer: _Optional[_Union[_intent_pb2.IntentAnswer, _Mapping]] = ..., error: _Optional[_Union[_intent_pb2.Error, _Mapping]] = ...) -> None: ...

class ServerState(_message.Message):
    __slots__ = ("pin_slot", "is_ready", "has_quorum", "is_stopped", "is_slow", "document_version")
    PIN_SLOT_FIELD_NUMBER: _ClassVar[int]
    IS_READY_FIELD_NUMBER: _ClassVar[int]
    HAS_QUORUM_FIELD_NUMBER: _ClassVar[int]
    IS_STOPPED_FIELD_NUMBER: _ClassVar[int]
    IS_SLOW_FIELD_NUMBER: _ClassVar[int]
    DOCUMENT_VERSION_FIELD_NUMBER: _ClassVar[int]
    pin_slot: int
    is_ready: bool
    has_quorum: bool
    is_stopped: bool
    is_slow: bool
    document_version: int
    def __init__(self, pin_slot: _Optional[int] = ..., is_ready: bool = ..., has_quorum: bool = ..., is_stopped: bool = ..., is_slow: bool = ..., document_version: _Optional[int] = ...) -> None: ...

class Hello(_message.Message):
    __slots__ = ("executor_index", "executor_names", "datagram_session_id", "datagram_key")
    EXECUTOR_INDEX_FIELD_NUMBER: _ClassVar[int]
    EXECUTOR_NAMES_FIELD_NUMBER: _ClassVar[int]
    DATAGRAM_SESSION_ID_FIELD_NUMBER: _ClassVar[int]
    DATAGRAM_KEY_FIELD_NUMBER: _ClassVar[int]
    executor_index: int
    executor_names: _containers.RepeatedScalarFieldContainer[str]
    datagram_session_id: int
    datagram_key: bytes
    def __init__(self, executor_index: _Optional[int] = ..., executor_names: _Optional[_Iterable[str]] = ..., datagram_session_id: _Optional[int] = ..., datagram_key: _Optional[bytes] = ...) -> None: ...

class SubmitIntentRequest(_message.Message):
    __slots__ = ("intent", "wait_ms")
    INTENT_FIELD_NUMBER: _ClassVar[int]
    WAIT_MS_FIELD_NUMBER: _ClassVar[int]
    intent: _intent_pb2.Intent
    wait_ms: int
    def __init__(self, intent: _Optional[_Union[_intent_pb2.Intent, _Mapping]] = ..., wait_ms: _Optional[int] = ...) -> None: ...

class SettleIntentRequest(_message.Message):
    __slots__ = ("intent_id", "wait_ms")
    INTENT_ID_FIELD_NUMBER: _ClassVar[int]
    WAIT_MS_FIELD_NUMBER: _ClassVar[int]
    intent_id: str
    wait_ms: int
    def __init__(self, intent_id: _Optional[str] = ..., wait_ms: _Optional[int] = ...) -> None: ...

class GetIntentRequest(_message.Message):
    __slots__ = ("intent_id", "wait_ms")
    INTENT_ID_FIELD_NUMBER: _ClassVar[int]
    WAIT_MS_FIELD_NUMBER: _ClassVar[int]
    intent_id: str
    wait_ms: int
    def __init__(self, intent_id: _Optional[str] = ..., wait_ms: _Optional[int] = ...) -> None: ...

class GetTemporarySignerRequest(_message.Message):
    __slots__ = ("intent_id",)
    INTENT_ID_FIELD_NUMBER: _ClassVar[int]
    intent_id: str
    def __init__(self, intent_id: _Optional[str] = ...) -> None: ...

class TemporarySigner(_message.Message):
    __slots__ = ("address",)
    ADDRESS_FIELD_NUMBER: _ClassVar[int]
    address: str
    def __init__(self, address: _Optional[str] = ...) -> None: ...

class ExplainIntentRequest(_message.Message):
    __slots__ = ("intent_id",)
    INTENT_ID_FIELD_NUMBER: _ClassVar[int]
    intent_id: str
    def __init__(self, intent_id: _Optional[str] = ...) -> None: ...

class StreamOutcomesRequest(_message.Message):
    __slots__ = ("cursor", "since_ms", "until_ms", "token", "group", "limit")
    CURSOR_FIELD_NUMBER: _ClassVar[int]
    SINCE_MS_FIELD_NUMBER: _ClassVar[int]
    UNTIL_MS_FIELD_NUMBER: _ClassVar[int]
    TOKEN_FIELD_NUMBER: _ClassVar[int]
    GROUP_FIELD_NUMBER: _ClassVar[int]
    LIMIT_FIELD_NUMBER: _ClassVar[int]
    cursor: str
    since_ms: int
    until_ms: int
    token: str
    group: str
    limit: int
    def __init__(self, cursor: _Optional[str] = ..., since_ms: _Optional[int] = ..., until_ms: _Optional[int] = ..., token: _Optional[str] = ..., group: _Optional[str] = ..., limit: _Optional[int] = ...) -> None: ...

class FindOutcomesRequest(_message.Message):
    __slots__ = ("intent_ids", "intent_keys")
    INTENT_IDS_FIELD_NUMBER: _ClassVar[int]
    INTENT_KEYS_FIELD_NUMBER: _ClassVar[int]
    intent_ids: _containers.RepeatedScalarFieldContainer[str]
    intent_keys: _containers.RepeatedScalarFieldContainer[str]
    def __init__(self, intent_ids: _Optional[_Iterable[str]] = ..., intent_keys: _Optional[_Iterable[str]] = ...) -> None: ...

class GetStatusRequest(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class ClearAlarmsRequest(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class SetStoppedRequest(_message.Message):
    __slots__ = ("is_stopped", "command_id", "forces_recovery", "resume_nonce", "is_query", "accepts_older_document")
    IS_STOPPED_FIELD_NUMBER: _ClassVar[int]
    COMMAND_ID_FIELD_NUMBER: _ClassVar[int]
    FORCES_RECOVERY_FIELD_NUMBER: _ClassVar[int]
    RESUME_NONCE_FIELD_NUMBER: _ClassVar[int]
    IS_QUERY_FIELD_NUMBER: _ClassVar[int]
    ACCEPTS_OLDER_DOCUMENT_FIELD_NUMBER: _ClassVar[int]
    is_stopped: bool
    command_id: int
    forces_recovery: bool
    resume_nonce: int
    is_query: bool
    accepts_older_document: bool
    def __init__(self, is_stopped: bool = ..., command_id: _Optional[int] = ..., forces_recovery: bool = ..., resume_nonce: _Optional[int] = ..., is_query: bool = ..., accepts_older_document: bool = ...) -> None: ...
