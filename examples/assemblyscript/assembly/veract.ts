// Bindings for the part of the guest ABI (version 1) that this example uses, with UTF-8 payloads.

@external("veract", "read_payload")
declare function hostReadPayload(pointer: ArrayBuffer): void;

@external("veract", "send")
declare function hostSend(target: ArrayBuffer, pointer: ArrayBuffer, length: i32): void;

@external("veract", "write_output")
declare function hostWriteOutput(pointer: ArrayBuffer, length: i32): void;

@external("veract", "abort")
declare function hostAbort(pointer: ArrayBuffer, length: i32): void;

const PROCESS_ID_BYTES = 24;

export enum CallKind {
  Init,
  Message,
  Timer,
  Query,
}

export function readPayload(length: i32): string {
  const bytes = new ArrayBuffer(length);
  hostReadPayload(bytes);
  return String.UTF8.decode(bytes);
}

/** `target` is a process id in lowercase hexadecimal. */
export function sendMessage(target: string, text: string): void {
  const bytes = String.UTF8.encode(text);
  hostSend(parseProcessId(target), bytes, bytes.byteLength);
}

export function writeOutput(text: string): void {
  const bytes = String.UTF8.encode(text);
  hostWriteOutput(bytes, bytes.byteLength);
}

/** Replaces the `env.abort` import, so that the text of a thrown error appears in the result. */
export function handleAbort(message: string | null, file: string | null, line: u32, column: u32): void {
  const bytes = String.UTF8.encode(`${file ? file : ""}:${line}:${column}: ${message ? message : ""}`);
  hostAbort(bytes, bytes.byteLength);
}

function parseProcessId(text: string): ArrayBuffer {
  if (text.length != 2 * PROCESS_ID_BYTES) {
    throw new Error(`a process id has ${2 * PROCESS_ID_BYTES} digits, found ${text.length}`);
  }
  const bytes = new Uint8Array(PROCESS_ID_BYTES);
  for (let index = 0; index < text.length; index++) {
    const digit = "0123456789abcdef".indexOf(text.charAt(index));
    if (digit < 0) {
      throw new Error(`invalid hexadecimal digit at index ${index} of a process id`);
    }
    bytes[index / 2] = (bytes[index / 2] << 4) | digit;
  }
  return bytes.buffer;
}
