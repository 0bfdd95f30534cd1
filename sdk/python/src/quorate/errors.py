"""The exceptions of this package."""


class QuorateError(Exception):
    """The base of every exception of this package."""


class ConfigError(QuorateError):
    """A client option or a configuration file is invalid."""


class RejectedError(QuorateError):
    """The call had no effect: it was never sent, or every executor that got it rejected it.

    `code` is an error code of docs/reference/refusals.md.
    """

    def __init__(self, http_status: int, code: str, message: str) -> None:
        super().__init__(http_status, code, message)
        self.http_status = http_status
        self.code = code
        self.message = message

    def __str__(self) -> str:
        return f"{self.code}: {self.message}"

    @property
    def is_transient(self) -> bool:
        """Whether another executor, or a later attempt, may take the same request."""
        return self.http_status in (429, 503)


class InDoubtError(QuorateError):
    """No final answer arrived, and an executor may have taken the intent.

    Settle the id; never fire the action under a new id. `reason` is the last pending reason or
    error, or `no_reply`.
    """

    def __init__(self, reason: str) -> None:
        super().__init__(reason)
        self.reason = reason

    def __str__(self) -> str:
        return f"no final answer, and the intent may have landed: {self.reason}"


def create_unreachable_error(message: str) -> RejectedError:
    return RejectedError(503, "unreachable", message)


def create_field_error(field: str, value: object, expected: str) -> RejectedError:
    return RejectedError(400, "invalid_field", f"{field}: expected {expected}, got {value!r:.200}")
