"""Waits for native calls, in a thread or in an event loop.

Each operation is one coroutine that takes a `Wait`. With `wait_blocking` it never suspends, so
`run_blocking` completes it without an event loop.
"""

import asyncio
import inspect
import itertools
import weakref
from collections.abc import Awaitable, Callable, Coroutine
from typing import Any, Protocol, TypeVar, cast

from ._native import Call, Notifier, SecretKey, SignatureRequest

T = TypeVar("T")
Wait = Callable[[Call], Awaitable[Any]]


class Signer(Protocol):
    """An Ed25519 key, which may stay in a hardware security module. `SecretKey` is one."""

    @property
    def public_key(self) -> str:
        """64 hexadecimal digits."""

    def sign(self, data: bytes, /) -> bytes | Awaitable[bytes]:
        """Returns the plain Ed25519 signature of `data`. Only `AsyncClient` accepts an awaitable."""


def pack_key(key: Signer) -> SecretKey | str:
    """Returns the native form of `key`. A signer's own code must not run below the frames of the native module."""
    if isinstance(key, SecretKey):
        return key
    try:
        return key.public_key
    except AttributeError as error:
        raise TypeError(f"key is a SecretKey or a Signer, found {type(key).__name__}") from error


class _Waiters:
    """The futures of one event loop that wait for calls."""

    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        self.notifier = Notifier()
        self.tokens = itertools.count()
        self.futures: dict[int, asyncio.Future[None]] = {}
        loop.add_reader(self.notifier, self._wake_futures)

    def _wake_futures(self) -> None:
        for token in self.notifier.take_tokens():
            future = self.futures.pop(token, None)
            if future is not None and not future.done():
                future.set_result(None)


_waiters: weakref.WeakKeyDictionary[asyncio.AbstractEventLoop, _Waiters] = weakref.WeakKeyDictionary()


async def wait_in_loop(call: Call) -> Any:
    """Returns the next value of `call`. A cancellation leaves that value in the call."""
    loop = asyncio.get_running_loop()
    waiters = _waiters.get(loop) or _waiters.setdefault(loop, _Waiters(loop))
    token = next(waiters.tokens)
    while (value := call.poll(waiters.notifier, token)) is ...:
        future = waiters.futures[token] = loop.create_future()
        try:
            await future
        finally:
            waiters.futures.pop(token, None)
    return value


async def wait_blocking(call: Call) -> Any:
    return call.wait()


def run_blocking(coroutine: Coroutine[Any, Any, T]) -> T:
    try:
        coroutine.send(None)
    except StopIteration as stop:
        return cast(T, stop.value)
    raise AssertionError("a blocking operation has suspended")


async def complete_call(wait: Wait, call: Call, *keys: Signer | None) -> Any:
    """Returns the value of `call`, and signs what it needs with `keys`. An exception stops the call."""
    try:
        while isinstance(value := await wait(call), SignatureRequest):
            signers = [key for key in keys if key is not None]
            key = next((key for key in signers[1:] if key.public_key.lower() == value.public_key), signers[0])
            signature = key.sign(value.data)
            if inspect.isawaitable(signature):
                if wait is wait_blocking:
                    raise TypeError("key.sign returned an awaitable, which needs AsyncClient")
                signature = await signature
            value.respond(bytes(signature))
        return value
    finally:
        call.cancel()
