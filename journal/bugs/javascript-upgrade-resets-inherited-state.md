# An upgrade reset state in mixins, collections and proxies

An independent model tester upgraded processes to their own source, and a total of 10 became 0. The search for changes followed no prototype, and the export had only the own fields of the instance.

The search now has a third pass through prototypes, `super`, generators' functions and `import.meta`. The export has the items of an instance, and the fields behind its proxies. [Old modules](../decisions/javascript-names-and-old-exports.md) are refused.
Tests: `random_programs` and `first_engine` of `crates/javascript`.
