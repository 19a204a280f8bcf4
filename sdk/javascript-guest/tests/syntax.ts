// TypeScript whose JavaScript would be invalid, or mean something else, if its types were only blanked.
// Its layout is part of the test.

import type { Process } from "veract";
import { type Context, encodeText, type Data } from "veract";
export type { Process };
export { type Data, encodeText };

const values: unknown[] = []
interface Größe { a: 1 }
[1].forEach((value?: number) => values.push(value!))

const two = 2 as unknown as number satisfies number
type Pair<A, B = string> = [A, B]
values.push(two)

const identity = <
  T,
>(value: T): {
  value: T
} => ({ value })
values.push(identity<number>(3).value)

function returnArrow() {
  return <T>
    (value: T) => value
}
values.push(returnArrow()(4))

export function overload(value: string): string;
export function overload(value: number): number;
export function overload(this: void, /* ? */ value: unknown, ...rest: unknown[]): unknown { return value }
values.push(overload(5))

declare const ambient: number;
declare global { var other: number }
let six!: number;
try { throw 6 } catch (error: unknown) { (six as number) = error as number }
values.push(six)

abstract class Base<T> implements Pick<Process, never>, Object {
  [key: string]: unknown
  abstract missing(): T
  abstract absent: number
  declare inherited: number
  protected static readonly seven = 7
  get: number | undefined
  size?: number
  other = 0
  private ["computed"]?(): number { return 8 }
  public async *generate<U>(): AsyncGenerator<U> {}
  read() { return [Base.seven, this.computed!()] }
}

export default class Main extends Base<number> implements Process {
  override missing() { return new Map<string, Pair<number>>([["a", [9, ""]]]).get?.("a")![0] }
  handleMessage() {}
  handleQuery(context: Context): void {
    const position = /syntax.ts:\d+/.exec(new Error().stack!)
    context.writeOutput([...values, ...this.read(), this.missing(), Object.keys(this), position].join(" "))
  }
}
