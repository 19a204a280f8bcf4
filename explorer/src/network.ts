/** The network that served this page. */

import { Client, decodeBase64, decodeGenesis, type Genesis, getSpawn, type Hex } from "@veract/sdk";

let client: Client | undefined;
const moduleNames = new Map<Hex, Promise<string>>();

function readMetadata(name: string): string {
  return document.querySelector(`meta[name="veract-${name}"]`)?.getAttribute("content") ?? "";
}

export function isSavedCopy(): boolean {
  return location.protocol === "file:";
}

/** Returns the genesis that the node embedded in the page. */
export function getEmbeddedGenesis(): Genesis {
  return decodeGenesis(decodeBase64(readMetadata("genesis")));
}

export function getGatewayUrl(): string {
  return new URL(".", location.href).href;
}

export async function getClient(): Promise<Client> {
  client ??= await Client.connect({
    genesis: getEmbeddedGenesis(),
    gatewayUrls: [getGatewayUrl()],
  });
  return client;
}

async function fetchModuleName(client: Client, process: Hex): Promise<string> {
  const [entry] = (await client.readLog(process, { to: 1n })).entries;
  const module = entry && getSpawn(entry.message)?.module;
  const pairs = readMetadata("module-names")
    .split(",")
    .map((pair) => pair.split("="));
  return pairs.find(([hash]) => hash === module)?.[1] ?? "";
}

/** Returns the name of the example module that `process` runs, or the empty string. */
export function getModuleName(client: Client, process: Hex): Promise<string> {
  const forgetFailure = () => {
    moduleNames.delete(process);
    return "";
  };
  const name = moduleNames.get(process) ?? fetchModuleName(client, process).catch(forgetFailure);
  moduleNames.set(process, name);
  return name;
}
