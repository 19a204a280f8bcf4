"""Every operation that returns one value."""

import os
from typing import TYPE_CHECKING, Any, Literal, cast

from . import _native
from ._base_client import BaseClient
from ._calls import Signer, Wait, complete_call, pack_key, wait_in_loop
from ._interface import Interface, Payload, pack_payload
from ._native import SignedMessage
from .errors import InvalidInputError, OutcomeUnknownError, UnavailableError, VeractError, VerificationError
from .records import Answer, Cascade, DryRun, Entry, OwnerTransfer, Result, State, Usage

if TYPE_CHECKING:
    from typing_extensions import Self

Path = str | os.PathLike[str]
Module = bytes | Path
"""A module's bytes, the path of a `.wasm`, `.js` or `.ts` file, `example:NAME`, or the hash of an uploaded module."""
Level = Literal["full", "segment"]

DEFAULT_NETWORK_FILE = ".veract/cluster/network.toml"


def _is_full(level: Level) -> bool:
    if level not in ("full", "segment"):
        raise InvalidInputError(f"level is {level!r}, expected 'full' or 'segment'")
    return level == "full"


class AsyncClient(BaseClient):
    """A verifying client for asyncio. Concurrent calls share connections and batches."""

    def _get_wait(self) -> Wait:
        return wait_in_loop

    async def _run(self, call: _native.Call, *keys: Signer | None) -> Any:
        return await complete_call(self._get_wait(), call, *keys)

    async def _submit(self, message: SignedMessage, call: _native.Call) -> Any:
        try:
            return await self._run(call)
        except VeractError as error:
            error.signed_message = message
            raise

    async def _apply_operation(self, signing: _native.Call, key: Signer) -> Result:
        result = (await self.settle_signed(await self._run(signing, key))).result
        result.raise_for_status()
        return result

    @classmethod
    async def connect(cls, network_file: Path | None = None, *, timeout: float = 30) -> "Self":
        """Trusts the genesis file `network_file`: by default VERACT_NETWORK, or else that of the local cluster."""
        if network_file is None:
            network_file = os.environ.get("VERACT_NETWORK", DEFAULT_NETWORK_FILE)
        client = cls(_native.Client(network_file).with_timeout(timeout))
        await client._run(client._native.connect())
        return client

    async def upload_module(self, key: Signer, module: Module) -> str:
        """Returns the module's hash."""
        return cast(str, await self._run(self._native.upload_module(pack_key(key), module), key))

    async def sign_spawn(
        self,
        key: Signer,
        module: Module,
        payload: Payload = b"",
        *,
        json: Any = ...,
        controller: str | None = None,
        scheduler: str | None = None,
        committee_size: int | None = None,
        memory_pages: int | None = None,
        fuel_per_message: int | None = None,
        allow_final: bool = False,
        allow_missing: bool = False,
    ) -> SignedMessage:
        """Like `spawn`, and returns the message instead of submitting it. It has further options."""
        if scheduler is not None and committee_size is not None:
            raise InvalidInputError("pass either scheduler or committee_size, not both")
        options = {
            "controller": controller,
            "scheduler": scheduler,
            "committee_size": committee_size,
            "memory_pages": memory_pages,
            "fuel_per_message": fuel_per_message,
            "allow_final": allow_final,
            "allow_missing": allow_missing,
        }
        call = self._native.sign_spawn(pack_key(key), module, pack_payload(payload, json), options)
        return cast(SignedMessage, await self._run(call, key))

    async def spawn(
        self, key: Signer, module: Module, payload: Payload = b"", *, json: Any = ..., controller: str | None = None
    ) -> str:
        """Uploads `module`, and returns the id of a new process once its initialization has succeeded.

        `controller` is the key or process that may upgrade it.
        """
        message = await self.sign_spawn(key, module, payload, json=json, controller=controller)
        (await self.settle_signed(message)).result.raise_for_status()
        return message.process

    async def sign_message(
        self, key: Signer, process: str, payload: Payload = b"", *, json: Any = ...
    ) -> SignedMessage:
        """Returns a message that expires in a minute, and takes at most one slot however often it is submitted."""
        call = self._native.sign_message(pack_key(key), process, pack_payload(payload, json))
        return cast(SignedMessage, await self._run(call, key))

    async def send(self, key: Signer, process: str, payload: Payload = b"", *, json: Any = ...) -> Entry:
        """Returns once the message has a certified slot."""
        return await self.send_signed(await self.sign_message(key, process, payload, json=json))

    async def settle(self, key: Signer, process: str, payload: Payload = b"", *, json: Any = ...) -> Cascade:
        """Returns once the message and its descendants have attested results, which may be failures."""
        message = await self.sign_message(key, process, payload, json=json)
        return await self.settle_signed(message, decode=json is not ...)

    async def send_signed(self, message: SignedMessage) -> Entry:
        """Like `send`. Repeating the call is safe."""
        return cast(Entry, await self._submit(message, self._native.send(message)))

    async def settle_signed(self, message: SignedMessage, *, decode: bool = False) -> Cascade:
        """Like `settle`. Repeating the call is safe."""
        cascade: Cascade = await self._submit(message, self._native.settle(message, decode))
        if cascade.result.status == "deferred":
            error = OutcomeUnknownError("the operation waits behind earlier messages, and runs after the pause")
            error.signed_message, error.slot = message, cascade.result.slot
            raise error
        return cascade

    async def find_message(self, message_id: str) -> Entry:
        return cast(Entry, await self._run(self._native.find_message(message_id)))

    async def trace(self, message_id: str, *, wait: bool = False, decode: bool = False) -> Cascade:
        """Returns the cascade of any stored message with each hop's time. `wait` waits for its settlement."""
        return cast(Cascade, await self._run(self._native.trace(message_id, wait, decode)))

    async def query(self, process: str, payload: Payload = b"", *, json: Any = ..., slot: int | None = None) -> Answer:
        """Runs the query handler on the state after `slot`, by default the last. A failure is an `ExecutionError`."""
        answer: Answer = await self._run(self._native.query(process, slot, pack_payload(payload, json), False))
        answer.raise_for_status()
        return answer

    async def export_answer(
        self, process: str, payload: Payload = b"", *, json: Any = ..., slot: int | None = None
    ) -> bytes:
        """Like `query`, and returns a file of the signed answer, which `veract verify --file` checks."""
        return cast(bytes, await self._run(self._native.query(process, slot, pack_payload(payload, json), True)))

    async def dry_run(
        self,
        sender: str,
        process: str,
        payload: Payload = b"",
        *,
        json: Any = ...,
        slot: int | None = None,
        timestamp: int | None = None,
    ) -> DryRun:
        """Returns what a message of the public key `sender` would do, and stores nothing."""
        call = self._native.dry_run(sender, process, pack_payload(payload, json), slot, timestamp)
        return cast(DryRun, await self._run(call))

    async def read_state(self, process: str, *, slot: int | None = None) -> State:
        return cast(State, await self._run(self._native.read_state(process, slot)))

    async def read_interface(self, process: str, *, slot: int | None = None) -> Interface | None:
        native = await self._run(self._native.read_interface(process, slot))
        return None if native is None else Interface(native)

    async def upgrade_process(
        self,
        key: Signer,
        process: str,
        module: Module,
        payload: Payload = b"",
        *,
        allow_final: bool = False,
        allow_incompatible: bool = False,
    ) -> Result:
        """Replaces the code of `process`. Its migration gets `payload`."""
        signing = self._native.sign_upgrade(pack_key(key), process, module, payload, allow_final, allow_incompatible)
        return await self._apply_operation(signing, key)

    async def set_controller(
        self, key: Signer, process: str, controller: str | None, *, allow_missing: bool = False
    ) -> Result:
        """Passes control to a key or process. `None` makes `process` immutable."""
        signing = self._native.sign_controller_change(pack_key(key), process, controller, allow_missing)
        return await self._apply_operation(signing, key)

    async def retire_process(self, key: Signer, process: str) -> Result:
        return await self._apply_operation(self._native.sign_retirement(pack_key(key), process), key)

    async def pause(self, key: Signer, subject: str) -> None:
        """Pauses a process, or all processes of an owner's public key."""
        await self._run(self._native.set_paused(pack_key(key), subject, True), key)

    async def resume(self, key: Signer, subject: str) -> None:
        await self._run(self._native.set_paused(pack_key(key), subject, False), key)

    async def transfer_owner(self, key: Signer, old: str, new: Signer | str) -> OwnerTransfer:
        """Gives `new` all rights of `old`, and the control that `key` had. Repeating it is safe.

        `new` signs too. It may be a public key if `key` is the administrator's, or in a repetition.
        """
        if isinstance(new, str):
            return cast(OwnerTransfer, await self._run(self._native.transfer_owner(pack_key(key), old, new, None), key))
        new_key = pack_key(new)
        call = self._native.transfer_owner(pack_key(key), old, new.public_key, new_key)
        return cast(OwnerTransfer, await self._run(call, key, new))

    async def compute_usage(self, *, owner: str | None = None, until: int | None = None) -> list[Usage]:
        """Recomputes each owner's totals from the whole history, up to the past timestamp `until`."""
        return cast(list[Usage], await self._run(self._native.compute_usage(owner, until)))

    async def verify_process(self, process: str, *, slot: int | None = None, level: Level = "full") -> dict[str, Any]:
        """Replays the log, and returns the JSON of `veract verify`."""
        report: dict[str, Any] = await self._run(self._native.verify_process(process, slot, _is_full(level)))
        if not report["valid"]:
            raise VerificationError(f"compute units signed false checkpoints: {report['false_checkpoints']}")
        return report

    async def verify_cascade(self, message_id: str, *, level: Level = "segment") -> dict[str, Any]:
        """Replays every process of the cascade of `message_id`, and returns its `level` and `messages`."""
        report: dict[str, Any] = await self._run(self._native.verify_cascade(message_id, _is_full(level)))
        if report["pending"]:
            raise UnavailableError(f"the cascade is not settled: message {report['pending'][0]} has no slot")
        return report
