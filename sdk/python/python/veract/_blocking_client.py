"""The blocking form of each operation of `AsyncClient`."""

import functools
from collections.abc import Callable, Coroutine
from typing import Any, Concatenate, ParamSpec, TypeVar

from ._async_client import AsyncClient, Path
from ._base_client import BaseClient
from ._calls import Wait, run_blocking, wait_blocking

P = ParamSpec("P")
T = TypeVar("T")


class _BlockingOperations(AsyncClient):
    def _get_wait(self) -> Wait:
        return wait_blocking


def _wrap_operation(
    operation: Callable[Concatenate[AsyncClient, P], Coroutine[Any, Any, T]],
) -> Callable[Concatenate["Client", P], T]:
    @functools.wraps(operation)
    def run_operation(self: "Client", /, *arguments: P.args, **keywords: P.kwargs) -> T:
        return run_blocking(operation(_BlockingOperations(self._native), *arguments, **keywords))

    return run_operation


class Client(BaseClient):
    """A verifying client whose calls block. Threads can share one, and Ctrl-C interrupts a wait."""

    @classmethod
    def connect(cls, network_file: Path | None = None, *, timeout: float = 30) -> "Client":
        """Trusts the genesis file `network_file`: by default VERACT_NETWORK, or else that of the local cluster."""
        return cls(run_blocking(_BlockingOperations.connect(network_file, timeout=timeout))._native)

    upload_module = _wrap_operation(AsyncClient.upload_module)
    sign_spawn = _wrap_operation(AsyncClient.sign_spawn)
    spawn = _wrap_operation(AsyncClient.spawn)
    sign_message = _wrap_operation(AsyncClient.sign_message)
    send = _wrap_operation(AsyncClient.send)
    settle = _wrap_operation(AsyncClient.settle)
    send_signed = _wrap_operation(AsyncClient.send_signed)
    settle_signed = _wrap_operation(AsyncClient.settle_signed)
    find_message = _wrap_operation(AsyncClient.find_message)
    trace = _wrap_operation(AsyncClient.trace)
    query = _wrap_operation(AsyncClient.query)
    dry_run = _wrap_operation(AsyncClient.dry_run)
    read_state = _wrap_operation(AsyncClient.read_state)
    read_interface = _wrap_operation(AsyncClient.read_interface)
    upgrade_process = _wrap_operation(AsyncClient.upgrade_process)
    set_controller = _wrap_operation(AsyncClient.set_controller)
    retire_process = _wrap_operation(AsyncClient.retire_process)
    pause = _wrap_operation(AsyncClient.pause)
    resume = _wrap_operation(AsyncClient.resume)
    verify_process = _wrap_operation(AsyncClient.verify_process)
    verify_cascade = _wrap_operation(AsyncClient.verify_cascade)
    export_answer = _wrap_operation(AsyncClient.export_answer)
    transfer_owner = _wrap_operation(AsyncClient.transfer_owner)
    compute_usage = _wrap_operation(AsyncClient.compute_usage)
