// The engine's native functions. A program can import only index.js.

export const host = globalThis.veractHost;
delete globalThis.veractHost;
