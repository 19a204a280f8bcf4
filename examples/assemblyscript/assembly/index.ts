// A key-value store. Messages are `set KEY VALUE` and `copy KEY PROCESS`; a query is a key.

import { CallKind, readPayload, sendMessage, writeOutput } from "./veract";

const values = new Map<string, string>();

export function veract_handle(kind: CallKind, payloadLength: i32): void {
  if (kind == CallKind.Message) {
    handleMessage(readPayload(payloadLength).split(" "));
  } else if (kind == CallKind.Query) {
    writeOutput(getValue(readPayload(payloadLength)));
  }
}

function handleMessage(words: string[]): void {
  if (words.length >= 3 && words[0] == "set") {
    values.set(words[1], words.slice(2).join(" "));
  } else if (words.length == 3 && words[0] == "copy") {
    sendMessage(words[2], `set ${words[1]} ${getValue(words[1])}`);
  } else {
    throw new Error("expected `set KEY VALUE` or `copy KEY PROCESS`");
  }
}

function getValue(key: string): string {
  if (!values.has(key)) {
    throw new Error(`unknown key ${key}`);
  }
  return values.get(key);
}
