/** Responses that arrive slowly or never end. */

import assert from "node:assert/strict";
import { once } from "node:events";
import type { ServerResponse } from "node:http";
import { test } from "node:test";
import { GatewayPool } from "../../src/client/gateway-pool.js";
import { Gateway } from "../../src/client/gateway.js";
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
  assert.equal(outcome, 1);
});

test("a request passes a gateway whose response trickles without end", async (context) => {
  const slowUrl = await startServer(context, (_, response) => {
    const timer = setInterval(() => response.write(" "), 100);
    response.on("close", () => clearInterval(timer));
  });
  const honestUrl = await startServer(context, (_, response) => response.end("1"));
  const pool = new GatewayPool([slowUrl, honestUrl], 15_000);
  assert.equal(await pool.runOperation((gateway) => gateway.fetchJson({ path: "network" })), 1);
});

test(
  "an aborted stream closes although fetch has lost its signal",
  { timeout: 30_000 },
  async (context) => {
    let closure: Promise<unknown> | undefined;
    const url = await startServer(context, (_, response) => {
      closure = once(response, "close");
      response.write("data:1\n");
    });
    const originalFetch = fetch;
    context.mock.method(globalThis, "fetch", (input: URL) => originalFetch(input));
    const controller = new AbortController();
    const events = new Gateway(url, controller.signal).streamEvents({ path: "events" });
    assert.equal((await events.next()).value, 1);
    controller.abort();
    await closure;
    await assert.rejects(events.next(), /aborted/);
  },
);

test("a request is not hedged while its body may be in transmission", async (context) => {
  let requestCount = 0;
  const startGateway = () =>
    startServer(context, (request, response) => {
      if (request.method !== "POST") return void response.end();
      requestCount++;
      // The body is read after more than the initial hedge delay.
      setTimeout(() => request.resume().on("end", () => response.end("1")), 3000);
    });
  const pool = new GatewayPool(await Promise.all([1, 2].map(startGateway)), 300_000);
  const request = { path: "modules", body: new Uint8Array(4 << 20) };
  assert.equal(await pool.runOperation((gateway) => gateway.fetchJson(request)), 1);
  assert.equal(requestCount, 1);
});

test("a large request passes a gateway that answers only the probe", async (context) => {
  const silentUrl = await startServer(
    context,
    ({ method }, response) => method === "HEAD" && response.end(),
  );
  const honestUrl = await startServer(context, (request, response) =>
    request.resume().on("end", () => response.end("1")),
  );
  const pool = new GatewayPool([silentUrl, honestUrl], 18_000);
  const request = { path: "modules", body: new Uint8Array(1 << 20) };
  assert.equal(await pool.runOperation((gateway) => gateway.fetchJson(request)), 1);
});

test(
  "a gateway that reaches no storage node does not get the transmission time",
  { timeout: 60_000 },
  async (context) => {
    const isolatedUrl = await startServer(context, ({ method, url }, response) => {
      if (method === "HEAD") response.writeHead(url === "/v1/genesis" ? 200 : 503).end();
    });
    const honestUrl = await startServer(context, (request, response) =>
      request.resume().on("end", () => response.end("1")),
    );
    // The transmission time is 128 s.
    const request = { path: "modules", body: new Uint8Array(4 << 20) };
    const pool = new GatewayPool([isolatedUrl, honestUrl], 300_000);
    assert.equal(await pool.runOperation((gateway) => gateway.fetchJson(request)), 1);
  },
);

test(
  "a silent gateway does not get the transmission time",
  { timeout: 60_000 },
  async (context) => {
    const silentUrl = await startServer(context, () => undefined);
    const honestUrl = await startServer(context, (request, response) =>
      request.resume().on("end", () => response.end("1")),
    );
    // The transmission time is 128 s.
    const request = { path: "modules", body: new Uint8Array(4 << 20) };
    const pool = new GatewayPool([silentUrl, honestUrl], 300_000);
    assert.equal(await pool.runOperation((gateway) => gateway.fetchJson(request)), 1);
  },
);

test("a page that keeps arriving gets more time at each retry", async (context) => {
  // The page takes at least 4 s, and the first call has at most 3 s.
  const url = await startServer(context, (_, response) => {
    let chunkCount = 0;
    const timer = setInterval(
      () => (++chunkCount < 40 ? response.write(" ") : response.end("1")),
      100,
    );
    response.on("close", () => clearInterval(timer));
  });
  const pool = new GatewayPool([url], 1000);
  let outcome: unknown;
  for (let retryCount = 0; retryCount < 10 && outcome !== 1; retryCount++) {
    outcome = await pool
      .runOperation((gateway) => gateway.fetchJson({ path: "results" }), { isPage: true })
      .catch(String);
  }
  assert.equal(outcome, 1);
});

test("a response with too many values is refused, or loses the field that no check reads", async (context) => {
  const proof = '[",\\'.repeat(2_000_000);
  const text = `{"cascade":[${"0,".repeat(5_000_000)}0],"heights":[1],"proof":${JSON.stringify(proof)}}`;
  const url = await startServer(context, (_, response) => response.end(text));
  const gateway = new Gateway(url, new AbortController().signal);
  await assert.rejects(gateway.fetchJson({ path: "network" }), /number of JSON values/);
  assert.deepEqual(await gateway.fetchJson({ path: "network" }, true), {
    cascade: null,
    heights: [1],
    proof,
  });
});
