"""Verified values. Ids, keys and hashes are hexadecimal, and times are microseconds since the Unix epoch.

The native module fills the fields by position, and calls no `__init__`.
"""

from dataclasses import dataclass
from typing import Any

from .errors import ExecutionError, OutcomeUnknownError, VeractError


@dataclass(slots=True)
class Entry:
    """A message in the certified log of a process."""

    process: str
    slot: int
    message_id: str
    timestamp: int
    cursor: str
    sender: str
    """A key or a process."""
    action: str
    """`message`, `spawn`, `upgrade`, `set_controller`, `retire`, `reply` or `timer`."""
    payload: bytes
    json: Any
    """With `decode`, the value of a payload that the interface describes; otherwise `None`."""
    deferred_from: str | None = None
    """In the deferred copy of a message, which the process sends to itself, the sender that the guest sees."""
    is_refuted: bool | None = False
    """Whether convicted compute units have forged the message; `None` if that is undecided."""


@dataclass(slots=True)
class Outcome:
    """How one call of a guest ended."""

    status: str
    """`success`, or why the call had no effect, such as `aborted` or `out_of_fuel`. With `deferred` it runs later."""
    output: bytes
    json: Any
    """With `json` or `decode`, the value of an output that the interface describes; otherwise `None`."""
    fuel_used: int

    @property
    def text(self) -> str:
        """The output as UTF-8."""
        return self.output.decode()

    def raise_for_status(self) -> None:
        """Raises `ExecutionError` after a failure, and `OutcomeUnknownError` if a later slot runs the message."""
        if self.status in ("deferred", "not_spawned_yet"):
            raise OutcomeUnknownError(f"the status is {self.status}, so the message runs in a later slot")
        if self.status != "success":
            output = self.output.decode(errors="backslashreplace")
            error = ExecutionError(f"the status is {self.status}, with the output {output!r}")
            error.outcome = self
            raise error


@dataclass(slots=True)
class Event:
    tag: str
    data: bytes
    json: Any

    @property
    def text(self) -> str:
        """The data as UTF-8."""
        return self.data.decode()


@dataclass(slots=True)
class Timer(Outcome):
    """A timer that fired before the message of its slot."""

    wake_time: int
    payload: bytes


@dataclass(slots=True)
class Result(Outcome):
    """The attested result of one slot."""

    process: str
    slot: int
    message_id: str
    cursor: str
    """The value of `after` with which its feed continues."""
    events: list[Event]
    timers: list[Timer]
    module: str | None
    """The module that ran the slot; only in the feed of many processes."""
    is_refuted: bool | None = False
    """Whether convicted compute units have forged the slot's message; `None` if that is undecided."""


@dataclass(slots=True)
class Hop:
    """A message that a process sent."""

    process: str
    message_id: str
    parent: str
    """The id of the message whose execution sent this one."""
    depth: int
    """2 for a child of the cascade's first message."""
    timestamp: int | None
    """Only from `trace`."""
    result: Result | None
    """`None` while it has no slot."""


@dataclass(slots=True)
class Cascade:
    """A message and all that it has caused."""

    entry: Entry
    result: Result
    """Of the slot that ran the message, which is a later one if a pause deferred it."""
    hops: list[Hop]
    """Every parent precedes its children."""
    is_settled: bool
    failure_count: int
    """The slots in which the message or a timer failed. Such a cascade also settles."""
    early_message_count: int
    """The messages to an id that no process has yet."""


@dataclass(slots=True)
class Submission:
    """The outcome of one message of a stream."""

    index: int
    """Its position in the stream's input."""
    entry: Entry | None
    cascade: Cascade | None
    error: VeractError | None


@dataclass(slots=True)
class Answer(Outcome):
    """The attested answer to a query."""

    slot: int


@dataclass(slots=True)
class SentMessage:
    target: str
    action: str
    payload: bytes


@dataclass(slots=True)
class DryRun(Outcome):
    """What a message would do after `slot`."""

    slot: int
    timestamp: int
    events: list[Event]
    timers: list[Timer]
    outbox: list[SentMessage]


@dataclass(slots=True)
class State:
    slot: int
    state_root: str
    module: str | None
    controller: str | None
    is_retired: bool


@dataclass(slots=True)
class ProcessSummary:
    """A storage node's word, without a proof."""

    process: str
    owner: str
    last_slot: int


@dataclass(slots=True)
class OwnerTransfer:
    passed: list[str]
    """The processes whose control has passed to the new key."""
    remaining: dict[str, str]
    """The processes with a controller at their spawn that the new key does not control, each with the cause and the remedy."""
    other_controllers: dict[str, str | None]
    """Those of `remaining` whose controller is not a key that the new one has replaced, each with that controller.

    It is a key, a process or `None`. The owner or a thief may have set it.
    """
    other_holders: dict[str, str]
    """The keys that have held an owner of the new key, or that such an owner has held, and whose rights a third key has.

    Each maps to that holder. A thief's key is one, and so is each owner that it keeps.
    """


@dataclass(slots=True)
class Usage:
    """The totals of the processes whose logs name `owner`."""

    owner: str
    transferred_to: str | None
    process_count: int
    slot_count: int
    fuel: int
    stored_bytes: int
