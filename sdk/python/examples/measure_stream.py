"""Signs and settles messages through one stream, and prints their rate, like the Rust example of this name.

Usage: `measure_stream.py NETWORK_FILE MESSAGE_COUNT PAYLOAD_BYTES`.
"""

import itertools
import sys
import time

from veract import Client, SecretKey

PROCESS_COUNT = 16

network_file, message_count, payload = sys.argv[1], int(sys.argv[2]), b"x" * int(sys.argv[3])
client, key = Client.connect(network_file, timeout=120), SecretKey.generate()
processes = [client.spawn(key, "example:counter") for _ in range(PROCESS_COUNT)]
messages = ((process, payload) for process in itertools.islice(itertools.cycle(processes), message_count))
started_at = time.perf_counter()
for submission in client.stream(key, messages):
    if submission.error:
        raise submission.error
print(f"{message_count / (time.perf_counter() - started_at):.0f} messages/s")
