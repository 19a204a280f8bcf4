/** Expected failures, for known issues of the README. */

import assert from "node:assert/strict";
import type { ServerResponse } from "node:http";
import { test } from "node:test";
import { getMessageName } from "@veract/sdk/market";
import { GatewayPool } from "../../src/client/gateway-pool.js";
import { expectFailure } from "../support/expect-failure.js";
import { startMockGateway, startServer } from "../support/mock-gateway.js";

test("a request passes a gateway whose error is not a string", async (context) => {
  const answer = { value: 1 };
  const honestUrl = await startMockGateway(context, () =>
    Promise.resolve({ status: 200, json: answer }),
  );
  const requestPastError = async (error: unknown) => {
    const faultyUrl = await startMockGateway(context, () =>
      Promise.resolve({ status: 503, json: { kind: "unavailable", error } }),
    );
    return new GatewayPool([faultyUrl, honestUrl], 20_000)
      .runOperation((gateway) => gateway.fetchJson({ path: "network" }))
      .catch((error: unknown) => error);
  };
  assert.deepEqual(await requestPastError("overloaded"), answer);
  const outcome = await requestPastError({ toString: 0 });
  expectFailure(() => assert.deepEqual(outcome, answer));
});

test("reports recognize a bid whose variant tag is padded, as the auction does", () => {
  const bidName = getMessageName("auction", Uint8Array.of(0));
  assert.match(bidName ?? "", /bid/i);
  const paddedName = getMessageName("auction", Uint8Array.of(0x80, 0));
  expectFailure(() => assert.equal(paddedName, bidName));
});

test("a response that a slow link can carry within the timeout arrives", async (context) => {
  // The responses share one byte per 100 ms, so one of 60 bytes takes 6 s by itself.
  const transfers: { response: ServerResponse; byteCount: number }[] = [];
  const timer = setInterval(() => {
    const transfer = transfers.shift();
    if (!transfer) return;
    if (++transfer.byteCount === 60) return void transfer.response.end("1");
    transfer.response.write(" ");
    transfers.push(transfer);
  }, 100);
  context.after(() => clearInterval(timer));
  const startGateway = () =>
    startServer(context, ({ url }, response) => {
      if (url === "/v1/network") transfers.push({ response, byteCount: 0 });
      else response.destroy();
    });
  const outcome = await new GatewayPool(await Promise.all([1, 2, 3].map(startGateway)), 9000)
    .runOperation((gateway) => gateway.fetchJson({ path: "network" }))
    .catch(String);
  assert.match(String(outcome), /^1$|no verified answer within/);
  expectFailure(() => assert.equal(outcome, 1));
});
