/** Failover between the gateways that serve a bundle. */

import { MAX_FILE_BYTES } from "../verifier/proof-file.js";
import type { Connection, RefusalRule } from "./connection.js";
import { isGatewayFailure } from "./gateway-pool.js";
import type { GatewayRequest } from "./gateway.js";

/**
 * Returns the result of `verify` for the first gateway's file that passes it. A replay can outlast
 * the timeout of an operation, so it runs between the downloads.
 */
export async function fetchVerifiedBundle<T>(
  connection: Connection,
  request: GatewayRequest,
  rule: RefusalRule,
  verify: (file: Uint8Array) => Promise<T>,
): Promise<T> {
  const failures = new Map<string, Error>();
  for (;;) {
    const { url, file } = await connection.runOperation(rule, async (gateway) => {
      const failure = failures.get(gateway.url);
      if (failure) throw failure;
      return { url: gateway.url, file: await gateway.fetchBytes(request, MAX_FILE_BYTES) };
    });
    try {
      return await verify(file);
    } catch (error) {
      if (!isGatewayFailure(error)) throw error;
      failures.set(url, error);
    }
  }
}
