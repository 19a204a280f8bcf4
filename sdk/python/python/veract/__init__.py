"""Veract's verifying client. It trusts only the genesis file of the network."""

from ._async_client import AsyncClient
from ._blocking_client import Client
from ._calls import Signer
from ._feeds import Feed
from ._interface import Interface
from ._native import SecretKey, SignedMessage
from .errors import (
    ExecutionError,
    HistoryChangedError,
    InvalidInputError,
    NotFoundError,
    OutcomeUnknownError,
    UnavailableError,
    VeractError,
    VerificationError,
)
from .records import (
    Answer,
    Cascade,
    DryRun,
    Entry,
    Event,
    Hop,
    Outcome,
    OwnerTransfer,
    ProcessSummary,
    Result,
    SentMessage,
    State,
    Submission,
    Timer,
    Usage,
)

__all__ = [
    "Answer",
    "AsyncClient",
    "Cascade",
    "Client",
    "DryRun",
    "Entry",
    "Event",
    "ExecutionError",
    "Feed",
    "HistoryChangedError",
    "Hop",
    "Interface",
    "InvalidInputError",
    "NotFoundError",
    "Outcome",
    "OutcomeUnknownError",
    "OwnerTransfer",
    "ProcessSummary",
    "Result",
    "SecretKey",
    "SentMessage",
    "SignedMessage",
    "Signer",
    "State",
    "Submission",
    "Timer",
    "UnavailableError",
    "Usage",
    "VeractError",
    "VerificationError",
]
