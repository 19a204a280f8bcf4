"""Exceptions, shaped by the caller's next step."""

from __future__ import annotations

from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from ._native import SignedMessage
    from .records import Outcome


class VeractError(Exception):
    signed_message: SignedMessage | None = None
    """After a submission: the message to submit again. Signing again makes a second message."""


class InvalidInputError(VeractError, ValueError):
    """The input is invalid, or the policy refuses it. A retry fails in the same way."""


class VerificationError(VeractError):
    """Several nodes sent invalid proofs, or a replay contradicts the committee."""


class HistoryChangedError(VerificationError):
    """The log lacks the cursor of a feed. Discard what was derived from it."""


class UnavailableError(VeractError):
    """No verified answer arrived within the timeout. A retry may succeed."""


class NotFoundError(UnavailableError):
    """The nodes asked lack the item, which does not prove its absence."""


class OutcomeUnknownError(UnavailableError):
    """The message may have a slot. Pass `signed_message` to `send_signed` or `settle_signed`."""

    slot: int | None = None
    """Its slot, if only the settlement is unknown."""


class ExecutionError(VeractError):
    """A guest call or a controller's operation has failed, and changed nothing."""

    outcome: Outcome
