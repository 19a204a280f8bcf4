# `log` showed different payloads as the same text

**Found by** an independent model tester of the clients and the explorer.

**How it showed.** A bid and its JSON as plain text looked equal. So did the bytes 00 ff and the text `0x00ff`, and text with and without a final space.

**Cause.** Text was printed without a delimiter.

**Fix.** Text that could be mistaken is quoted, after the word `text`.

**Tests.** `different_payloads_are_shown_differently`.

**Cost.** Such lines are longer. The JSON output is unchanged.
