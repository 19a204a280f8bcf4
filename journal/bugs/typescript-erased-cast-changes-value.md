# Erasing a cast changed a value

Two independent model testers got 384 instead of 17, and 512 instead of 64. A cast ends an operand in TypeScript, and without it the next operator bound tighter. The eraser also missed a statement's end before unusual white space, and made modifiers of the fields `static?` and `get?`.
`decodeJson` checked only plain digits, and so rounded `9007199254740993.0`.

Such a cast and such a number are now refused. Tests: `building::erased_cast_or_mark_does_not_regroup_the_code_around_it` and `invalid-values.toml`.
