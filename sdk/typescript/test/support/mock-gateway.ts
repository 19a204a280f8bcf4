/** Gateways on loopback that fail or lie. */

import { once } from "node:events";
import { createServer, type IncomingMessage, type RequestListener } from "node:http";
import type { AddressInfo } from "node:net";
import { buffer } from "node:stream/consumers";
import type { TestContext } from "node:test";

export interface MockResponse {
  status: number;
  json: Record<string, unknown>;
}

/** Serves `respond` until the test ends, and returns the URL. A rejection closes the connection. */
export async function startMockGateway(
  context: TestContext,
  respond: (request: IncomingMessage) => Promise<MockResponse>,
): Promise<string> {
  return startServer(context, (request, response) => {
    respond(request).then(
      ({ status, json }) =>
        response
          .writeHead(status, { "content-type": "application/json" })
          .end(JSON.stringify(json)),
      () => response.destroy(),
    );
  });
}

export async function forwardRequest(
  request: IncomingMessage,
  gatewayUrl: string,
  path = request.url ?? "",
): Promise<MockResponse> {
  const body = request.method === "POST" ? new Uint8Array(await buffer(request)) : undefined;
  const headers = { "content-type": request.headers["content-type"] ?? "" };
  const response = await fetch(gatewayUrl + path, { method: request.method, headers, body });
  return { status: response.status, json: (await response.json()) as Record<string, unknown> };
}

/** Serves `listener` until the test ends, and returns the URL. */
export async function startServer(
  context: TestContext,
  listener: RequestListener,
): Promise<string> {
  const server = createServer(listener);
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => server.close().closeAllConnections());
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
}
