"""Iterators over native calls that yield pages."""

import asyncio
import logging
from collections import deque
from collections.abc import Iterable
from typing import Any, Generic, TypeVar

from . import _native
from ._calls import Signer, Wait, complete_call, run_blocking, wait_blocking, wait_in_loop
from ._interface import Payload
from ._native import SecretKey, SignedMessage
from .errors import InvalidInputError
from .records import Submission

T = TypeVar("T")
StreamItem = tuple[str, Payload] | SignedMessage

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
        self._client, self._key, self._messages = client, key, iter(messages)
        # The messages beyond the native capacity wait for it, so it stays in use while Python handles a page.
        self._max_pending_count = 2 * capacity
        self._pending_count = 0
        self._last_page_size = 0
        # It is kept across a cancellation of the wait for its signature.
        self._next_item: StreamItem | None = None
        # Raised once every earlier message has had its outcome.
        self._input_error: Exception | None = None

    async def _read_page(self, wait: Wait) -> Any:
        try:
            await self._submit_messages(wait)
        except Exception as error:  # noqa: BLE001
            self._input_error, self._messages, self._next_item = error, iter(()), None
        if self._pending_count == 0:
            if self._input_error is not None:
                raise self._input_error
            return None
        page = await wait(self._call)
        self._last_page_size = len(page or ())
        self._pending_count -= self._last_page_size
        return page

    async def _submit_messages(self, wait: Wait) -> None:
        """Replaces the messages of the last page, and adds more until an outcome is ready."""
        key, queue = self._key, self._input
        min_pending_count = self._pending_count + max(1, self._last_page_size)
        while self._pending_count < self._max_pending_count and not (self._pending_count and queue.is_full()):
            if self._pending_count >= min_pending_count and self._call.has_value():
                return
            if self._next_item is None:
                try:
                    self._next_item = next(self._messages)
                except StopIteration:
                    return
            item = self._next_item
            if isinstance(item, SignedMessage):
                queue.push_signed(item)
            elif key is None:
                raise InvalidInputError("a stream without a key takes only values of SignedMessage")
            elif isinstance(key, SecretKey):
                queue.push_unsigned(key, *item)
            else:
                process, payload = item
                signing = self._client.sign_message(key, process, (payload, None))
                queue.push_signed(await complete_call(wait, signing, key))
            self._next_item = None
            self._pending_count += 1
