# A test raced with the honest units

`false_retirement_is_revoked_after_the_earlier_checkpoints_are_freed` failed in one run of the suite, and in 6 of 60 runs when 20 ran at once. It started the compute units and then
required that `verify --level segment` trusts the false checkpoint. Those units can replay from slot 1 and record true checkpoints first, which that level then trusts. Both answers are right.

The same assertion now precedes the units' start. 100 of 100 runs passed, 20 of them with a delay of 3 s after that start.
