# A TOML file of 8 MiB took 5 GiB to parse

**Found by** a developer's [robustness check](../measurements/robustness-checks.md).

**How it showed.** `veract processes --network FILE` peaked at 811 MiB for one array of numbers, 2,367 MiB for inline tables and 5,076 MiB for dotted keys.

**Cause.** The parser builds the whole document before any field is checked, and a table takes over 1 KiB.

**Fix.** The parser's lexer first counts the keys and values, and over 350,000 are refused. An inventory of 20,000 nodes has at most 320,000. The three files now take 34 MiB.

**Test.** `file_with_more_values_than_any_network_needs_is_refused_before_it_is_parsed`.

**Cost.** A second pass over the text. A file within the limits can still take about 600 MiB: a model tester measured 583 MiB for 8 MiB of newlines.
