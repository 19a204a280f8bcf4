// A process with each kind of state and constant outside its fields. It evaluates each payload.

import { decodeText } from "veract";

const createCounter = (count = 0) => {
  return (step = 1) => (count += step);
};
function* generateIds() {
  for (let id = 0; ; id++) yield id;
}

const OPEN = { name: "open" };
const STATES = Object.freeze({ closed: { name: "closed" } });
const FEE = { rate: 1 };
const SYMBOLS = [Symbol(), Symbol()];
const nextId = createCounter();
const secrets = new WeakMap();
const ids = generateIds();
const labels = ids.map(String);
const letters = ["a", "b"].values();
const defaults = new Proxy({}, {});
const increment = Array.prototype.push.bind([]);
const bytes = new Uint8Array(new ArrayBuffer(1, { maxByteLength: 2 }));
const models = {
  Order: class {
    static count = 0;
  },
};
const ready = Promise.withResolvers();
const start = new Date(0);
const emptyBuffer = new ArrayBuffer(0);
const argumentList = (function () {
  return arguments;
})(1);
const mappedArguments = new Function("first", "return arguments")(1);
const getTemplate = () => ((strings) => strings)`total`;
globalThis.lastSender = undefined;
let symbol = SYMBOLS[0];
let strategy = createCounter;

function Legacy() {}

class Side {
  static BUY = new Side();
  static SELL = new Side();
}

class Account {
  static lastOwner = undefined;
  static count = 1;
  #balance = 0;
  addToBase(amount) {
    return (this.#balance += amount);
  }
}

export default class Main extends Account {
  #balance = 0;
  status = OPEN;
  nextOrderId = createCounter();

  constructor() {
    super();
    const entries = (this.entries = []);
    let limit = 0;
    this.countEntries = () => entries.length;
    Object.defineProperty(this, "limit", { get: () => limit, set: (value) => (limit = value) });
    secrets.set(this, 0);
  }

  handleMessage(context, payload) {
    eval(decodeText(payload));
  }

  handleQuery(context, payload) {
    context.writeOutput(String(eval(decodeText(payload))));
  }

  migrate(context, previous, payload) {
    context.writeOutput(String(eval(decodeText(payload))));
  }
}
