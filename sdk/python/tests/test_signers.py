import asyncio
import subprocess
import sys

from support import ClusterTest
from veract import AsyncClient, InvalidInputError, SecretKey


class ExternalSigner:
    def __init__(self, public_key, sign):
        self.public_key, self.sign = public_key, sign


FORKING_PROGRAM = """
import os, veract
veract.SecretKey.generate()
os.fork()
os.fork()
os.write(1, f"{veract.SecretKey.generate().public_key} ".encode())
"""


class SignerTest(ClusterTest):
    def test_forked_processes_generate_distinct_keys(self):
        public_keys = subprocess.check_output([sys.executable, "-c", FORKING_PROGRAM], timeout=60).split()
        self.assertEqual(len(set(public_keys)), 4)

    def test_signer_works_in_every_signed_call(self):
        signer = ExternalSigner(self.key.public_key, self.key.sign)
        process = self.client.spawn(signer, "example:counter", controller=signer.public_key)
        self.assertEqual(self.client.send(signer, process).sender, signer.public_key)
        self.assertEqual([item.error for item in self.client.stream(signer, [(process, "")] * 3)], [None] * 3)
        self.client.resume(signer, process)
        self.assertEqual(self.client.retire_process(signer, process).slot, 6)

    async def test_asynchronous_signer_needs_the_asynchronous_client(self):
        signer = ExternalSigner(
            self.key.public_key, lambda data: asyncio.ensure_future(asyncio.to_thread(self.key.sign, data))
        )
        client, process = await AsyncClient.connect(self.cluster.network_file), self.spawn_counter()
        self.assertRaisesRegex(TypeError, "AsyncClient", self.client.send, signer, process)
        self.assertEqual((await client.send(signer, process)).slot, 2)

    def test_failed_signer_sends_nothing(self):
        process = self.spawn_counter()
        for error_type, cause, sign in [
            (InvalidInputError, "another key", SecretKey.generate().sign),
            (InvalidInputError, "3 bytes, expected 64", lambda _: b"abc"),
            (ZeroDivisionError, "zero", lambda _: 1 // 0),
        ]:
            with self.subTest(cause), self.assertRaisesRegex(error_type, cause):
                self.client.send(ExternalSigner(self.key.public_key, sign), process)
        self.assertEqual(self.client.read_state(process).slot, 1)

    def test_transfer_lists_the_processes_that_another_key_controls(self):
        other, new = SecretKey.generate().public_key, SecretKey.generate()
        process = self.spawn_counter(controller=other)
        self.spawn_counter(controller=new.public_key)
        transfer = self.client.transfer_owner(self.key, self.key.public_key, new)
        self.assertIn(f"veract policy revoke {other}", transfer.remaining[process])
        self.assertEqual(transfer.other_controllers, {process: other})

    def test_transfer_lists_the_processes_that_a_process_or_nobody_controls(self):
        proxy, renounced = self.spawn_counter(), self.spawn_counter(controller=self.key.public_key)
        process = self.spawn_counter(controller=proxy)
        self.client.set_controller(self.key, renounced, None)
        transfer = self.client.transfer_owner(self.key, self.key.public_key, SecretKey.generate())
        self.assertEqual(transfer.other_controllers, {process: proxy, renounced: None})

    def test_transfer_names_an_owner_that_the_old_key_has_given_away(self):
        old, (second, thief, new) = self.key.public_key, (SecretKey.generate() for _ in range(3))
        self.client.transfer_owner(self.key, old, second)
        self.client.transfer_owner(second, old, thief)
        transfer = self.client.transfer_owner(second, second.public_key, new)
        self.assertEqual(transfer.other_holders, {old: thief.public_key})

    def test_usage_refuses_a_future_time(self):
        self.assertRaisesRegex(InvalidInputError, "is in the future", self.client.compute_usage, until=2**62)

    def test_transfer_moves_control_and_usage_follows_it(self):
        old, new_key = self.key.public_key, SecretKey.generate()
        process = self.spawn_counter(controller=old)
        self.assertRaisesRegex(
            InvalidInputError, "has not signed", self.client.transfer_owner, self.key, old, new_key.public_key
        )
        old_signer, new_signer = (ExternalSigner(key.public_key, key.sign) for key in (self.key, new_key))
        transfer = self.client.transfer_owner(old_signer, old, new_signer)
        self.assertEqual((transfer.passed, transfer.remaining), ([process], {}))
        self.assertRaisesRegex(InvalidInputError, "was replaced", self.spawn_counter)
        self.client.upgrade_process(new_key, process, "example:counter")
        (usage,) = self.client.compute_usage(owner=old)
        self.assertEqual((usage.transferred_to, usage.slot_count, usage.stored_bytes), (new_key.public_key, 3, 768))
