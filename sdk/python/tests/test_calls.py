import asyncio
import os
import pickle
import signal
from concurrent.futures import ThreadPoolExecutor

from support import SUM_SOURCE, Cluster, ClusterTest
from veract import (
    AsyncClient,
    Client,
    ExecutionError,
    InvalidInputError,
    NotFoundError,
    OutcomeUnknownError,
    SecretKey,
    SignedMessage,
)

MAX_U64 = 2**64 - 1


class CallTest(ClusterTest):
    def test_both_clients_have_the_same_methods(self):
        blocking, suspending = ({name for name in dir(cls) if name[0] != "_"} for cls in (Client, AsyncClient))
        self.assertEqual(blocking, suspending)

    def test_messages_queries_and_replay_agree(self):
        process = self.spawn_counter()
        entry = self.client.send(self.key, process, "é")
        self.assertEqual((entry.slot, entry.sender, entry.payload), (2, self.key.public_key, "é".encode()))
        self.assertEqual(self.client.find_message(entry.message_id), entry)
        self.assertEqual(self.client.settle(self.key, process, b"\xff").result.text, "2")
        self.assertEqual([self.client.query(process, slot=slot).text for slot in (2, None)], ["1", "2"])
        self.assertEqual(self.client.dry_run(self.key.public_key, process).text, "3")
        self.assertEqual(self.client.read_state(process).state_root, self.client.verify_process(process)["state_root"])

    def test_spawn_needs_a_lane_with_its_committee_size(self):
        message = self.client.sign_spawn(self.key, "example:counter", committee_size=3)
        self.assertEqual(self.client.send_signed(message).slot, 1)
        with self.assertRaisesRegex(InvalidInputError, "add-lanes --count 1 --committee-size 5"):
            self.client.sign_spawn(self.key, "example:counter", committee_size=5)

    def test_cascade_lists_its_hops_and_failures(self):
        process = self.client.spawn(self.key, "example:stress")
        cascade = self.client.settle(self.key, process, "send self send self trap no")
        self.assertEqual([(hop.depth, hop.result.status) for hop in cascade.hops], [(2, "success"), (3, "aborted")])
        self.assertEqual((cascade.is_settled, cascade.failure_count), (True, 1))
        trace = self.client.trace(cascade.entry.message_id)
        timestamps = [entry.timestamp for entry in self.client.read_log(process, first_slot=3)]
        self.assertEqual([hop.timestamp for hop in trace.hops], timestamps)
        self.assertEqual(len(self.client.verify_cascade(cascade.entry.message_id)["messages"]), 3)

    def test_json_has_exact_integers(self):
        process = self.spawn_sum()
        result = self.client.settle(self.key, process, json={"Add": MAX_U64}).result
        self.assertEqual((result.json, result.events[0].json), (2**64, MAX_U64))
        self.assertEqual(self.client.query(process, json="Total").json, {"total": 2**64, "history": [-5, None]})
        self.assertEqual(self.client.dry_run(self.key.public_key, process, json={"Add": 1}).json, 2**64 + 1)
        interface = self.client.read_interface(process)
        self.assertEqual(interface.decode("message", interface.encode("message", {"Add": 7})), {"Add": 7})

    def test_json_takes_bytes_only_for_a_type_of_bytes(self):
        types = "Add: schema.u64, Name: schema.string, Data: schema.option(schema.bytes), Id: schema.fixedBytes(2)"
        source = self.cluster.write_file("types.js", SUM_SOURCE.replace("Add: schema.u64", types))
        interface = self.client.read_interface(self.client.spawn(self.key, source, json=1))
        for name, value in [("Add", b"125"), ("Name", b"alice"), ("Name", bytearray()), ("Id", b"abc")]:
            with self.subTest(name), self.assertRaisesRegex(InvalidInputError, f"message.{name}: found the bytes"):
                interface.encode("message", {name: value})
        self.assertEqual(interface.encode("message", {"Data": b"125"}), b"\x02\x01\x03125")
        self.assertEqual(interface.encode("message", {"Id": bytearray(b"ab")}), b"\x03ab")

    def test_deferred_operation_has_an_unknown_outcome_until_it_runs(self):
        cluster, key = Cluster(), self.key
        client = Client.connect(cluster.network_file, timeout=90)
        process, sender = (client.spawn(key, "example:stress", controller=key.public_key) for _ in range(2))
        client.pause(key, process)
        client.send(key, sender, f"send {process} echo deferred")
        deferred = next(client.read_results(process, first_slot=2, follow=True))
        # While no unit runs, the controller's message gets a slot behind the deferred one.
        nodes = cluster.run_command("cluster", "status")["nodes"]
        pids = [node["pid"] for node in nodes if node["name"].startswith("compute")]
        try:
            for pid in pids:
                os.kill(pid, signal.SIGSTOP)
            client.resume(key, process)
            client.send(key, process, "echo controller")
            client.pause(key, process)
        finally:
            for pid in pids:
                os.kill(pid, signal.SIGCONT)
        with self.assertRaisesRegex(OutcomeUnknownError, "runs after the pause") as caught:
            client.retire_process(key, process)
        message = caught.exception.signed_message
        self.assertRaisesRegex(OutcomeUnknownError, "runs after the pause", client.settle_signed, message)
        self.assertRaisesRegex(OutcomeUnknownError, "later slot", deferred.raise_for_status)
        client.resume(key, process)
        self.assertEqual(client.settle_signed(message).result.status, "success")

    def test_guest_failures_have_their_text(self):
        process = self.spawn_sum()
        result = self.client.settle(self.key, process, json="Fail").result
        self.assertEqual((result.status, result.json), ("aborted", None))
        self.assertRaisesRegex(ExecutionError, "refused", result.raise_for_status)
        self.assertRaisesRegex(ExecutionError, "no answer", self.client.query, process, json="Fail")
        self.assertRaisesRegex(ExecutionError, "oops", self.client.spawn, self.key, "example:stress", "trap oops")

    def test_invalid_input_names_its_cause_and_takes_no_slot(self):
        client, key, counter, described = self.client, self.key, self.spawn_counter(), self.spawn_sum()
        for cause, operation in [
            ("48 hexadecimal digits", lambda: client.send(key, "abc")),
            ("unknown process", lambda: client.send(key, "0" * 48)),
            ("above the limit", lambda: client.send(key, counter, bytes(2 << 20))),
            ("no interface description", lambda: client.send(key, counter, json=1)),
            ("message.Add", lambda: client.send(key, described, json={"Add": MAX_U64 + 1})),
            ("not both", lambda: client.send(key, described, "a", json="Fail")),
            ("beyond the last slot", lambda: client.query(counter, slot=9)),
            ("unknown example", lambda: client.spawn(key, "example:none")),
            ("unknown module", lambda: client.spawn(key, "0" * 64)),
            ("missing.wasm", lambda: client.spawn(key, "missing.wasm")),
            ("missing.toml", lambda: Client.connect("missing.toml")),
            ("timeout", lambda: client.with_timeout(float("nan"))),
            ("malformed", lambda: SignedMessage(b"abc")),
        ]:
            with self.subTest(cause):
                self.assertRaisesRegex(InvalidInputError, cause, operation)
        self.assertRaisesRegex(TypeError, "json=", client.send, key, described, {"Add": 1})
        self.assertRaisesRegex(TypeError, "SecretKey", client.send, counter, key)
        self.assertRaises(NotFoundError, client.find_message, "0" * 64)
        self.assertEqual([client.read_state(process).slot for process in (counter, described)], [1, 1])

    def test_retry_after_an_unknown_outcome_takes_one_slot(self):
        process = self.client.spawn(self.key, "example:stress")
        with self.assertRaises(OutcomeUnknownError) as caught:
            self.client.with_timeout(0.05).settle(self.key, process, "relay 500")
        message = pickle.loads(pickle.dumps(caught.exception)).signed_message
        self.assertEqual(self.client.settle_signed(message).entry.slot, 2)
        self.assertEqual(self.client.send_signed(SignedMessage(bytes(message))).slot, 2)
        self.assertEqual(self.client.read_state(process).slot, 502)

    def test_controller_operations(self):
        process, successor = self.spawn_sum(controller=self.key.public_key), SecretKey.generate()
        incompatible = self.cluster.write_file("other.js", SUM_SOURCE.replace("Add:", "Increase:"))
        self.assertRaisesRegex(InvalidInputError, "Add", self.client.upgrade_process, self.key, process, incompatible)
        self.client.pause(self.key, process)
        self.assertRaisesRegex(InvalidInputError, "paused", self.client.send, self.key, process)
        doubling = self.cluster.write_file("double.js", SUM_SOURCE.replace("+= value", "+= 2n * value"))
        self.client.upgrade_process(self.key, process, doubling)
        self.client.resume(self.key, process)
        self.assertEqual(self.client.settle(self.key, process, json={"Add": 2}).result.json, 5)
        self.client.set_controller(self.key, process, successor.public_key)
        self.assertRaisesRegex(ExecutionError, "unauthorized", self.client.retire_process, self.key, process)
        self.client.retire_process(successor, process)
        self.assertTrue(self.client.read_state(process).is_retired)

    def test_key_files_are_those_of_the_command_line(self):
        path = self.cluster.directory / "python.key"
        self.key.write(path)
        self.assertEqual(SecretKey.read(path).public_key, self.key.public_key)
        process = self.cluster.run_command("spawn", "example:counter", "--key", path)["process"]
        self.assertEqual([item.process for item in self.client.find_processes(owner=self.key.public_key)], [process])
        self.assertRaises(InvalidInputError, SecretKey.generate().write, path)

    def test_command_line_verifies_a_saved_answer(self):
        path = self.cluster.directory / "answer"
        path.write_bytes(self.client.export_answer(self.spawn_counter(), "count"))
        verdict = self.cluster.run_command("verify", "--file", path)
        self.assertEqual([verdict[key] for key in ("valid", "payload", "output")], [True, "count", "0"])

    def test_threads_share_a_client(self):
        process = self.spawn_counter()
        with ThreadPoolExecutor(8) as pool:
            slots = pool.map(lambda _: self.client.send(self.key, process).slot, range(64))
        self.assertEqual(sorted(slots), list(range(2, 66)))

    async def test_tasks_share_a_client(self):
        client = await AsyncClient.connect(self.cluster.network_file)
        process = await client.spawn(self.key, "example:counter")
        cascades = await asyncio.gather(*(client.settle(self.key, process) for _ in range(500)))
        self.assertEqual(sorted(int(cascade.result.text) for cascade in cascades), list(range(1, 501)))
