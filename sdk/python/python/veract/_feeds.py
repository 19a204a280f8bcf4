"""Iterators over native calls that yield pages."""

import asyncio
import logging
import weakref
from collections import deque
from collections.abc import Iterable
from typing import Any, Generic, TypeVar

from . import _native
from ._calls import Signer, Wait, complete_call, pack_key, run_blocking, wait_blocking, wait_in_loop
from ._native import SecretKey, SignedMessage
from ._stream_input import InputReader, StreamItem
from .errors import InvalidInputError
from .records import Submission

T = TypeVar("T")

logger = logging.getLogger("veract")


class Feed(Generic[T]):
    """An iterator for `for` and `async for`. It survives a cancelled wait, and no other exception."""

    def __init__(self, call: _native.Call) -> None:
        self._call = call
        self._items: deque[T] = deque()
        self._error: Exception | None = None
        self._is_closed = False

    def close(self) -> None:
        """Stops its requests, as does dropping it."""
        self._is_closed = True
        self._items.clear()
        self._call.cancel()

    def __iter__(self) -> "Feed[T]":
        return self

    def __aiter__(self) -> "Feed[T]":
        return self

    def __next__(self) -> T:
        if len(self._items) > 0 or run_blocking(self._load_items(wait_blocking)):
            return self._items.popleft()
        raise StopIteration

    async def __anext__(self) -> T:
        if self._items or await self._load_items(wait_in_loop):
            return self._items.popleft()
        raise StopAsyncIteration

    async def _load_items(self, wait: Wait) -> bool:
        # A failed feed must not pass for a complete one, nor continue after a page that Ctrl-C has lost.
        if self._error is not None:
            raise self._error
        self._error = InvalidInputError("this iterator was interrupted, or another thread or task is reading it")
        try:
            while not (self._items or self._is_closed) and (page := await self._read_page(wait)) is not None:
                if isinstance(page, str):
                    logger.warning("retrying: %s", page)
                else:
                    self._items.extend(page)
        except asyncio.CancelledError:
            self._error = None
            raise
        except Exception as error:
            self._error = error
            raise
        self._error = None
        return bool(self._items)

    async def _read_page(self, wait: Wait) -> Any:
        """Returns items, the text of an error that is being retried, or `None` at the end."""
        return await wait(self._call)


class Stream(Feed[Submission]):
    """Takes messages from an iterable while it is read, and yields their outcomes."""

    def __init__(
        self, client: _native.Client, key: Signer | None, messages: Iterable[StreamItem], settle: bool, capacity: int
    ) -> None:
        if not 1 <= capacity <= 1 << 20:
            raise InvalidInputError(f"capacity is {capacity}, expected 1 to {1 << 20}")
        self._input, call = client.open_stream(settle, capacity)
        super().__init__(call)
        self._client, self._key = client, key
        self._reader = InputReader(messages, key is not None, self._input.wake_reader)
        weakref.finalize(self, self._reader.stop)
        # The messages beyond the native capacity wait for it, so it stays in use while Python handles a page.
        # Those of a signer would expire there, because only this thread can have them signed.
        self._has_signer = not (key is None or isinstance(key, SecretKey))
        self._max_pending_count = capacity if self._has_signer else 2 * capacity
        self._pending_count = 0
        self._outcome_count = 0
        self._last_page_size = 0
        # That of the signer. Like an error of the input, it is raised once every earlier message has its outcome.
        self._signing_error: Exception | None = None

    def close(self) -> None:
        self._reader.stop()
        super().close()

    async def _read_page(self, wait: Wait) -> Any:
        reader = self._reader
        if self._signing_error is None:
            try:
                await self._submit_messages(wait)
            except Exception as error:  # noqa: BLE001
                self._signing_error = error
                reader.stop()
            # A signer may fail, and no message must have been taken beyond that one.
            count = (
                min(self._pending_count + 1, self._max_pending_count) if self._has_signer else self._max_pending_count
            )
            reader.request_messages(self._outcome_count + count)
        if self._pending_count == 0:
            if self._signing_error is not None:
                raise self._signing_error
            if reader.is_finished and not reader.items:
                if reader.error is not None:
                    raise reader.error
                return None
        page = await wait(self._call)
        for submission in page or ():
            if submission.cascade is not None:
                submission.entry = submission.cascade.entry
        self._last_page_size = len(page or ())
        self._pending_count -= self._last_page_size
        self._outcome_count += self._last_page_size
        return page

    async def _submit_messages(self, wait: Wait) -> None:
        """Replaces the messages of the last page, and adds more until an outcome is ready."""
        key, queue, reader = self._key, self._input, self._reader
        min_pending_count = self._pending_count + max(1, self._last_page_size)
        while reader.items and not (self._pending_count and queue.is_full()):
            if self._pending_count >= min_pending_count and self._call.has_value():
                return
            # The item stays in the reader across a cancellation of the wait for its signature.
            item, _ = reader.items[0]
            if isinstance(item, SignedMessage):
                queue.push_signed(item)
            elif isinstance(key, SecretKey):
                queue.push_unsigned(key, *item)
            else:
                assert key is not None
                process, payload = item
                signing = self._client.sign_message(pack_key(key), process, (payload, None))
                queue.push_signed(await complete_call(wait, signing, key))
            reader.remove_first_item()
            self._pending_count += 1
