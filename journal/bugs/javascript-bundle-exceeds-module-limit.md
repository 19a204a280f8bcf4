# A bundle of 1.05 MB exceeded the module limit

An independent model tester found that, although the source may have 2 MiB. QuickJS copies each function's text once for every level of nesting, and the module also held memory that the build had freed.
Functions now refer to one copy of their file, and the build zeroes free memory. Zeroing each block as it was freed did less, because the allocator's headers remained.

| Program | Source, kB | Module of `e4fe83b4`, KiB | Now |
| --- | --- | --- | --- |
| Four CommonJS packages | 701 | 8,065 | 4,596 |
| Two parsers of Prettier | 674 | 6,742 | 5,991 |
| Three of them, minified | 706 | 8,189 | 7,315 |
| 3,000 empty functions | 62 | 5,900 | 6,769 |

The last grew by the description of its declarations. Test: `building::nested_functions_share_the_text_of_their_file`.

The rest is bytecode and objects. So a build that exceeds the limit now compresses the end of its memory, 1 MiB at a time, and the process's first call expands it. LZ4, which the nodes use, was not tried: even fast Zstandard left 43% of a heap, and DEFLATE 35%.

| Parsers of Prettier | Source, kB | Module, KiB | Fuel of the spawn |
| --- | --- | --- | --- |
| Six, minified | 1,948 | 7,974 | 685 million |
| Six, not minified | 1,694 | 7,519 | 499 million |

Both were refused before. The engine grew by 13 kB, and the expanded memory is state of each such process. Test: `memory_that_exceeds_a_module_is_compressed_and_expanded_by_a_spawn_and_an_upgrade`.
Top-level code can still build more than any module holds, which is an expected failure in `known_issues` of `crates/javascript`. That test had 5,000 functions, which now fit.
