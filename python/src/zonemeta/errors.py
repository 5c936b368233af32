"""The exceptions of operations."""


class Error(Exception):
    """An operation failed. Unless it is an `OutcomeUnknown`, this call has had no effect and will have none.

    An earlier call with the same request ID may still have committed.
    """

    def __init__(self, code: str, message: str, request_id: str | None = None, retry_after_ms: int = 0) -> None:
        super().__init__(code, message, request_id, retry_after_ms)
        self.code = code
        self.message = message
        self.request_id = request_id
        self.retry_after_ms = retry_after_ms

    def __str__(self) -> str:
        return f"{self.code}: {self.message}"


class NoSuchKey(Error):
    """The key or version is absent."""


class NoSuchBucket(Error):
    """The bucket is absent."""


class PreconditionFailed(Error):
    """`if_absent`, `if_version` or `if_revision` did not hold."""


class QuotaExceeded(Error):
    """The write would add to the usage of a bucket that has reached its quota."""


class CursorExpired(Error):
    """The change feed has a gap after the cursor or the start time."""


class RetryLater(Error):
    """The cluster was unavailable or overloaded until the timeout."""


class OutcomeUnknown(Error):
    """The write may still commit. `Client.get_outcome(request_id)` decides it."""


_CLASSES = {
    "no_such_key": NoSuchKey,
    "no_such_bucket": NoSuchBucket,
    "precondition_failed": PreconditionFailed,
    "quota_exceeded": QuotaExceeded,
    "cursor_expired": CursorExpired,
    "retry_later": RetryLater,
    "outcome_unknown": OutcomeUnknown,
}


def build_error(code: str, message: str, request_id: str | None = None, retry_after_ms: int = 0) -> Error:
    return _CLASSES.get(code, Error)(code, message, request_id, retry_after_ms)
