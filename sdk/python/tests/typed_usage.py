"""Only mypy reads this file. An unused `type: ignore` is an error, so each one asserts a refusal."""

from typing_extensions import assert_type
from veract import AsyncClient, Cascade, Client, Result, SecretKey


async def use_clients(process: str) -> None:
    client, async_client, key = Client.connect(), await AsyncClient.connect(), SecretKey.generate()
    assert_type(client.with_timeout(1).settle(key, process, json={"Add": 1}), Cascade)
    assert_type(await async_client.with_timeout(1).settle(key, process, b""), Cascade)
    assert_type(next(client.read_results(process)), Result)
    async for result in async_client.read_results(process, follow=True):
        assert_type(result.events[0].data, bytes)
    client.send(process, key)  # type: ignore[arg-type]
    client.query(process, slots=1)  # type: ignore[call-arg]
