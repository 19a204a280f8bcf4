# An upgrade between two bundles exchanged classes

An independent model tester sorted two imports, esbuild exchanged `Entry` and `Entry2`, and a total of 70 became -70. A class was identified by its name alone. That name also gained a path when another file declared it, which refused a harmless upgrade.

Generated names now count only with a fingerprint, and others match by file and name: [the decision](../decisions/javascript-names-and-old-exports.md).
Tests: `new_versions::objects_keep_their_classes_when_a_bundler_exchanges_the_names` and `class_is_found_beside_a_variable_of_its_name_and_not_by_an_alias`.
