// The API of a Veract process. The `veract` binary provides the module "veract".

declare module "veract" {
  /** 48 hexadecimal digits. The SDK gives every id in lower case. */
  export type ProcessId = string;
  /** 64 hexadecimal digits. */
  export type PublicKey = string;
  /** 64 hexadecimal digits. */
  export type ModuleHash = string;
  export type TimerId = string;
  /** A string is sent as UTF-8. */
  export type Data = string | Uint8Array;

  /**
   * A timeout counts from the slot that runs the handler, also if a pause deferred its message. A
   * deadline is a time in microseconds since the Unix epoch.
   */
  export type WakeTime =
    | { timeoutUs: number | bigint; deadlineUs?: never }
    | { deadlineUs: number | bigint; timeoutUs?: never };

  /**
   * The default export of a process's file is a class with these methods, and its fields are the state.
   * Each call is a transaction: an uncaught error rolls back its changes and its messages.
   */
  export interface Process {
    /** Runs in slot 1. If it throws, the process is not spawned. */
    init?(context: Context, payload: Uint8Array): void | Promise<void>;
    handleMessage(context: Context, payload: Uint8Array): void | Promise<void>;
    /** Answers with `context.writeOutput`. Its changes are discarded. */
    handleQuery?(context: Context, payload: Uint8Array): void;
    /** Runs for the timer of `setTimer`. */
    handleTimer?(context: Context): void | Promise<void>;
    /** Runs for a timer of `startTimer`. */
    handleTimerMessage?(context: Context, payload: Uint8Array): void | Promise<void>;
    /** Runs for a reply that no `await` expects. */
    handleReply?(context: Context, reply: Reply): void | Promise<void>;
    /** Runs if the reply to `sendRequest` is late. The request may still succeed. */
    handleTimeout?(context: Context, attachment: Uint8Array): void | Promise<void>;
    /** Runs in an upgrade instead of `init`, after the old fields were assigned. */
    migrate?(context: Context, previous: Previous, payload: Uint8Array): void;
    /** Replaces the export of the fields. The next module reads the bytes with `takeBytes`. */
    exportState?(context: Context): Data;
  }

  /** The origin of a call, which the network has authenticated. Timers and queries have none. */
  export interface Sender {
    readonly kind: "key" | "process" | "none";
    /** The public key or process id, or the empty string. Compare ids, not `Sender` objects. */
    readonly id: string;
    /** Returns the key, or throws if no client sent the message. */
    requireKey(): PublicKey;
    /** Returns the process, or throws if no process sent the message. */
    requireProcess(): ProcessId;
  }

  export interface RequestOptions {
    /** Throws `TimeoutError` after this time. By default there is none: the reply always arrives. */
    timeoutUs?: number | bigint;
    /** Up to 1,000 bytes for `handleReply`, which gets the reply after a timeout or `abandonAwaits`. */
    attachment?: Data;
  }

  export interface Context {
    /** The sender of the call that received this context, also after an `await`. */
    readonly sender: Sender;
    /** The current slot. */
    readonly slot: number;
    /** The current slot's time in microseconds since the Unix epoch. It never decreases. */
    readonly timestampUs: number;
    readonly process: ProcessId;

    /** Appends to the result of the current slot, or to the query's answer. */
    writeOutput(output: Data): void;
    /** `tag` has 1 to 64 visible ASCII characters. */
    emitEvent(tag: string, data: Data): void;

    /** Delivers `payload` exactly once, after this process's earlier messages to `target`. */
    sendMessage(target: ProcessId, payload?: Data): void;
    /** Sends a message, and continues in a later slot with its output, or with a `RequestError`. */
    request(target: ProcessId, payload?: Data, options?: RequestOptions): Promise<Uint8Array>;
    /** Sends a message, and calls `handleReply` if it fails. `attachment` has up to 1,000 bytes. */
    sendWithFailureReply(target: ProcessId, payload: Data, attachment?: Data): void;
    /** Sends a message, and calls `handleReply` with its outcome; `handleTimeout` first, if that is late. */
    sendRequest(
      target: ProcessId,
      payload: Data,
      attachment: Data,
      timeoutUs: number | bigint,
    ): void;
    /** Gives the last message, spawn or upgrade of this transaction the reply of `request`. */
    awaitReply(options?: RequestOptions): Promise<Uint8Array>;
    /** Gives it the reply of `sendWithFailureReply`. */
    requestFailureReply(attachment?: Data): void;
    /** Gives it the reply of `sendRequest`. */
    requestReply(attachment: Data, timeoutUs: number | bigint): void;

    /** Spawns a child of an uploaded module, with this process's limits and owner: in its shard, or in any once the network has grown. */
    spawnProcess(module: ModuleHash, payload?: Data): ProcessId;
    spawnProcessInShard(module: ModuleHash, shard: number, payload?: Data): ProcessId;
    /** Spawns a child that this process controls. */
    spawnControlledProcess(module: ModuleHash, shard: number, payload?: Data): ProcessId;
    upgradeProcess(target: ProcessId, module: ModuleHash, payload?: Data): void;
    /** `null` makes `target` immutable for ever. */
    setController(target: ProcessId, controller: Pick<Sender, "kind" | "id"> | null): void;
    retireProcess(target: ProcessId): void;
    /** Retires this process if the current handler succeeds. Its messages, events and output stand. */
    retireSelf(): void;

    /** Replaces the one default timer, which calls `handleTimer`. */
    setTimer(time: WakeTime): void;
    clearTimer(): void;
    /** Calls `handleTimerMessage` with `payload`, of up to 1,000 bytes. */
    startTimer(time: WakeTime, payload?: Data): TimerId;
    /** Returns whether the timer was pending. */
    cancelTimer(id: TimerId): boolean;
  }

  export type Failure =
    | "aborted"
    | "trapped"
    | "out_of_fuel"
    | "stack_overflow"
    | "limit_exceeded"
    | "not_spawned"
    | "already_spawned"
    | "module_missing"
    | "unauthorized"
    | "not_upgradable"
    | "retired";

  /** The outcome of a message that this process sent. `context.sender` is its target. */
  export interface Reply {
    attachment: Uint8Array;
    /** `null` if the message succeeded. */
    failure: Failure | null;
    /** The target's output, or the text of its failure. */
    output: Uint8Array;
    /** Whether the timeout has fired. */
    isLate: boolean;
  }

  /** The requested message failed, and so had no effect. */
  export class RequestError extends Error {
    readonly failure: Failure;
    readonly output: Uint8Array;
  }

  /** The reply is late. The request may still succeed, so undo nothing. */
  export class TimeoutError extends Error {}

  /** What an upgrade could not assign to the new instance. It fails unless `migrate` takes all of it. */
  export interface Previous {
    has(name: string): boolean;
    /** Returns a field that the new class lacks, or a top-level variable that the old code changed. An error names the other cases. */
    take(name: string): unknown;
    /** Returns the export of a module with `exportState`, or of one in another language. */
    takeBytes(): Uint8Array;
    /** Gives up the code after each pending `await`. The replies then go to `handleReply`. */
    abandonAwaits(): void;
    /** Accepts the export of an old module that does not declare it lossless. Check its source first. */
    acceptUnmarkedExport(): void;
  }

  /**
   * The type of a class's `static previousNames`: by the id of an old program, the class or constant
   * that each of its top-level names means. An upgrade that needs an entry fails with its id and name.
   */
  export type PreviousNames = Record<string, Record<string, object>>;

  /** Throws unless `bytes` is UTF-8. */
  export function decodeText(bytes: Uint8Array): string;
  /** Throws for an integer above `Number.MAX_SAFE_INTEGER`, which `JSON.parse` would round. */
  export function decodeJson(bytes: Uint8Array): unknown;
  export function encodeText(text: string): Uint8Array;
  /** Returns the hash in hexadecimal. */
  export function computeSha256(data: Data): string;
  export function getShard(process: ProcessId): number;
  /** Whether the id proves that the process's code never changes. */
  export function isImmutable(process: ProcessId): boolean;
  /** Returns the id of the immutable process that `creator` spawns with exactly these parameters. */
  export function deriveProcessId(parameters: {
    shard: number;
    creator: PublicKey;
    nonce: number | bigint;
    module: ModuleHash;
    memoryPages: number;
    fuelPerMessage: number | bigint;
    initPayload: Data;
  }): ProcessId;

  /** A binary encoding, which is that of Rust's postcard. Both methods throw for an invalid argument. */
  export interface Type<Value> {
    encode(value: Value): Uint8Array;
    decode(payload: Uint8Array): Value;
  }
  export type Infer<T> = T extends Type<infer Value> ? Value : never;
  type Members = Record<string, Type<unknown>>;
  type Variant<Kind, Value> = [Value] extends [null]
    ? { kind: Kind; value?: null }
    : { kind: Kind; value: Value };

  /** The type of a class's `static interface`, with which clients accept and show JSON. */
  export interface Interface {
    init?: Type<unknown>;
    message?: Type<unknown>;
    output?: Type<unknown>;
    query?: Type<unknown>;
    /** By the variant of `query`. */
    answers?: Members;
    /** By tag. */
    events?: Members;
  }

  export const schema: Record<
    "u8" | "u16" | "u32" | "i8" | "i16" | "i32" | "f32" | "f64",
    Type<number>
  > &
    Record<"u64" | "u128" | "i64" | "i128", Type<bigint>> &
    Record<"string" | "char" | "processId" | "publicKey" | "moduleHash", Type<string>> & {
      unit: Type<null>;
      bool: Type<boolean>;
      bytes: Type<Uint8Array>;
      /** Its values are hexadecimal strings. */
      fixedBytes(length: number): Type<string>;
      option: <Value>(type: Type<Value>) => Type<Value | null>;
      list<Item>(item: Type<Item>): Type<Item[]>;
      set<Item>(item: Type<Item>): Type<Set<Item>>;
      map<Key, Value>(key: Type<Key>, value: Type<Value>): Type<Map<Key, Value>>;
      tuple<Types extends Type<unknown>[]>(
        ...types: Types
      ): Type<{ [Index in keyof Types]: Infer<Types[Index]> }>;
      struct: <Fields extends Members>(
        fields: Fields,
      ) => Type<{ [Name in keyof Fields]: Infer<Fields[Name]> }>;
      /** Its values are `{ kind, value }`. */
      enum<Variants extends Members>(
        variants: Variants,
      ): Type<{ [Kind in keyof Variants]: Variant<Kind, Infer<Variants[Kind]>> }[keyof Variants]>;
    };
}

/** `veract test` and `veract debug` show the lines. The network discards them. */
declare const console: Record<
  "log" | "debug" | "info" | "warn" | "error",
  (...values: unknown[]) => void
>;

declare class TextEncoder {
  encode(text?: string): Uint8Array;
}

declare class TextDecoder {
  constructor(encoding?: "utf-8", options?: { fatal?: boolean; ignoreBOM?: boolean });
  decode(input?: ArrayBuffer | ArrayBufferView): string;
}

declare function atob(base64: string): string;
declare function btoa(text: string): string;
declare function queueMicrotask(callback: () => void): void;
