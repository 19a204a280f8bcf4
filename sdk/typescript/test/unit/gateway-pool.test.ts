import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { InvalidInputError, UnavailableError } from "@veract/sdk";
import { GatewayPool } from "../../src/client/gateway-pool.js";
import { type MockResponse, startMockGateway } from "../support/mock-gateway.js";

const ANSWER = { value: 1 };
const sendAnswer = () => Promise.resolve({ status: 200, json: ANSWER });
const sendRefusal = () =>
  Promise.resolve({ status: 400, json: { kind: "invalid_input", error: "bad\u001b[2J" } });
const sendOverload = () =>
  Promise.resolve({ status: 503, json: { kind: "unavailable", error: "overloaded" } });
const closeConnection = () => Promise.reject(new Error("closed"));
const sendNothing = () => new Promise<never>(() => undefined);

async function requestFrom(
  context: TestContext,
  handlers: (() => Promise<MockResponse>)[],
  timeoutMs = 20_000,
) {
  const urls = await Promise.all(handlers.map((handler) => startMockGateway(context, handler)));
  return new GatewayPool(urls, timeoutMs).runOperation((gateway) =>
    gateway.fetchJson({ path: "network" }),
  );
}

test("a request passes closed, overloaded, silent and refusing gateways", async (context) => {
  assert.deepEqual(
    await requestFrom(context, [
      closeConnection,
      sendOverload,
      sendNothing,
      sendRefusal,
      sendAnswer,
    ]),
    ANSWER,
  );
});

test("a single gateway is retried until it recovers", async (context) => {
  let requestCount = 0;
  assert.deepEqual(
    await requestFrom(context, [() => (++requestCount < 4 ? sendOverload() : sendAnswer())]),
    ANSWER,
  );
});

test("a refusal by two gateways is final, and its text has no control characters", async (context) => {
  await assert.rejects(
    requestFrom(context, [sendRefusal, sendRefusal, sendAnswer]),
    new InvalidInputError("bad?[2J"),
  );
});

test("the timeout ends a request to a silent gateway", async (context) => {
  await assert.rejects(requestFrom(context, [sendNothing], 100), UnavailableError);
});

test("gateway URLs are validated", () => {
  for (const urls of [[], ["localhost:1"], ["http://"]])
    assert.throws(() => new GatewayPool(urls, 1), InvalidInputError);
});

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
  assert.deepEqual(outcome, answer);
});
