/** Expected failures, for known issues of the README. */

import assert from "node:assert/strict";
import type { ServerResponse } from "node:http";
import { test } from "node:test";
import { GatewayPool } from "../../src/client/gateway-pool.js";
import { expectFailure } from "../support/expect-failure.js";
import { startServer } from "../support/mock-gateway.js";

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
