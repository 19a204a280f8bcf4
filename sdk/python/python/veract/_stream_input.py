"""Reads the input of a stream, so that an input that blocks withholds no outcome."""

import contextvars
import logging
import threading
import weakref
from collections import deque
from collections.abc import Callable, Iterable, Iterator

from ._interface import Payload
from ._native import SignedMessage, StreamInput
from .errors import InvalidInputError

StreamItem = tuple[str, Payload] | SignedMessage

logger = logging.getLogger("veract")

# The payloads that may wait in `items`.
_MAX_BUFFERED_BYTES = 4 << 20


def _check_item(item: StreamItem, has_key: bool) -> tuple[StreamItem, int]:
    """Returns a copy of the valid `item`, and its size in bytes. The input may reuse a `bytearray`."""
    if isinstance(item, SignedMessage):
        return item, len(bytes(item))
    if not has_key:
        raise InvalidInputError("a stream without a key takes only values of SignedMessage")
    process, payload = item
    if isinstance(payload, bytearray):
        payload = bytes(payload)
    return (process, payload), StreamInput.measure_unsigned(process, payload)


class _SharedInput:
    """An iterator that successive streams read. Nothing can cancel a `next()` that a closed one has begun."""

    def __init__(self, messages: Iterator[StreamItem]) -> None:
        self.messages = messages
        self.lock = threading.Lock()
        self.returned_item: StreamItem | None = None
        """The message with which such a call has returned."""


# By the `id` of the iterator, which the value keeps alive.
_shared_inputs: weakref.WeakValueDictionary[int, _SharedInput] = weakref.WeakValueDictionary()


class InputReader:
    """Moves messages to `items` on a thread of its own, and calls `wake` when a waiting reader has work.

    It takes no message after an invalid one, so the caller can continue with the same iterator.
    """

    def __init__(self, messages: Iterable[StreamItem], has_key: bool, wake: Callable[[], None]) -> None:
        self.items: deque[tuple[StreamItem, int]] = deque()
        """Each message with its size."""
        self.is_finished = False
        """Whether `items` gets no further message."""
        self.error: BaseException | None = None
        self._has_key, self._wake = has_key, wake
        self._has_room = threading.Event()
        # Each of these has one writing thread.
        self._max_count = self._read_count = self._read_bytes = self._removed_bytes = 0
        iterator = iter(messages)
        self._input = _shared_inputs.setdefault(id(iterator), _SharedInput(iterator))
        self._thread = threading.Thread(target=contextvars.copy_context().run, args=(self._read_messages,), daemon=True)

    def request_messages(self, max_count: int) -> None:
        """Lets the thread read up to `max_count` messages in total."""
        self._max_count = max_count
        self._has_room.set()
        if self._thread.ident is None and not self.is_finished:
            self._thread.start()

    def remove_first_item(self) -> None:
        self._removed_bytes += self.items.popleft()[1]

    def stop(self) -> None:
        """Ends the thread, once a call of the input that is in progress has returned."""
        self.is_finished = True
        self._has_room.set()

    def _is_full(self) -> bool:
        return self._read_count >= self._max_count or self._read_bytes - self._removed_bytes >= _MAX_BUFFERED_BYTES

    def _take_message(self) -> tuple[StreamItem, int] | None:
        """Returns the next message with its size, or `None` if the stream is closed meanwhile."""
        shared = self._input
        with shared.lock:
            item, shared.returned_item = shared.returned_item, None
            if not self.is_finished:
                item, byte_count = _check_item(next(shared.messages) if item is None else item, self._has_key)
                if not self.is_finished:
                    return item, byte_count
                logger.warning(
                    "a closed stream was waiting for its input; only another stream of that iterator sends %.200r", item
                )
            shared.returned_item = item
            return None

    def _read_messages(self) -> None:
        try:
            while not self.is_finished:
                if self._is_full():
                    self._has_room.wait()
                    self._has_room.clear()
                    continue
                if (taken := self._take_message()) is None:
                    break
                item, byte_count = taken
                self._read_count += 1
                self._read_bytes += byte_count
                self.items.append((item, byte_count))
                if len(self.items) == 1:
                    self._wake()
        except StopIteration:
            pass
        except BaseException as error:  # noqa: BLE001
            self.error = error
        self.is_finished = True
        self._wake()
