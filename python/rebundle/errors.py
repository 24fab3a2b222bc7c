"""One exception for each thing that a caller can do about a failure."""

from .shapes import Apply, Refresh, Run


class Error(Exception):
    """The base of the others. By itself: a run was undone, or something broke on this machine."""

    def __str__(self) -> str:
        return str(self.args[0])


class RunFailed(Error):
    """The run failed, was cancelled, or has lost its commits."""

    def __init__(self, message: str, run: Run) -> None:
        # With both in `args` it can be pickled, as task queues do.
        super().__init__(message, run)
        self.run = run


class RefreshFailed(Error):
    """A table is blocked, or the refresh was cancelled. What it committed stays."""

    def __init__(self, message: str, refresh: Refresh) -> None:
        super().__init__(message, refresh)
        self.refresh = refresh


class ApplyFailed(Error):
    """A model has failed, or the apply was cancelled. What it committed stays."""

    def __init__(self, message: str, apply: Apply) -> None:
        super().__init__(message, apply)
        self.apply = apply


class Refused(Error):
    """The request is invalid or not permitted. Nothing has changed."""


class Overloaded(Error):
    """The cluster is full. Nothing has changed, so try again later."""


class OutcomeUnknown(Error):
    """The request may have taken effect. A run is safe to repeat under the same ID."""
