import asyncio
import gc
import itertools
import queue
import signal
import subprocess
import sys
import threading
import time
from unittest import mock

from support import ClusterTest
from veract import Entry, HistoryChangedError, InvalidInputError, OutcomeUnknownError, UnavailableError


class FeedTest(ClusterTest):
    def test_feeds_decode_filter_and_resume(self):
        process = self.spawn_sum()
        for value in [{"Add": 2}, "Fail", {"Add": 3}]:
            self.client.send(self.key, process, json=value)
        entries = list(self.client.read_log(process, decode=True))
        self.assertEqual([entry.json for entry in entries], [1, {"Add": 2}, "Fail", {"Add": 3}])
        self.assertEqual([entry.slot for entry in self.client.read_log(process, after=entries[1].cursor)], [3, 4])
        for read_feed in [
            lambda **options: self.client.read_results(process, **options),
            lambda **options: self.client.read_process_feed(owner=self.key.public_key, **options),
        ]:
            first, second = read_feed(tags="added", decode=True)
            self.assertEqual([(item.json, item.events[0].json) for item in (first, second)], [(3, 2), (6, 3)])
            self.assertEqual([result.slot for result in read_feed(after=first.cursor)], [3, 4])
            self.assertEqual([result.slot for result in read_feed(failed=True)], [3])
            self.assertEqual(list(read_feed(after=second.cursor)), [])

    def test_decoded_page_is_emitted_in_parts(self):
        process = self.client.spawn(self.key, "example:stress")
        for _ in range(40):
            self.client.send(self.key, process, "event tag;" * 1000)
        call, sizes = self.client.read_process_feed(owner=self.key.public_key, decode=True)._call, []
        while (page := call.wait()) is not None:
            sizes.append(len(page))
        self.assertEqual(sum(sizes), 41)
        # Each event has four values.
        self.assertLessEqual(max(sizes), 18)

    def test_decoded_feed_passes_the_spawn_of_a_missing_module(self):
        parent = self.client.spawn(self.key, "example:stress")
        (child,) = self.client.settle(self.key, parent, f"spawn {'22' * 32} inherit").hops
        results = self.client.read_process_feed(owner=self.key.public_key, decode=True)
        self.assertEqual([item.slot for item in results if item.process == child.process], [1])

    def test_cursor_of_another_log_fails_the_feed_for_good(self):
        cursor = next(self.client.read_log(self.spawn_counter())).cursor
        feed = self.client.read_results(self.spawn_counter(), after=cursor, follow=True)
        for _ in range(2):
            self.assertRaises(HistoryChangedError, next, feed)

    async def test_cancelled_waits_lose_no_result(self):
        process = self.spawn_counter()
        feed, slots = self.client.read_results(process, follow=True), []
        sending = asyncio.ensure_future(
            asyncio.to_thread(lambda: [self.client.send(self.key, process) for _ in range(30)])
        )
        while len(slots) < 31:
            reading = asyncio.ensure_future(anext(feed))
            await asyncio.sleep(0.001)
            if not reading.cancel():
                slots.append(reading.result().slot)
        await sending
        self.assertEqual(slots, list(range(1, 32)))

    def start_program(self, *lines):
        prelude = ["import os, sys, veract", "client = veract.Client.connect(sys.argv[1])"]
        command = [sys.executable, "-u", "-c", "\n".join([*prelude, *lines]), self.cluster.network_file]
        program = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
        self.addCleanup(program.kill)
        return program

    def test_interrupt_ends_a_blocking_wait(self):
        program = self.start_program(
            "import signal; signal.signal(signal.SIGINT, signal.default_int_handler)",
            f"for entry in client.read_log('{self.spawn_counter()}', follow=True): print(entry.slot)",
        )
        self.assertEqual(program.stdout.readline(), "1\n")
        time.sleep(0.2)
        program.send_signal(signal.SIGINT)
        self.assertIn("KeyboardInterrupt", program.communicate(timeout=5)[1])

    def test_interrupted_page_is_not_skipped(self):
        feed = self.client.read_log(self.spawn_counter())

        class InterruptedEntry(Entry):
            def __new__(cls):
                raise KeyboardInterrupt

        with mock.patch("veract.records.Entry", InterruptedEntry):
            self.assertRaises(KeyboardInterrupt, next, feed)
        self.assertRaisesRegex(InvalidInputError, "interrupted", next, feed)

    async def test_second_reader_is_refused_and_close_ends_the_first(self):
        feed = self.client.read_log(self.spawn_counter(), first_slot=2, follow=True)
        first = asyncio.ensure_future(anext(feed, "closed"))
        await asyncio.sleep(0)
        with self.assertRaisesRegex(InvalidInputError, "another thread or task"):
            await anext(feed)
        feed.close()
        self.assertEqual(await first, "closed")

    def test_followed_feed_outlasts_an_outage(self):
        process = self.spawn_counter()
        feed = self.client.with_timeout(0.3).read_results(process, follow=True)
        self.assertEqual(next(feed).slot, 1)
        self.cluster.run_command("cluster", "down")
        try:
            self.assertRaises(UnavailableError, self.client.with_timeout(0.3).query, process)
            with self.assertRaises(OutcomeUnknownError) as caught:
                self.client.with_timeout(0.3).send(self.key, process)
        finally:
            self.cluster.run_command("cluster", "up")
        self.assertEqual(self.client.send_signed(caught.exception.signed_message).slot, 2)
        with self.assertLogs("veract", "WARNING"):
            self.assertEqual(next(feed).slot, 2)

    def test_records_are_built_without_bytecode(self):
        """A daemon thread that yields the GIL below the native module aborts an exiting interpreter."""
        call, functions = self.client.read_log(self.spawn_counter())._call, []
        sys.setprofile(lambda frame, event, _: event == "call" and functions.append(frame.f_code.co_name))
        try:
            (entry,) = call.wait()
        finally:
            sys.setprofile(None)
        self.assertEqual((entry.slot, entry.action, functions), (1, "spawn", []))

    def test_collector_runs_no_finalizer_below_the_native_module(self):
        call, finalized = self.client.read_log(self.spawn_counter())._call, []

        class Cycle:
            def __del__(self):
                finalized.append(len(pages))

        pages, thresholds = [], gc.get_threshold()
        self.addCleanup(gc.set_threshold, *thresholds)
        gc.collect()
        cycle = Cycle()
        cycle.member = cycle
        del cycle
        gc.set_threshold(1)
        pages.append(call.wait())
        gc.collect()
        self.assertEqual((finalized, gc.isenabled()), ([1], True))

    def test_interpreter_exits_beside_a_thread_that_converts_a_path(self):
        program = self.start_program(
            "import threading, time, veract",
            "started = threading.Event()",
            "def get_path(_):\n    started.set()\n    while True: time.sleep(0.001)",
            "path = type('SlowPath', (), {'__fspath__': get_path})()",
            "threading.Thread(target=veract.SecretKey.read, args=(path,), daemon=True).start()",
            "started.wait()",
            "import sys; sys.delay = type('Delay', (), {'__del__': lambda _, sleep=time.sleep: sleep(0.3)})()",
        )
        self.assertEqual((program.communicate(timeout=60)[1], program.returncode), ("", 0))

    def test_deferred_copy_names_its_sender(self):
        sender, target = (self.client.spawn(self.key, "example:stress") for _ in range(2))
        self.client.pause(self.key, target)
        self.client.send(self.key, sender, f"send {target} echo")
        entries = self.client.read_log(target, follow=True)
        _, original = next(entries), next(entries)
        self.client.resume(self.key, target)
        copy = next(entries)
        senders = [(entry.sender, entry.deferred_from, entry.is_refuted) for entry in (original, copy)]
        self.assertEqual(senders, [(sender, None, False), (target, sender, False)])
        self.assertEqual(self.client.find_message(copy.message_id).deferred_from, sender)

    def test_replay_of_a_trap_survives_other_signal_handlers(self):
        process = self.client.spawn(self.key, "example:stress")
        self.assertEqual(self.client.settle(self.key, process, "recurse 1000").result.status, "trapped")
        for first, second in [("disable", "enable"), ("enable", "disable")]:
            verification = f"print(client.verify_process('{process}')['valid'])"
            program = self.start_program(
                f"import faulthandler; faulthandler.{first}()", verification, f"faulthandler.{second}()", verification
            )
            self.assertEqual(program.communicate(timeout=120)[0], "True\nTrue\n")

    def test_forked_process_gets_an_error(self):
        program = self.start_program(f"os.wait() if os.fork() else client.query('{self.spawn_counter()}')")
        self.assertIn("forked", program.communicate(timeout=20)[1])


class StreamTest(ClusterTest):
    def test_each_message_has_one_outcome(self):
        process = self.spawn_counter()
        messages = [(process, str(index)) for index in range(3000)]
        messages[7], messages[8] = ("0" * 48, ""), self.client.sign_message(self.key, process, "8")
        outcomes = sorted(self.client.stream(self.key, messages, capacity=256), key=lambda item: item.index)
        error = outcomes.pop(7).error
        self.assertIsInstance(error, InvalidInputError)
        self.assertEqual(error.signed_message.process, "0" * 48)
        self.assertEqual([int(item.entry.payload) for item in outcomes], [item.index for item in outcomes])
        self.assertEqual(sorted(int(item.cascade.result.text) for item in outcomes), list(range(1, 3000)))

    async def test_capacity_of_one_keeps_the_order(self):
        stream = self.client.stream(self.key, [(self.spawn_counter(), "")] * 20, settle=False, capacity=1)
        self.assertEqual([(item.index, item.entry.slot) async for item in stream], [(i, i + 2) for i in range(20)])

    def test_invalid_item_is_raised_after_the_earlier_outcomes(self):
        process, indexes = self.spawn_counter(), []
        with self.assertRaisesRegex(InvalidInputError, "hexadecimal"):
            for item in self.client.stream(self.key, [(process, "")] * 5 + [("typo", ""), (process, "")]):
                indexes.append(item.index)
        self.assertEqual((sorted(indexes), self.client.query(process).text), (list(range(5)), "5"))

    async def test_outcome_arrives_while_the_input_blocks(self):
        process, messages = self.spawn_counter(), queue.Queue()
        # The timeout of `get` ends the stream if it withholds an outcome.
        stream = self.client.stream(self.key, iter(lambda: messages.get(timeout=30), None))
        messages.put((process, ""))
        self.assertEqual(next(stream).entry.slot, 2)
        asyncio.get_running_loop().call_later(0.05, messages.put, (process, ""))
        self.assertEqual((await anext(stream)).entry.slot, 3)
        messages.put(None)
        self.assertEqual(list(stream), [])

    def test_taken_messages_run_while_the_reader_pauses(self):
        process = self.spawn_counter()
        stream = self.client.stream(self.key, [(process, "")] * 100, capacity=8)
        next(stream)
        expected_count = stream._outcome_count + stream._pending_count
        deadline = time.monotonic() + 30
        while int(self.client.query(process).text) < expected_count:
            self.assertLess(time.monotonic(), deadline, "a message waits for the reader, and would expire")
        self.assertEqual([item.error for item in stream], [None] * 99)

    def test_error_of_the_input_is_raised_after_the_earlier_outcomes(self):
        process = self.spawn_counter()
        stream = self.client.stream(self.key, ((process, str(1 // divisor)) for divisor in (1, 0)))
        self.assertEqual(next(stream).index, 0)
        self.assertRaises(ZeroDivisionError, next, stream)

    def test_no_message_is_taken_after_an_invalid_item_or_a_failed_signature(self):
        process = self.spawn_counter()
        failing_signer = mock.Mock(public_key=self.key.public_key, **{"sign.side_effect": ZeroDivisionError})
        for key, first_item, error_type in [
            (self.key, ("typo", ""), InvalidInputError),
            (self.key, (process, 1), TypeError),
            (None, (process, ""), InvalidInputError),
            (failing_signer, (process, ""), ZeroDivisionError),
        ]:
            messages = iter([first_item] + [(process, "")] * 100)
            self.assertRaises(error_type, list, self.client.stream(key, messages))
            self.assertEqual(len(list(messages)), 100)

    def test_closed_stream_names_the_message_that_its_waiting_input_returns(self):
        process, messages, is_waiting = self.spawn_counter(), queue.Queue(), threading.Event()

        def generate_messages():
            yield process, "sent"
            is_waiting.set()
            yield messages.get()

        stream = self.client.stream(self.key, generate_messages())
        next(stream)
        self.assertTrue(is_waiting.wait(30))
        stream.close()
        with self.assertLogs("veract", "WARNING") as logs:
            messages.put((process, "late"))
            stream._reader._thread.join(30)
        self.assertIn("'late'", logs.output[0])

    def test_next_stream_sends_the_message_for_which_a_closed_one_has_waited(self):
        process, messages, is_waiting = self.spawn_counter(), queue.Queue(), threading.Event()

        def generate_messages():
            yield process, "sent"
            is_waiting.set()
            yield from iter(messages.get, None)

        iterator = generate_messages()
        closed = self.client.stream(self.key, iterator)
        next(closed)
        self.assertTrue(is_waiting.wait(30))
        closed.close()
        stream = self.client.stream(self.key, iterator)
        del closed
        with self.assertLogs("veract", "WARNING"):
            for item in [(process, "late"), (process, "last"), None]:
                messages.put(item)
            payloads = {item.index: item.entry.payload for item in stream}
        self.assertEqual(payloads, {0: b"late", 1: b"last"})

    def test_input_may_reuse_its_buffer(self):
        process, buffer = self.spawn_counter(), bytearray(1)

        def generate_messages():
            for buffer[0] in range(50):
                yield process, buffer

        outcomes = list(self.client.stream(self.key, generate_messages()))
        self.assertEqual([item.entry.payload[0] for item in outcomes], [item.index for item in outcomes])

    def test_dropped_stream_ends_its_thread(self):
        known_threads = set(threading.enumerate())
        stream = self.client.stream(self.key, itertools.repeat((self.spawn_counter(), "")), capacity=2)
        next(stream)
        (thread,) = set(threading.enumerate()) - known_threads
        del stream
        thread.join(30)
        self.assertFalse(thread.is_alive())

    def test_endless_input_is_taken_only_up_to_the_capacity(self):
        process, counter = self.spawn_counter(), itertools.count()
        stream = self.client.stream(self.key, ((process, "") for _ in counter), capacity=10)
        next(stream)
        stream.close()
        self.assertLessEqual(next(counter), 20)
        self.assertEqual(list(stream), [])
