# Six ways in which changed JavaScript source altered values

An independent model tester found each as an upgrade that succeeded. The tests are in `new_versions` and `random_programs` of `crates/javascript`.

| Case | Cause | Now |
| --- | --- | --- |
| A new field kept the empty initial map of an old one. | The old state replaced only the field. | Refused while that object is reachable |
| `const Current = Other` changed the class of stored objects. | The first name of a class was an alias. | Its own name identifies it. |
| A taken value lost its private fields. | Only the instance was searched for inexact objects. | Variables and closures are too. |
| Reordered constants exchanged their closures. | Their digest had only data. | Refused, unless a property names them |
| A field got another initial method. | It counted as code. | Refused |
| One of two static fields with equal symbol descriptions was reset. | They had one name. | They are numbered. |
