# A bundle of 1.05 MB exceeded the module limit

An independent model tester found that, although the source may have 2 MiB. QuickJS copies each function's text once for every level of nesting, and the module also held memory that the build had freed.
Functions now refer to one copy of their file, and the build zeroes free memory. Zeroing each block as it was freed did less, because the allocator's headers remained.

| Program | Source, kB | Module of `e4fe83b4`, KiB | Now |
| --- | --- | --- | --- |
| Four CommonJS packages | 701 | 8,065 | 4,596 |
| Two parsers of Prettier | 674 | 6,742 | 5,991 |
| Three of them, minified | 706 | 8,189 | 7,315 |
| 3,000 empty functions | 62 | 5,900 | 6,769 |

The last grew by the description of its declarations. The rest is bytecode and objects, so 2 MiB of dense code still does not fit. Tests: `building::nested_functions_share_the_text_of_their_file`, and `known_issues` of `crates/javascript`.
