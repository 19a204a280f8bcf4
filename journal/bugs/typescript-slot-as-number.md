# A slot of type `number` gave a false verdict

**Found by** a model tester of the clients.

**How it showed.** From JavaScript, `verifyProcess` with `slot: 3` threw a `VerificationError` on an honest network, and `subscribeResults` with `to: 3` never ended.

**Cause.** Slots were compared strictly with decoded `bigint` values, without a check of their type.

**Fix.** `validateSlot` throws an `InvalidInputError` for `slot`, `from` and `to` of state reads, pages and subscriptions.

**Tests.** "a slot that is no bigint is invalid input".

**Cost.** A `number` that happened to work, such as `to` of `readLog`, is now refused.
