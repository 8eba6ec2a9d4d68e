"""The errors that a program can catch. Each takes one message, so it crosses processes whole."""

__all__ = [
    "ActorDiedError",
    "ClusterUnavailableError",
    "DataLostError",
    "Error",
    "GangFailedError",
    "GangRefusedError",
    "GetTimeoutError",
    "InputError",
    "OutOfSpaceError",
    "PicklingError",
    "PlanError",
    "ResumeError",
    "TaskCancelledError",
    "TaskError",
    "WorkerCrashedError",
]


class Error(Exception):
    """The base of every Drumline error."""


class TaskError(Error):
    """User code raised. The message holds the remote traceback."""


class TaskCancelledError(Error):
    """The task was cancelled before it finished."""


class WorkerCrashedError(Error):
    """The process that ran a task died on every allowed attempt."""


class GetTimeoutError(Error, TimeoutError):
    """A value was not ready in time."""


class PicklingError(Error, TypeError):
    """An object cannot be sent to another process."""


class InputError(Error):
    """An input file is missing or cannot be read as asked."""


class NoTableError(InputError, FileNotFoundError):
    """There is no table at that path, as opposed to one that cannot be read."""


class PlanError(Error):
    """A dataset operation cannot give the whole-dataset answer as written."""


class ResumeError(Error):
    """There is no run to continue, or it differs from this one."""


class ActorDiedError(Error):
    """The actor is gone and will not be restarted."""


class DataLostError(Error):
    """Data could not be recomputed, or came back different."""


class OutOfSpaceError(Error):
    """A node's store and disk are both full."""


class GangRefusedError(Error):
    """The gang can never fit, or its queue timeout passed."""


class GangFailedError(Error):
    """Restarts are used up, or members made unmatched collective calls."""


class ClusterUnavailableError(Error):
    """The cluster is down, out of reach, or refuses this program."""
