"""The methods that both clients have in the same form, because they only open an iterator."""

from collections.abc import Iterable
from typing import TYPE_CHECKING

from . import _native
from ._calls import Signer
from ._feeds import Feed, Stream
from ._stream_input import StreamItem
from .errors import InvalidInputError
from .records import Entry, ProcessSummary, Result, Submission

if TYPE_CHECKING:
    from typing_extensions import Self


def _pack_range(
    process: str, after: str | None, first_slot: int, last_slot: int | None
) -> tuple[str, int, int | None, str | None]:
    if after is not None and first_slot != 1:
        raise InvalidInputError("pass either after or first_slot, not both")
    return process, first_slot, last_slot, after


def _list_tags(tags: str | Iterable[str]) -> list[str]:
    return [tags] if isinstance(tags, str) else list(tags)


class BaseClient:
    def __init__(self, native: _native.Client) -> None:
        if not isinstance(native, _native.Client):
            raise TypeError(f"use {type(self).__name__}.connect(network_file)")
        self._native = native

    def with_timeout(self, timeout: float) -> "Self":
        """Returns a client with the same connections, which waits `timeout` seconds for each answer."""
        return type(self)(self._native.with_timeout(timeout))

    def stream(
        self, key: Signer | None, messages: Iterable[StreamItem], *, settle: bool = True, capacity: int = 4096
    ) -> Feed[Submission]:
        """Submits pairs of process and payload, or signed messages, and yields each outcome as it arrives.

        Up to `capacity` messages are in flight, and those take their slots in any order. Another thread
        iterates `messages`, so that may block, as a queue does.
        """
        return Stream(self._native, key, messages, settle, capacity)

    def read_log(
        self,
        process: str,
        *,
        after: str | None = None,
        first_slot: int = 1,
        last_slot: int | None = None,
        follow: bool = False,
        decode: bool = False,
    ) -> Feed[Entry]:
        """Yields the entries of `process` in slot order. With `follow`, it waits for new ones."""
        return Feed(self._native.read_log(_pack_range(process, after, first_slot, last_slot), (follow, decode)))

    def read_results(
        self,
        process: str,
        *,
        after: str | None = None,
        first_slot: int = 1,
        last_slot: int | None = None,
        follow: bool = False,
        decode: bool = False,
        tags: str | Iterable[str] = (),
        failed: bool = False,
    ) -> Feed[Result]:
        """Yields the results of `process` in slot order; only those with an event of `tags`, or that `failed`."""
        slots = _pack_range(process, after, first_slot, last_slot)
        return Feed(self._native.read_results(slots, (follow, decode), _list_tags(tags), failed))

    def read_process_feed(
        self,
        *,
        owner: str | None = None,
        module: str | None = None,
        after: str | None = None,
        follow: bool = False,
        decode: bool = False,
        tags: str | Iterable[str] = (),
        failed: bool = False,
    ) -> Feed[Result]:
        """Like `read_results`, for every process of an owner's key, of a module's hash, or of the network."""
        return Feed(self._native.read_process_feed((owner, module), after, (follow, decode), _list_tags(tags), failed))

    def find_processes(self, *, owner: str | None = None, module: str | None = None) -> Feed[ProcessSummary]:
        """Yields spawned processes in order of id. No proof shows that the list is complete."""
        return Feed(self._native.find_processes((owner, module)))
